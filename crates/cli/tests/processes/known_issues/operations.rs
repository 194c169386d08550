//! Known issues of the counter, configuration changes and disaster recovery.

use std::fs;

use nuvale_enclave::read_counter;
use nuvale_testkit::local_cluster::StatePart;
use nuvale_types::NodeId;

use super::expect_failure;
use crate::reconfiguration::plans::prepare_pending_removal;
use crate::reconfiguration::retirement::read_record;
use crate::support::{TIMEOUT, TestCluster};

/// `docs/storage.md` has the layout.
const PAGE_BYTES: usize = 4096;
const SLOT_BYTES: usize = 2 * PAGE_BYTES;
const SLOTS_START: usize = (6 << 20) + 4 * PAGE_BYTES;
const MIRROR_START: usize = SLOTS_START + (256 << 10);

#[tokio::test]
async fn damage_to_both_pages_of_a_slot_brings_no_old_counter_back() {
    expect_failure(async {
        let mut cluster = TestCluster::start(4).await;
        cluster.kill_nodes(&[NodeId(3)]).unwrap();
        cluster.append_lines(0, "needs the vote of node 0").await;
        cluster.kill_all_nodes();
        let file = cluster.get_state_path(NodeId(0), StatePart::Counter).join("counter");
        let (intact, directory) = (fs::read(file).unwrap(), tempfile::tempdir().unwrap());
        let decode_counter = |bytes: &[u8]| {
            fs::write(directory.path().join("counter"), bytes).unwrap();
            read_counter(directory.path()).unwrap().unwrap().0
        };
        [[0, 1], [1, 0]].into_iter().all(|slot_indexes| {
            let [damaged_offset, intact_offset] =
                slot_indexes.map(|index| SLOTS_START + index * SLOT_BYTES);
            let mut bytes = intact.clone();
            // If the damaged slot is the newest, the mirror lags by one write, as after a power loss.
            bytes.copy_within(intact_offset..intact_offset + PAGE_BYTES, MIRROR_START);
            bytes[damaged_offset..][..SLOT_BYTES].fill(0xa5);
            let counter = decode_counter(&bytes);
            counter.has_lost_state || counter == decode_counter(&intact)
        })
    })
    .await;
}

#[tokio::test]
async fn appends_continue_if_a_promoted_node_fails_after_the_checks() {
    expect_failure(async {
        let mut cluster = TestCluster::start(4).await;
        cluster.start_standby_nodes(&[4]).await;
        cluster.wait_until_active(TIMEOUT).await.unwrap();
        cluster.prepare_change("--replace 2=4").await;
        cluster.kill_nodes(&[NodeId(3), NodeId(4)]).unwrap();
        let record = read_record(&cluster);
        cluster.get_operator_client().change_configuration_unchecked(&record).await.unwrap();
        let append = cluster.invoke_as_member(0, "append --timeout 3s --lines -");
        append.with_input("entry").run().await.exit_code == Some(0)
    })
    .await;
}

#[tokio::test]
async fn survivors_that_a_pending_change_removes_recover_the_ledger() {
    expect_failure(async {
        let (cluster, plan) = prepare_pending_removal().await;
        cluster.invoke_as_operator(&plan).run().await.exit_code == Some(0)
    })
    .await;
}
