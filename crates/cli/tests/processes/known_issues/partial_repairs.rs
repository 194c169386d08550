//! J6: the survivors can read the last blocks of a loss again after operators have signed it.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use nuvale_storage::StorageOptions;
use nuvale_testkit::local_cluster::StatePart;
use nuvale_types::{Committee, NodeId};

use super::expect_failure;
use crate::reconfiguration::disaster::{format_export, install_plan};
use crate::support::TestCluster;

/// Writing the original bytes back simulates a repair from another survivor.
#[tokio::test]
async fn the_history_after_a_loss_is_copied_if_the_last_lost_block_is_readable() {
    expect_failure(async {
        let mut cluster = TestCluster::start(4).await;
        let payloads = ["damaged for good", "damaged until the export"];
        for payload in payloads.into_iter().chain(["intact"; 202]) {
            cluster.append_lines(0, payload).await;
        }
        let survivor_ids = [0, 1].map(NodeId);
        cluster.stop_nodes(&[0, 1, 2, 3].map(NodeId)).await.unwrap();
        for node_id in survivor_ids {
            let data_directory = cluster.get_state_path(node_id, StatePart::Data);
            let genesis = Committee::from_genesis(cluster.get_genesis().clone()).unwrap();
            let options = StorageOptions { snapshot_interval_bytes: 0, ..Default::default() };
            drop(nuvale_storage::open(&data_directory, genesis, options, drop).unwrap());
            let segment_file = data_directory.join("log/0000000000.segment");
            let bytes = fs::read(&segment_file).unwrap();
            let [start, end] =
                payloads.map(|it| memchr::memmem::find(&bytes, it.as_bytes()).unwrap());
            let file = File::options().write(true).open(segment_file).unwrap();
            file.write_all_at(&vec![0xff; end + 7 - start], start as u64).unwrap();
            cluster.run_as_operator(&format_export(node_id)).await;
            file.write_all_at(&bytes[start + 7..end + 7], start as u64 + 7).unwrap();
        }
        let edits = cluster.generate_nodes(&[4, 5]).await
            + " --replace 2=4 --replace 3=5 --accept-lost-history";
        install_plan(&cluster, &survivor_ids.map(|id| format!("{id}.report")), &edits).await;
        cluster.start_and_wait().await;
        let read_entry = async |node_id: u16| {
            let read = format!("read --from 202 --count 1 --node {node_id} --timeout 45s");
            cluster.invoke_as_auditor(&read).run().await
        };
        read_entry(0).await.expect_exit_code(0);
        let exit_code = read_entry(4).await.exit_code;
        assert!(matches!(exit_code, Some(0 | 3)), "{exit_code:?}");
        exit_code == Some(0)
    })
    .await;
}
