//! An audit of running nodes, some of which send bad pages.

use std::sync::Arc;
use std::time::Duration;

use nuvale_audit::{
    Audit, AuditError, FindingKind, NodeSource, Report, Source, wait_for_forked_nodes,
};
use nuvale_client::{ClientOptions, Error, Signer};
use nuvale_execution::LostRange;
use nuvale_test_support::expect_failure;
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

fn get_auditor_key() -> Signer {
    derive_auditor_key(AuditorId(0)).clone().into()
}

/// For a test in which requests must time out. A connection that times out too is repeated.
fn build_short_options() -> ClientOptions {
    ClientOptions { timeout: Duration::from_secs(2), ..Default::default() }
}

async fn connect_source(epochs: &EpochChain, options: ClientOptions) -> Result<NodeSource, Error> {
    NodeSource::connect(epochs.clone(), &get_auditor_key(), options, 0).await
}

async fn connect_with_short_timeout(epochs: &EpochChain) -> NodeSource {
    loop {
        match connect_source(epochs, build_short_options()).await {
            Err(Error::Timeout { .. }) => {}
            result => return result.unwrap(),
        }
    }
}

async fn audit_sources(mock: &MockCluster, sources: Vec<NodeSource>) -> Result<Report, AuditError> {
    let genesis = Committee::clone(&mock.cluster.get_committee());
    let audit =
        Audit::new(genesis, sources.into_iter().map(|it| Source::Node(it.into())).collect());
    tokio::task::spawn_blocking(|| audit.run(|_| {})).await.unwrap()
}

