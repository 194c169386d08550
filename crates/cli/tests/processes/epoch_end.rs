//! C3: no peer has an intact copy of a damaged block at the end of an epoch.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use nuvale_testkit::local_cluster::StatePart;

use crate::support::{TestCluster, generate_lines};

const PAYLOAD: &str = "in one of the last blocks";

#[tokio::test]
async fn one_altered_byte_at_the_end_of_an_epoch_is_corrected_without_a_peer() {
    let cluster = TestCluster::start(4).await;
    let receipts = cluster.append_lines(0, PAYLOAD).await;
    cluster.assert_ledger_equals(&receipts).await;
    cluster.change_configuration("--max-streams-per-member 9").await;
    // Later appends would write the last page again.
    cluster.append_lines(0, &generate_lines(10_000, 1)).await;
    cluster.run_as_operator("status --verify --timeout 30s").await;
    for node_id in cluster.list_nodes() {
        let path = cluster.get_state_path(node_id, StatePart::Data).join("log/0000000000.segment");
        let file = File::options().write(true).open(&path).unwrap();
        for offset in memchr::memmem::find_iter(&fs::read(path).unwrap(), PAYLOAD) {
            file.write_all_at(b"?", offset as u64).unwrap();
        }
    }
    cluster.run_as_operator("status --verify --timeout 30s").await;
}
