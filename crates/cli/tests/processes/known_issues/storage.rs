use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use nuvale_execution::Commit;
use nuvale_execution::fixtures::ChainBuilder;
use nuvale_storage::StorageOptions;
use nuvale_testkit::local_cluster::StatePart;
use nuvale_types::fixtures::build_committee;
use nuvale_types::{Epoch, Height, MemberId, NodeId, StreamId, StreamKey};

use super::expect_failure;
use crate::support::TestCluster;
use crate::system_faults::prepare_fault;

const NODE: NodeId = NodeId(0);
const PAYLOAD: &str = "acknowledged with the vote of node 0";
const FIRST_SEGMENT: &str = "log/0000000000.segment";

/// Returns a cluster whose node 3 is stopped, the segment of [`NODE`], and the offset of [`PAYLOAD`] in it.
async fn commit_payload() -> (TestCluster, File, u64) {
    let mut cluster = TestCluster::create(4).await;
    // The pause stands for the pass over a large ledger.
    let settings = "[storage]\nscrub_pause_ms = 3600000\n";
    fs::write(cluster.get_directory().get_settings_file(NODE), settings).unwrap();
    cluster.start_and_wait().await;
    cluster.kill_nodes(&[NodeId(3)]).unwrap();
    cluster.append_lines(0, PAYLOAD).await;
    let path = cluster.get_state_path(NODE, StatePart::Data).join(FIRST_SEGMENT);
    let offset = memchr::memmem::find(&fs::read(&path).unwrap(), PAYLOAD.as_bytes()).unwrap();
    (cluster, File::options().write(true).open(path).unwrap(), offset as u64)
}

#[tokio::test]
async fn a_node_that_restarts_on_a_full_disk_serves_reads() {
    expect_failure(async {
        let (mut cluster, ..) = commit_payload().await;
        let read = "read --node 0 --count 1 --min-size 1 --timeout";
        cluster.invoke_as_auditor(&format!("{read} 60s")).read_json().await;
        cluster.kill_nodes(&[NODE]).unwrap();
        fs::write(prepare_fault(&mut cluster, "TEST_FULL_DISK_FILE"), "").unwrap();
        cluster.start_node(NODE).unwrap();
        cluster.wait_for_log(NODE, "the disk is full").await;
        cluster.invoke_as_auditor(&format!("{read} 5s")).run().await.exit_code == Some(0)
    })
    .await;
}

#[tokio::test]
async fn adjacent_blocks_are_repaired_although_their_rows_are_damaged_in_two_tables() {
    expect_failure(async {
        let (directory, genesis) = (tempfile::tempdir().unwrap(), build_committee(4, 1));
        let mut builder = ChainBuilder::new(genesis.clone());
        let stream = StreamKey { member_id: MemberId(0), stream_id: StreamId(0) };
        let commits = Vec::from_iter((0..500).map(|_| builder.commit_entries(stream, &["entry"])));
        let open_storage = || {
            let options = StorageOptions { snapshot_interval_bytes: 0, ..Default::default() };
            nuvale_storage::open(directory.path(), genesis.clone(), options, drop).unwrap()
        };
        open_storage().log.append(commits.iter().flat_map(Commit::iter_records).collect());
        // This start writes the tables and the snapshot.
        drop(open_storage());
        for (name, offset, length) in [
            (FIRST_SEGMENT, 4096, 8192),
            ("index/blocks.table", 0, 8),
            ("index/submissions.table", 0, 8),
        ] {
            let file = File::options().write(true).open(directory.path().join(name)).unwrap();
            file.write_all_at(&vec![0xff; length], offset).unwrap();
        }
        let storage = open_storage();
        let ledger = &storage.ledger;
        ledger.read_blocks(Epoch(0), Height(10), 0).unwrap_err();
        let deadline = Instant::now() + Duration::from_secs(15);
        while ledger.get_status().has_local_damage() && Instant::now() < deadline {
            for (_, height) in ledger.list_damaged_blocks(None, usize::MAX) {
                ledger.repair_block(&commits[height.0 as usize - 1].blocks[0].full_block).ok();
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        !ledger.get_status().has_local_damage()
    })
    .await;
}
