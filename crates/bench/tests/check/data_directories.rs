//! Checks of a cluster whose nodes have stopped.

use nuvale_api::files::{ClusterDirectory, write_cluster_file, write_key_file};
use nuvale_bench::BenchError;
use nuvale_bench::check::{Observations, Promise, Sources, find_violations};
use nuvale_storage::StorageOptions;
use nuvale_types::fixtures::derive_auditor_key;
use nuvale_types::{AuditorId, NodeId};
use tempfile::TempDir;

use crate::run::{Run, build_evidence, build_genesis};

/// Checks the history of `client` against one data directory for each of `nodes`.
fn check_nodes(client: &Run, nodes: &[&Run]) -> Result<Vec<Promise>, BenchError> {
    let (temporary, genesis) = (TempDir::new().unwrap(), build_genesis());
    let directory = ClusterDirectory::new(temporary.path());
    write_cluster_file(directory.get_cluster_file(), genesis.configuration()).unwrap();
    write_key_file(directory.get_auditor_key_file(), &derive_auditor_key(AuditorId(0))).unwrap();
    for (node_id, node) in (0..).map(NodeId).zip(nodes) {
        let path = directory.get_data_directory(node_id, None).unwrap();
        let options = StorageOptions { segment_bytes: 1 << 16, ..StorageOptions::default() };
        let mut storage = nuvale_storage::open(&path, genesis.clone(), options, drop).unwrap();
        storage.log.append(node.log.clone());
        for evidence in &node.evidence {
            storage.evidence.insert(&evidence.clone().verify(&genesis).unwrap()).unwrap();
        }
    }
    let observations =
        Observations::load(&[client.write_history(&temporary)], genesis.ledger_id())?;
    let sources = Sources {
        directory: &directory,
        state_directory: None,
        genesis: &genesis,
        observations: &observations,
        show_progress: &|line| eprintln!("{line}"),
    };
    Ok(find_violations(&observations, &sources.collect_cluster_state()?).get_broken_promises())
}

#[test]
fn one_node_with_the_whole_ledger_suffices() {
    let (behind, mut run) = (Run::start(), Run::start());
    run.append(2);
    assert_eq!(check_nodes(&run, &[&behind, &run, &behind]).unwrap(), []);
    assert_eq!(check_nodes(&run, &[&behind, &behind]).unwrap(), [Promise::P1]);
}

#[test]
fn fork_between_nodes_breaks_p2_and_stored_evidence_satisfies_p5() {
    let (mut first, mut second) = (Run::start(), Run::start());
    let evidence = build_evidence(&first.append(2), &second.append(3));
    let client = Run::start();
    assert_eq!(check_nodes(&client, &[&first, &second]).unwrap(), [Promise::P2, Promise::P5]);
    second.evidence = evidence;
    assert_eq!(check_nodes(&client, &[&first, &second]).unwrap(), [Promise::P2]);
}

#[test]
fn entry_on_another_branch_breaks_p1_only_if_no_node_has_that_branch() {
    let (mut first, mut second) = (Run::start(), Run::start());
    first.evidence = build_evidence(&first.append(2), &second.append(3));
    assert_eq!(check_nodes(&second, &[&first, &second]).unwrap(), [Promise::P2]);
    assert_eq!(check_nodes(&second, &[&first]).unwrap(), [Promise::P1, Promise::P2]);
}

#[test]
fn missing_ledger_is_unavailable_and_no_violation() {
    assert!(matches!(check_nodes(&Run::start(), &[]), Err(BenchError::Unavailable(_))));
}
