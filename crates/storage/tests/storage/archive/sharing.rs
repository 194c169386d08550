//! Nodes that share an archive, and identify it at different times.

use std::time::{SystemTime, UNIX_EPOCH};

use nuvale_types::count_independent_copies;

use super::*;

pub fn set_modification_time(path: &Path, time: SystemTime) {
    wait_until(&format!("{} exists", path.display()), || path.exists());
    File::open(path).unwrap().set_modified(time).unwrap();
}

pub fn wait_for_instance_id_reads(tiers: &Tiers) {
    let (sender, id_requests) = crossbeam_channel::unbounded();
    tiers.store.set_hook(move |_, path| {
        path.ends_with("instance-id").then(|| sender.send(()));
        Response::Normal
    });
    wait_until("the archiver has run several rounds", || id_requests.len() > 6);
}

/// The count that health derives from the statuses of `nodes`.
pub fn count_copies(nodes: &[TestNode; 2]) -> usize {
    count_independent_copies(nodes.iter().map(get_status).map(|it| (it.archive_id, it.instance_id)))
}

/// Opens two nodes that archive to `directory`, whose URL starts with `url_prefix`, and count as one copy.
/// The first node's archiver then blocks at the start of a round, which simulates the pause between rounds.
pub fn open_nodes_with_shared_archive(
    tiers: &[Tiers; 2],
    url_prefix: &str,
    directory: &Path,
) -> [TestNode; 2] {
    let history = History::with_blocks(400);
    let nodes = tiers.each_ref().map(|tiers| {
        history.write_to(&tiers.get_data_path(""), history.commits.len());
        let url = format!("{url_prefix}{}", directory.display());
        let node = tiers.open(tiers.change_options(|archive| archive.url = url));
        tiers.wait_until_evicted(&[SEGMENT]);
        set_modification_time(&directory.join("instance-id"), UNIX_EPOCH);
        wait_until("the node has both IDs and no backlog", || {
            let status = get_status(&node);
            status.archive_id.is_some() && status.instance_id.is_some() && status.backlog_bytes == 0
        });
        node
    });
    let (sender, blocked_reads) = crossbeam_channel::unbounded();
    tiers[0].store.set_hook(move |_, path| {
        if !path.ends_with("instance-id") {
            return Response::Normal;
        }
        sender.send(()).ok();
        Response::Hang
    });
    wait_until("the first node's archiver blocks", || !blocked_reads.is_empty());
    assert_eq!(count_copies(&nodes), 1);
    nodes
}

/// A directory's ID is its lowest prefix name, which each node lists at its own time.
#[test]
fn a_shared_directory_counts_once_after_its_lowest_prefix_is_deleted() {
    let (tiers, directory) = ([(); 2].map(|()| Tiers::new()), tempfile::tempdir().unwrap());
    let lowest_prefix = directory.path().join("node-0-0000000000000000");
    fs::create_dir(&lowest_prefix).unwrap();
    let nodes = open_nodes_with_shared_archive(&tiers, "file://", directory.path());
    fs::remove_dir(lowest_prefix).unwrap();
    let archive_id = nodes[1].storage.ledger.find_archive_id().unwrap();
    wait_until("the second node has listed the directory", || {
        get_status(&nodes[1]).archive_id == archive_id
    });
    assert_eq!(count_copies(&nodes), 1);
}

/// A directory simulates the server. With its clock 3 minutes behind, a new object is reported at once.
#[test]
fn a_shared_bucket_with_a_clock_offset_counts_once_after_its_instance_id_is_deleted() {
    let (tiers, directory) = ([(); 2].map(|()| Tiers::new()), tempfile::tempdir().unwrap());
    let nodes = open_nodes_with_shared_archive(&tiers, "s3://ledger", directory.path());
    let id_path = directory.path().join("instance-id");
    fs::remove_file(&id_path).unwrap();
    set_modification_time(&id_path, SystemTime::now() - Duration::from_secs(180));
    wait_for_instance_id_reads(&tiers[1]);
    assert_eq!(count_copies(&nodes), 1);
}

#[test]
fn a_shared_bucket_with_a_clock_offset_and_a_new_instance_id_counts_once_after_a_restart() {
    let (tiers, directory) = ([(); 2].map(|()| Tiers::new()), tempfile::tempdir().unwrap());
    let [first, second] = open_nodes_with_shared_archive(&tiers, "s3://ledger", directory.path());
    wait_for_instance_id_reads(&tiers[1]);
    drop(second);
    let id_path = directory.path().join("instance-id");
    fs::remove_file(&id_path).unwrap();
    let url = format!("s3://ledger{}", directory.path().display());
    let second = tiers[1].open(tiers[1].change_options(|archive| archive.url = url));
    set_modification_time(&id_path, UNIX_EPOCH);
    wait_for_instance_id_reads(&tiers[1]);
    assert_eq!(count_copies(&[first, second]), 1);
}
