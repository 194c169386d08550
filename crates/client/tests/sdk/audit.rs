//! An audit of running nodes, some of which send bad pages.

use nuvale_audit::{Audit, FindingKind, NodeSource, Report, Source};
use nuvale_client::ClientOptions;
use nuvale_types::fixtures::derive_auditor_key;
use nuvale_types::{AuditorId, Committee, EpochChain, NodeId};

use crate::mock::{Behavior, MockCluster, STREAM, build_payloads};

const ENTRY_COUNT: u64 = 12;

async fn start_cluster() -> MockCluster {
    let mock = MockCluster::start().await;
    for payloads in build_payloads("entry", ENTRY_COUNT as usize).chunks(2) {
        mock.lock_ledger().commit_entries(STREAM, payloads);
    }
    mock
}

async fn run_audit(mock: &MockCluster, pinned_node: Option<NodeId>) -> Report {
    let (epochs, key) =
        (EpochChain::clone(&mock.cluster.get_epochs()), derive_auditor_key(AuditorId(0)));
    let options = ClientOptions { pinned_node, ..Default::default() };
    let source = NodeSource::connect(epochs, &key.clone().into(), options, 0).await.unwrap();
    let genesis = Committee::clone(&mock.cluster.get_committee());
    let audit = Audit::new(genesis, vec![Source::Node(source.into())]);
    tokio::task::spawn_blocking(|| audit.run(|_| {}).unwrap()).await.unwrap()
}

#[tokio::test]
async fn one_node_with_bad_pages_is_named_and_the_ledger_passes() {
    for behavior in [Behavior::Corrupt, Behavior::OmitBlock] {
        let mock = start_cluster().await;
        mock.set_behavior(0, behavior);
        let report = run_audit(&mock, None).await;
        assert!(report.outcome.is_ok(), "{:?}", report.outcome);
        assert_eq!(report.verified.checkpoint.size, ENTRY_COUNT);
        let [defect] = &report.node_defects[..] else { panic!("{:?}", report.node_defects) };
        assert!(defect.finding.description.starts_with("node 0: "), "{defect:?}");

        let finding = run_audit(&mock, Some(NodeId(0))).await.outcome.unwrap_err();
        assert!(finding.description.starts_with("node 0: "), "{finding}");
    }
}

#[tokio::test]
async fn a_defect_that_more_than_max_faulty_nodes_show_is_a_finding() {
    let mock = start_cluster().await;
    mock.set_all_behaviors(&Behavior::Corrupt);
    let finding = run_audit(&mock, None).await.outcome.unwrap_err();
    assert_eq!((finding.kind, finding.position.0), (FindingKind::Invalid, 0));
}