async fn run_audit(mock: &MockCluster, pinned_node: Option<NodeId>) -> Report {
    let options = ClientOptions { pinned_node, ..Default::default() };
    let source = connect_source(&mock.cluster.get_epochs(), options).await.unwrap();
    audit_sources(mock, vec![source]).await.unwrap()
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

#[tokio::test]
async fn one_node_with_bad_pages_causes_no_finding_while_the_others_serve_no_block() {
    let mock = start_cluster().await;
    let source = connect_with_short_timeout(&mock.cluster.get_epochs()).await;
    mock.set_all_behaviors(&Behavior::Recovering);
    mock.set_behavior(0, Behavior::Corrupt);
    let result = audit_sources(&mock, vec![source]).await;
    assert!(result.is_err(), "{result:?}");
}

#[tokio::test]
async fn the_audit_leaves_a_node_that_sends_valid_blocks_slowly() {
    let mock = start_cluster().await;
    for payloads in build_payloads("later", 2000).chunks(1) {
        mock.lock_ledger().commit_entries(STREAM, payloads);
    }
    mock.set_behavior(0, Behavior::TrickleBlocks);
    let report = run_audit(&mock, None).await;
    assert_eq!(report.outcome.unwrap().totals.checkpoint.size, ENTRY_COUNT + 2000);
    // The first turn has at most 8 requests per 100 ms for 5 s.
    assert!(mock.count_short_pages() < 1500, "{}", mock.count_short_pages());
}

#[tokio::test]
async fn a_certificate_that_a_known_recovery_has_dropped_does_not_select_the_audited_node() {
    let mock = start_cluster().await;
    let epochs = mock.lock_ledger().chain.build_recovered_epochs();
    mock.lock_ledger().commit_entries(STREAM, &build_payloads("dropped", 5));
    mock.set_all_behaviors(&Behavior::Recovering);
    mock.set_behavior(0, Behavior::Honest);
    assert!(connect_source(&epochs, build_short_options()).await.is_err());
    let options = ClientOptions { pinned_node: Some(NodeId(0)), ..Default::default() };
    connect_source(&epochs, options).await.unwrap();
}

#[tokio::test]
async fn a_node_cannot_withdraw_its_proof_of_a_fork_at_the_end_of_an_epoch() {
    let mock = start_cluster().await;
    let mut known_side = mock.lock_ledger().chain.clone();
    known_side.commit_epoch_end();
    mock.lock_ledger().commit_entries(STREAM, &build_payloads("forked", 5));
    let source = connect_with_short_timeout(known_side.state.epochs()).await;
    mock.set_all_behaviors(&Behavior::Recovering);
    let finding = audit_sources(&mock, vec![source]).await.unwrap().outcome.unwrap_err();
    assert_eq!((finding.kind, finding.position.0), (FindingKind::Fork, ENTRY_COUNT));
}

#[tokio::test]
async fn a_side_of_a_fork_that_answers_late_is_found_and_cannot_be_withdrawn() {
    let mock = start_cluster().await;
    let serve_ledger = |ledger| Behavior::Serve(Arc::new(parking_lot::Mutex::new(ledger)));
    let prefix = mock.lock_ledger().clone();
    let mut other_side = prefix.clone();
    other_side.commit_entries(STREAM, &build_payloads("left", 2));
    mock.lock_ledger().commit_entries(STREAM, &build_payloads("right", 3));
    mock.set_behavior(0, Behavior::Recovering);
    let (epochs, key, options) =
        (mock.cluster.get_epochs(), get_auditor_key(), ClientOptions::default());
    let answer_after_first_search = async {
        tokio::time::sleep(2 * build_short_options().timeout).await;
        mock.set_behavior(0, serve_ledger(other_side));
    };
    let search = wait_for_forked_nodes(&epochs, &key, build_short_options());
    let (nodes, ()) = tokio::join!(search, answer_after_first_search);
    mock.set_behavior(0, serve_ledger(prefix));
    let sources = nodes.connect_nodes(&key, &options).await;
    let finding = audit_sources(&mock, sources).await.unwrap().outcome.unwrap_err();
    assert_eq!(finding.kind, FindingKind::Fork);
}

/// The mock has one epoch. In an ended one, nothing else would end the repeats.
#[tokio::test]
async fn the_first_repeated_block_is_a_bad_response() {
    let mock = start_cluster().await;
    mock.set_behavior(0, Behavior::RepeatFirstBlock);
    let report = run_audit(&mock, None).await;
    assert!(report.outcome.is_ok(), "{:?}", report.outcome);
    let description = &report.node_defects[0].finding.description;
    assert!(description.starts_with("node 0: "), "{description}");
    assert!(description.contains("is not the requested one"), "{description}");
}

/// Node 0 answers with empty pages from the loss on.
#[tokio::test]
async fn one_node_cannot_make_the_audit_skip_the_restored_blocks_of_a_signed_loss() {
    let mock = start_cluster().await;
    let prefix = mock.lock_ledger().clone();
    let before = prefix.chain.state.tip();
    for payloads in build_payloads("restored", 3).chunks(1) {
        mock.lock_ledger().commit_entries(STREAM, payloads);
    }
    let resume = mock.lock_ledger().chain.state.clone();
    mock.lock_ledger().commit_entries(STREAM, &build_payloads("later", 1));
    let range = LostRange {
        before_epoch: resume.committee().epoch(),
        before,
        resume: resume.compute_snapshot_id(),
        is_before_confirmed: true,
        is_resume_confirmed: true,
        subtree_hashes: Vec::new(),
    };
    let source = connect_source(&mock.cluster.get_epochs(), Default::default()).await.unwrap();
    mock.set_behavior(0, Behavior::Serve(Arc::new(prefix.into())));
    let genesis = Committee::clone(&mock.cluster.get_committee());
    let mut audit = Audit::new(genesis, vec![Source::Node(source.into())]);
    audit.losses = [(range, resume)].into();
    let report = tokio::task::spawn_blocking(|| audit.run(|_| {})).await.unwrap().unwrap();
    assert_eq!(report.outcome.unwrap().totals.checkpoint.size, ENTRY_COUNT + 4);
}

/// Node 0 needs many turns for these blocks, and no request to another node times out during the test.
#[tokio::test]
async fn known_issue_the_audit_keeps_reading_from_a_slow_node_that_alone_has_the_history() {
    const MAX_PAUSE: Duration = Duration::from_secs(3);
    let mock = start_cluster().await;
    for payloads in build_payloads("later", 2000).chunks(1) {
        mock.lock_ledger().commit_entries(STREAM, payloads);
    }
    let options = ClientOptions { timeout: Duration::from_secs(600), ..Default::default() };
    let source = connect_source(&mock.cluster.get_epochs(), options).await.unwrap();
    mock.set_all_behaviors(&Behavior::Recovering);
    mock.set_behavior(0, Behavior::TrickleBlocks);
    let mut audit = std::pin::pin!(audit_sources(&mock, vec![source]));
    let mut has_paused = false;
    let result = loop {
        let page_count = mock.count_short_pages();
        match tokio::time::timeout(MAX_PAUSE, &mut audit).await {
            Ok(result) => break result,
            Err(_) if page_count > 0 && mock.count_short_pages() == page_count => {
                has_paused = true;
                mock.set_all_behaviors(&Behavior::Honest);
            }
            Err(_) => {}
        }
    };
    assert_eq!(result.unwrap().outcome.unwrap().totals.checkpoint.size, ENTRY_COUNT + 2000);
    expect_failure(!has_paused);
}
