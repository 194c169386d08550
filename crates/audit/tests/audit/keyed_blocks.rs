//! I4: an audit follows each block's skip list, and needs no key window.

use nuvale_audit::{Audit, AuditCheckpoint, AuditError};
use nuvale_execution::{JoinSnapshot, LostRange};
use nuvale_types::Epoch;
use nuvale_types::fixtures::build_keyed_committee;

use crate::harness::{Chain, DataDirectory};

fn add_keyed_blocks(mut chain: Chain, block_count: usize) -> Chain {
    (0..block_count).for_each(|_| chain.commits.push(chain.builder.commit_keyed_block(50)));
    chain
}

fn build_chain(block_count: usize) -> Chain {
    add_keyed_blocks(Chain::with_blocks(build_keyed_committee(7, 3, 300), 0), block_count)
}

#[test]
fn an_audit_passes_a_signed_loss_of_keys() {
    let before = build_chain(10);
    let resume = add_keyed_blocks(before.clone(), 5);
    let chain = add_keyed_blocks(resume.clone(), 20);
    let resume = JoinSnapshot::from_state(resume.builder.state).state().clone();
    assert_eq!(resume.key_window(), None);
    let range = LostRange {
        before_epoch: Epoch(0),
        before: before.builder.state.tip(),
        resume: resume.compute_snapshot_id(),
        is_before_confirmed: true,
        is_resume_confirmed: true,
        subtree_hashes: Vec::new(),
    };
    let mut records = chain.build_records();
    records.drain(10..15);
    let directory = DataDirectory::write(&chain.genesis, records);
    let audit = Audit { losses: [(range, resume)].into(), ..directory.prepare_audit() };
    match audit.run(|_| {}) {
        Err(AuditError::MissingEntries { size, .. }) => {
            assert_eq!(size, chain.get_checkpoint().size)
        }
        result => panic!("{result:?}"),
    }
}

#[test]
fn an_audit_continues_from_a_checkpoint_without_keys() {
    let first = build_chain(20);
    let checkpoint = first.write_directory().run_audit().outcome.unwrap().encode();
    assert!(checkpoint.len() < 4000, "{}", checkpoint.len());
    let chain = add_keyed_blocks(first, 20);
    let checkpoint = AuditCheckpoint::decode(chain.genesis.clone(), &checkpoint).unwrap();
    let directory = chain.write_directory();
    let report =
        Audit { earlier: Some(checkpoint), ..directory.prepare_audit() }.run(|_| {}).unwrap();
    assert_eq!(report.outcome.unwrap().totals.checkpoint, chain.get_checkpoint());
}
