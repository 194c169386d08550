//! A ledger with the metadata of ten years costs a node no more than one of a year.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use nuvale_api::files::{write_cluster_file, write_key_file};
use nuvale_storage::fixtures::AgedLedger;
use nuvale_storage::{ArchiveOptions, PageIo, StorageOptions};
use nuvale_testkit::local_cluster::StatePart;
use nuvale_types::fixtures::{
    build_committee, build_configuration, derive_enclave_key, derive_host_key, derive_member_key,
};
use nuvale_types::{Committee, MemberId};
use tempfile::tempdir;

use crate::support::{TestCluster, wait_until};

const MEMBER_COUNT: u32 = 400;
/// 1 TB of segments, which is the default `max_local_bytes`.
const LOCAL_FILE_COUNT: u64 = 3700;
/// A pass takes about 20 lookups per local segment, including those of its tables.
const MAX_PASS_LOOKUP_COUNT: usize = 30 * LOCAL_FILE_COUNT as usize;

fn build_options(url: &str, node_name: String) -> StorageOptions {
    let archive = ArchiveOptions::new(url.into(), node_name);
    StorageOptions::from_archive(ArchiveOptions { max_local_bytes: u64::MAX, ..archive })
}

#[derive(Debug, Default)]
struct OperationCounts {
    lookup_count: AtomicUsize,
    read_bytes: AtomicUsize,
}

impl PageIo for OperationCounts {
    fn read_at(&self, file: &File, _: &Path, pages: &mut [u8], offset: u64) -> io::Result<usize> {
        // The scrubber would otherwise start to repair the holes.
        if std::thread::current().name() == Some("scrub") {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        self.read_bytes.fetch_add(pages.len(), Ordering::Relaxed);
        file.read_at(pages, offset)
    }

    fn record_lookups(&self, file_count: usize) {
        self.lookup_count.fetch_add(file_count, Ordering::Relaxed);
    }
}

/// The lookups and read bytes of a start, the length of a snapshot, that of the manifest, and the
/// lookups of a scrubber's pass.
async fn measure_costs(month_count: u64, local_file_count: u64) -> [usize; 5] {
    let (root, genesis) = (tempdir().unwrap(), build_committee(4, MEMBER_COUNT));
    let options =
        build_options(&format!("file://{}/archive", root.path().display()), "node".into());
    let ledger = AgedLedger::new(genesis.clone(), month_count);
    ledger.write_directory(root.path(), &options, local_file_count);
    let open_storage = |scrub_bytes_per_second| {
        let counts = Arc::new(OperationCounts::default());
        let options = StorageOptions {
            page_io: counts.clone(),
            snapshot_interval_bytes: 0,
            scrub_bytes_per_second,
            scrub_pause: Duration::from_secs(3600),
            ..StorageOptions::default()
        };
        (nuvale_storage::open(root.path(), genesis.clone(), options, drop).unwrap(), counts)
    };
    let start = open_storage(Some(0)).1;
    let (storage, pass) = open_storage(None);
    assert!(storage.recovered.state.frontier().size() > ledger.state.frontier().size());
    // Each segment costs a request to the archive's threads, so the scheduler sets the duration of a pass.
    let has_pass_ended = || storage.ledger.get_status().scrub_pass_total > 0;
    while !has_pass_ended() {
        let lookup_count = pass.lookup_count.load(Ordering::Relaxed);
        assert!(
            lookup_count < MAX_PASS_LOOKUP_COUNT,
            "no pass has ended in {lookup_count} lookups"
        );
        let has_advanced = || pass.lookup_count.load(Ordering::Relaxed) > lookup_count;
        wait_until("the pass advances", async || has_pass_ended() || has_advanced()).await;
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    let get_length = |name| root.path().join(name).metadata().unwrap().len() as usize;
    [
        start.lookup_count.load(Ordering::Relaxed),
        start.read_bytes.load(Ordering::Relaxed),
        get_length("index/snapshot"),
        get_length("archive.manifest"),
        pass.lookup_count.load(Ordering::Relaxed),
    ]
}

#[tokio::test]
async fn operations_and_bytes_do_not_grow_with_the_age_of_the_ledger() {
    let (young, old) = (measure_costs(12, 10).await, measure_costs(120, 10).await);
    let with_more_local_files = measure_costs(12, LOCAL_FILE_COUNT).await;
    println!("1 year: {young:?}, 10 years: {old:?}, more local files: {with_more_local_files:?}");
    // The tree gains a level, and only the scrubber must visit every local file.
    for costs in [&old[..], &with_more_local_files[..4]] {
        assert!(costs.iter().zip(young).all(|(cost, base)| *cost < base * 3 / 2), "{costs:?}");
    }
}

#[tokio::test]
async fn a_cluster_of_ten_years_starts_and_appends_within_its_memory() {
    let mut cluster = TestCluster::create(4).await;
    let (directory, mut configuration) =
        (cluster.get_directory().clone(), build_configuration(4, MEMBER_COUNT));
    let replace_key = |path: &Path, key| {
        fs::remove_file(path).unwrap();
        write_key_file(path, &key).unwrap();
    };
    for (node, created) in configuration.nodes.iter_mut().zip(&cluster.get_genesis().nodes) {
        node.peer_address.clone_from(&created.peer_address);
        node.client_address.clone_from(&created.client_address);
        replace_key(&directory.get_host_key_file(node.id), derive_host_key(node.id));
        replace_key(&directory.get_enclave_key_file(node.id), derive_enclave_key(node.id));
        let counter_directory = cluster.get_state_path(node.id, StatePart::Counter);
        nuvale_enclave::reset_counter(&counter_directory, node.enclave_key, || Ok(())).unwrap();
    }
    replace_key(&directory.get_member_key_file(MemberId(1)), derive_member_key(MemberId(1)));
    fs::remove_file(directory.get_cluster_file()).unwrap();
    write_cluster_file(directory.get_cluster_file(), &configuration).unwrap();
    let ledger = AgedLedger::new(Committee::from_genesis(configuration).unwrap(), 120);
    let url = format!("file://{}", cluster.resolve_path("archive").display());
    for node_id in cluster.list_nodes() {
        let path = cluster.get_state_path(node_id, StatePart::Data);
        ledger.write_directory(
            &path,
            &build_options(&url, format!("node-{node_id}")),
            LOCAL_FILE_COUNT,
        );
        let settings = format!("[storage]\nscrub_bytes_per_second = 0\n[archive]\nurl = '{url}'");
        fs::write(directory.get_settings_file(node_id), settings).unwrap();
        let started_at = Instant::now();
        cluster.start_node(node_id).unwrap();
        cluster.wait_for_log(node_id, "startup: starting").await;
        println!("node {node_id} started in {:?}", started_at.elapsed());
    }

    let receipts = cluster.append_lines(1, &"entry\n".repeat(1000)).await;
    assert!(receipts[0]["position"].as_u64() > Some(ledger.state.frontier().size()));
    for node_id in cluster.list_nodes() {
        let status =
            fs::read_to_string(format!("/proc/{}/status", cluster.get_pid(node_id).unwrap()))
                .unwrap();
        let mut words = status.split_whitespace().skip_while(|word| *word != "VmHWM:");
        let peak_mib = words.nth(1).unwrap().parse::<u64>().unwrap() >> 10;
        println!("node {node_id} had at most {peak_mib} MiB");
        assert!(peak_mib < 300);
    }
}
