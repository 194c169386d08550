//! Copies and receipts that are each valid and contradict each other.

use nuvale_audit::FindingKind::{Fork, Truncated};
use nuvale_audit::{Audit, Finding, Report};
use nuvale_types::fixtures::build_configuration;
use nuvale_types::{CommitRule, Committee, Configuration, EvidenceKind};

use crate::harness::{
    Chain, ENTRIES_PER_BLOCK, build_genesis, expect_checkpoint, expect_finding, run_audit,
};

const FORK_HEIGHT: usize = 12;
const FORK_POSITION: u64 = FORK_HEIGHT as u64 * ENTRIES_PER_BLOCK;

/// Nodes 1 to 3 vote on both sides. Each side also gets two intact enclaves, which makes a quorum.
fn fork_with_three_enclaves(block_count: usize) -> [Chain; 2] {
    let prefix = Chain::with_blocks(build_genesis(), FORK_HEIGHT);
    [("left", [0, 1, 2, 3, 4]), ("right", [1, 2, 3, 5, 6])].map(|(label, voters)| {
        prefix.clone().add_blocks(label, block_count).replace_votes(FORK_HEIGHT, &voters)
    })
}

fn compare_copies(chains: &[Chain; 2]) -> Report {
    let directories = chains.each_ref().map(Chain::write_directory);
    let sources = directories.iter().map(|directory| directory.open_source()).collect();
    run_audit(Audit::new(chains[0].genesis.clone(), sources))
}

/// Audits `chain` with the receipt of an entry under the certificate of `other.commits[index]`.
fn compare_receipt(chain: &Chain, other: &Chain, index: usize) -> Report {
    let certificate = &other.commits[index].certificate;
    let block = &other.commits[certificate.committed_block().height.0 as usize - 1].blocks[0];
    let (position, submission) = block.iter_appended().next().unwrap();
    let directory = chain.write_directory();
    let mut audit = directory.prepare_audit();
    let leaf = Some((position, submission.leaf_hashes()[0]));
    audit.expectations.insert(&"a bank".into(), certificate, leaf).unwrap();
    run_audit(audit)
}

fn list_named_nodes(finding: &Finding, kind: EvidenceKind) -> Vec<u16> {
    finding
        .evidence
        .iter()
        .filter(|proof| proof.kind == kind)
        .map(|proof| proof.node_id.0)
        .collect()
}

#[test]
fn two_copies_name_all_three_broken_enclaves_and_no_other() {
    let report = compare_copies(&fork_with_three_enclaves(10));
    let finding = expect_finding(report, Fork, FORK_POSITION);
    assert_eq!(list_named_nodes(&finding, EvidenceKind::ConflictingVotes), [1, 2, 3]);
    assert_eq!(list_named_nodes(&finding, EvidenceKind::ConflictingProposals), [1]);
}

/// The fork itself is older than the records that the audit keeps.
#[test]
fn one_late_receipt_names_the_three_broken_enclaves() {
    let [left, right] = fork_with_three_enclaves(1200);
    let index = FORK_HEIGHT + 1100;
    let report = compare_receipt(&left, &right, index);
    let finding = expect_finding(report, Fork, index as u64 * ENTRIES_PER_BLOCK);
    assert_eq!(list_named_nodes(&finding, EvidenceKind::ConflictingVotes), [1, 2, 3]);
}

#[test]
fn one_broken_leader_forks_an_enclave_only_ledger_in_a_later_epoch() {
    let configuration =
        Configuration { commit_rule: CommitRule::EnclaveOnly, ..build_configuration(7, 4) };
    let genesis = Committee::from_genesis(configuration).unwrap();
    let prefix = Chain::with_blocks(genesis, FORK_HEIGHT).end_epoch().add_blocks("entry", 1);
    let chains = [("left", [0, 1, 2, 3, 4]), ("right", [1, 4, 5, 6, 7])];
    let chains = chains.map(|(label, voters)| {
        let chain = prefix.clone().add_blocks(label, 1);
        chain.replace_votes(prefix.commits.len(), &voters)
    });
    let position = prefix.get_checkpoint().size;
    let finding = expect_finding(compare_copies(&chains), Fork, position);
    assert_eq!(list_named_nodes(&finding, EvidenceKind::ConflictingProposals), [1]);
    assert_eq!(list_named_nodes(&finding, EvidenceKind::ConflictingVotes), [1, 4]);
}

#[test]
fn a_later_receipt_shows_a_truncation_and_an_earlier_one_agrees() {
    let short = Chain::with_blocks(build_genesis(), FORK_HEIGHT);
    let long = short.clone().add_blocks("entry", 1);
    expect_finding(compare_receipt(&short, &long, FORK_HEIGHT), Truncated, FORK_POSITION);
    expect_checkpoint(&compare_receipt(&long, &short, 3), long.get_checkpoint());
}

#[test]
fn a_receipt_beyond_the_end_of_its_epoch_is_a_fork_although_the_copy_is_shorter() {
    let prefix = Chain::with_blocks(build_genesis(), FORK_HEIGHT);
    let (ended, other) = (prefix.clone().end_epoch(), prefix.add_blocks("other", 5));
    let directory = ended.write_directory();
    for earlier in [None, directory.run_audit().outcome.ok()] {
        let mut audit = Audit { earlier, ..directory.prepare_audit() };
        let certificate = &other.commits.last().unwrap().certificate;
        audit.expectations.insert(&"a bank".into(), certificate, None).unwrap();
        expect_finding(run_audit(audit), Fork, FORK_POSITION);
    }
}

#[test]
fn the_known_end_of_an_epoch_binds_only_a_copy_that_reaches_it() {
    let prefix = Chain::with_blocks(build_genesis(), FORK_HEIGHT);
    let ended = prefix.clone().end_epoch();
    let audit_chain = |chain: &Chain| {
        let directory = chain.write_directory();
        let mut audit = directory.prepare_audit();
        audit.expectations.insert_epoch_ends(ended.builder.state.epochs());
        run_audit(audit)
    };
    for chain in [&prefix, &ended.clone().add_blocks("entry", 1)] {
        expect_checkpoint(&audit_chain(chain), chain.get_checkpoint());
    }
    expect_finding(audit_chain(&prefix.add_blocks("other", 5)), Fork, FORK_POSITION);
}

#[test]
fn an_epoch_that_ends_before_its_known_end_is_a_fork() {
    let prefix = Chain::with_blocks(build_genesis(), FORK_HEIGHT);
    let (short, long) = (prefix.clone().end_epoch(), prefix.add_blocks("other", 5).end_epoch());
    let directory = short.add_blocks("entry", 1).write_directory();
    for earlier in [None, directory.run_audit().outcome.ok()] {
        let mut audit = Audit { earlier, ..directory.prepare_audit() };
        audit.expectations.insert_epoch_ends(long.builder.state.epochs());
        expect_finding(run_audit(audit), Fork, FORK_POSITION);
    }
}
