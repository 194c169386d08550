//! C6 on every small case around the end of an epoch: a plan's snapshot has the true stream heads.
//!
//! ```text
//! epoch 0:  genesis - A - B - the record, which nodes commit or operators sign
//! epoch 1:  genesis - C
//! ```

use std::collections::BTreeMap;
use std::sync::Arc;

use nuvale_execution::fixtures::{Branch, Tampering};
use nuvale_execution::{ExecutedBlock, FullBlock, LogRecord, Recovered};
use nuvale_recovery::RebuildError;
use nuvale_types::fixtures::*;
use nuvale_types::{Certificate, ControlRecord, Epoch, NodeId, Statement};
use rayon::prelude::*;

use crate::{
    assert_true_snapshot, build_branch, count_outcomes, list_multisets, rebuild_chain, sign_plan,
};

const FAULTY_ID: NodeId = NodeId(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum EpochEnd {
    SameVoters,
    /// The honest survivors have signed no certificate of epoch 0.
    OtherVoters,
    /// One has, with a key and a disk that it no longer has. Epoch 1 has no block.
    NewKey,
    /// Like `OtherVoters`, and the operators have ended the epoch.
    Recovery,
}

#[derive(Default)]
struct History {
    /// The first has the longest log. The others sign no certificate, so their logs may end anywhere.
    honest_ids: Vec<NodeId>,
    blocks: Vec<Arc<ExecutedBlock>>,
    records: Vec<LogRecord>,
    /// How many records the first honest survivor has logged before each record can exist.
    min_honest_counts: Vec<usize>,
}

impl History {
    fn new(end: EpochEnd) -> Self {
        let mut history = Self::default();
        let (entries, mut next) = (build_branch(&["a", "b"]), build_configuration(7, 2));
        match end {
            EpochEnd::SameVoters => {}
            EpochEnd::NewKey => {
                next.nodes[4].enclave_key = derive_enclave_key(NodeId(7)).public_key()
            }
            EpochEnd::OtherVoters | EpochEnd::Recovery => {
                next.nodes = build_configuration(8, 2).nodes;
                next.nodes.remove(4);
            }
        }
        history.honest_ids = next.nodes[4..].iter().map(|node| node.id).collect();
        if end == EpochEnd::Recovery {
            let chain = rebuild_chain([(); 3].map(|()| entries.replay_log())).unwrap();
            let proof = sign_plan(&chain.build_plan(next), 0..5);
            let last = Arc::new(FullBlock::from_recovery_proof(&proof));
            history.add_blocks(&entries, false);
            history.add_record(LogRecord::Block(last), false);
            history.add_record(LogRecord::Certificate(proof.certificate.clone()), false);
        } else {
            let record = sign_configuration_record(entries.state.committee(), next);
            let sealed = entries.add_control_record(ControlRecord::Configuration(record.into()));
            history.commit_branch(&sealed, end == EpochEnd::SameVoters);
        }
        if end != EpochEnd::NewKey {
            let mut next_epoch = build_branch(&[]);
            next_epoch.state = history.build_report(history.records.len(), false).state;
            history.commit_branch(&next_epoch.add_entries(&["c"]), true);
        }
        history
    }

    /// Commits the tip of `branch` in two rounds, with the votes of nodes 0 to 4.
    fn commit_branch(&mut self, branch: &Branch, has_honest_vote: bool) {
        let (committee, branch) = (branch.state.committee(), branch.add_entries(&["next"]));
        let header = *branch.find_tip_header().unwrap();
        let votes = collect_signatures(committee, Statement::Vote(header.compute_id()), 5);
        self.add_blocks(&branch, has_honest_vote);
        let certificate = Arc::new(Certificate { header, votes });
        self.add_record(LogRecord::Certificate(certificate), has_honest_vote);
    }

    /// Each block's justification has the votes for its parent.
    fn add_blocks(&mut self, branch: &Branch, has_honest_vote: bool) {
        self.blocks.extend(branch.blocks.iter().cloned());
        for block in branch.iter_full_blocks() {
            self.add_record(LogRecord::Block(block), has_honest_vote);
        }
    }

    fn add_record(&mut self, record: LogRecord, has_honest_vote: bool) {
        self.min_honest_counts.push(if has_honest_vote { self.records.len() } else { 0 });
        self.records.push(record);
    }

    fn build_report(&self, record_count: usize, has_committed_blocks: bool) -> Recovered {
        let (mut replay, mut committed) = (build_branch(&[]).start_replay(), Vec::new());
        for record in &self.records[..record_count] {
            let commit = replay.push_record(record.clone()).unwrap();
            let blocks = commit.iter().flat_map(|commit| &commit.blocks);
            committed.extend(blocks.map(|block| block.full_block.clone()));
        }
        let mut report = replay.finish();
        if has_committed_blocks {
            report.uncommitted_blocks.splice(0..0, committed);
        }
        report
    }

    fn check_case(&self, survivors: &BTreeMap<NodeId, Recovered>, description: &str) -> Outcome {
        match crate::rebuild_logs(survivors, &[]) {
            Ok(chain) => {
                assert_true_snapshot(&chain, &self.blocks, description);
                Outcome::Planned
            }
            Err(RebuildError::UnconfirmedStreamHeads { .. }) => Outcome::Unconfirmed,
            Err(RebuildError::DisputedStreamHeads { .. }) => Outcome::Disputed,
            Err(error) => {
                assert_eq!(error.find_faulty_survivor(), Some(FAULTY_ID), "{description}: {error}");
                Outcome::Named
            }
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Outcome {
    Planned,
    Named,
    Disputed,
    Unconfirmed,
}

/// `report`, and its variants with false heads: those that execution exposes and those that it does not.
fn list_faulty_reports(report: &Recovered) -> [Recovered; 4] {
    let with_false_head = Tampering::AddStreamHead.apply(report.clone());
    [
        report.clone(),
        Tampering::OmitStreamHeads.apply(report.clone()),
        Tampering::OmitAllBlocks.apply(with_false_head.clone()),
        with_false_head,
    ]
}

/// Tries every length of the four logs that the certificates allow.
fn check_cases(end: EpochEnd, has_committed_blocks: bool) -> BTreeMap<Outcome, usize> {
    let history = History::new(end);
    let build_report = |count| history.build_report(count, has_committed_blocks);
    let reports: Vec<_> = (0..=history.records.len()).map(build_report).collect();
    let check_logs = |honest_counts: Vec<usize>| {
        let honest = honest_counts.iter().rev().map(|count| reports[*count].clone());
        let mut survivors: BTreeMap<_, _> =
            history.honest_ids.iter().copied().zip(honest).collect();
        let mut outcomes = Vec::new();
        for (count, report) in reports.iter().enumerate() {
            let is_possible =
                history.min_honest_counts[..count].iter().all(|min| *min <= honest_counts[2]);
            // New voters and keys count only in the new epoch.
            let newest_epoch = reports[count.max(honest_counts[2])].state.committee().epoch();
            if !is_possible || end != EpochEnd::SameVoters && newest_epoch == Epoch(0) {
                continue;
            }
            for (index, report) in list_faulty_reports(report).into_iter().enumerate() {
                survivors.insert(FAULTY_ID, report);
                let description = format!("logs {honest_counts:?} and {count}, variant {index}");
                outcomes.push(history.check_case(&survivors, &description));
            }
        }
        outcomes
    };
    let cases = list_multisets(reports.len(), history.honest_ids.len());
    let counts = count_outcomes(cases.into_par_iter().flat_map_iter(check_logs).collect());
    eprintln!("{end:?}, has_committed_blocks {has_committed_blocks}: {counts:?}");
    assert!(counts.contains_key(&Outcome::Planned) && counts.contains_key(&Outcome::Named));
    counts
}

#[test]
fn the_voters_of_an_ended_epoch_always_check_the_heads_of_the_next() {
    for has_committed_blocks in [false, true] {
        let counts = check_cases(EpochEnd::SameVoters, has_committed_blocks);
        assert_eq!(counts.get(&Outcome::Unconfirmed), None);
    }
}

#[test]
fn heads_that_no_honest_survivor_must_know_need_enough_reports() {
    for end in [EpochEnd::OtherVoters, EpochEnd::NewKey, EpochEnd::Recovery] {
        for has_committed_blocks in [false, true] {
            assert!(check_cases(end, has_committed_blocks).contains_key(&Outcome::Unconfirmed));
        }
    }
}
