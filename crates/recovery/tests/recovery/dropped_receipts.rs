//! C6 on the real planner and verifier, for every small case of 4 nodes: a certificate or a cutoff that
//! verifies after a recovery has a checkpoint of the recovered ledger.
//!
//! ```text
//! logged:     view 1 of epoch 0: up to 3 entries, then maybe a change. A prefix is certified.
//! committed:  a prefix of those entries, at least the certified one. Then up to 2 entries of view 2,
//!             and up to 2 changes, each followed by 2 entries.
//! ```
//!
//! `exhaustive` covers the plans that drop only a fork.

use nuvale_execution::LogRecord;
use nuvale_recovery::{NextStep, PlanOptions, Refusal, plan_recovery};
use nuvale_types::fixtures::*;
use nuvale_types::*;
use rayon::prelude::*;
use serde_json::{Value, json};

use super::counting::export_log;
use super::*;

const QUORUM: usize = 3;
/// The first node IDs of two configurations that share no key with the genesis.
const PREPARED_NODE_ID: u16 = 100;
const UNUSED_NODE_ID: u16 = 200;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Survivors {
    OneCompleteLog,
    BackupsOfAllNodes,
    /// Logs with their counters. Only a known epoch shows that they are old.
    ImagesOfAllNodes,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Mutation {
    OmitsCount,
    CountsOneTooFew,
    IgnoresKnownEpochs,
}

#[derive(Clone, Copy, Debug)]
struct Case {
    logged_count: usize,
    common_count: usize,
    certified_count: usize,
    has_pending_change: bool,
    replacing_count: usize,
    change_count: u32,
    /// Of the configurations that the committed changes start.
    first_node_id: u16,
    are_epochs_known: bool,
    survivors: Survivors,
}

/// A chain with a certificate for each block.
#[derive(Default)]
struct Ledger {
    certificates: Vec<Certificate>,
    cutoffs: Vec<CutoffProof>,
}

impl Ledger {
    /// The nodes of the branch's epoch also sign a cutoff at each checkpoint of that epoch and earlier ones.
    fn certify_branch(&mut self, branch: &Branch) {
        let committee = branch.state.committee();
        let certify = |block: Arc<nuvale_execution::FullBlock>| {
            build_certificate(committee, block.block.header, QUORUM)
        };
        self.certificates.extend(branch.iter_full_blocks().map(certify));
        for certificate in &self.certificates {
            let checkpoint = certificate.header.checkpoint;
            let cutoff = Cutoff { time: BlockTime::from_timestamp_ms(0), checkpoint };
            let sign = |node: &NodeIdentity| NodeSignature {
                node_id: node.id,
                signature: derive_host_key(node.id).sign(&cutoff.encode_signed_bytes(committee)),
            };
            let signatures = committee.configuration().nodes[..QUORUM].iter().map(sign).collect();
            self.cutoffs.push(CutoffProof { cutoff, epoch: committee.epoch(), signatures });
        }
    }
}

fn build_nodes(first_node_id: u16) -> Vec<NodeIdentity> {
    (first_node_id..first_node_id + 4).map(NodeId).map(build_node_identity).collect()
}

fn add_change(branch: &Branch, first_node_id: u16, member_count: u32) -> Branch {
    let next =
        Configuration { nodes: build_nodes(first_node_id), ..build_configuration(4, member_count) };
    let record = sign_configuration_record(branch.state.committee(), next);
    branch.add_pipelined_record(ControlRecord::Configuration(record.into()))
}

/// The replay of `logged`, with the certificate of the tip of `certified`.
fn replay_with_certificate(logged: &Branch, certified: &Branch) -> Recovered {
    let mut replay = logged.start_replay();
    if let Some(header) = certified.find_tip_header() {
        let certificate = build_certificate(logged.state.committee(), *header, QUORUM);
        replay.push_record(LogRecord::Certificate(certificate.into())).unwrap();
    }
    replay.finish()
}

/// The blocks are pipelined, so that none certifies another.
fn build_logged_prefix(entry_count: usize) -> Branch {
    let add_entry = |branch: Branch, _| match branch.blocks.is_empty() {
        true => branch.add_entries(&["logged"]),
        false => branch.add_pipelined_entry("logged"),
    };
    (0..entry_count).fold(Branch::new(build_committee(4, 1)), add_entry)
}

impl Case {
    fn build_committed_ledger(&self) -> (Ledger, EpochChain) {
        let common = build_logged_prefix(self.common_count).enter_view(View(2));
        let mut branch = common.add_entries(&["replacing"; 2][..self.replacing_count]);
        let mut ledger = Ledger::default();
        for index in 0..self.change_count {
            let sealed = add_change(&branch, self.first_node_id, 3 + index);
            ledger.certify_branch(&sealed);
            branch = Branch::new(build_committee(4, 1));
            branch.state = replay_with_certificate(&sealed, &sealed).state;
            branch = branch.add_entries(&["later"; 2]);
        }
        ledger.certify_branch(&branch);
        (ledger, branch.state.epochs().clone())
    }

    /// Follows the manual, and reuses as many keys as the planner permits. Returns the recovered epochs,
    /// and the checkpoints of the recovered ledger.
    fn recover_ledger(
        &self,
        committed_epochs: EpochChain,
        mutation: Option<Mutation>,
    ) -> (EpochChain, Vec<Checkpoint>) {
        let mut logged = build_logged_prefix(self.logged_count);
        if self.has_pending_change {
            logged = add_change(&logged, 0, 2);
        }
        let certified = build_logged_prefix(self.certified_count);
        let first_survivor_id = if self.survivors == Survivors::OneCompleteLog { 3 } else { 0 };
        let voted = (self.survivors != Survivors::BackupsOfAllNodes).then_some(&logged);
        let reports = Vec::from_iter((first_survivor_id..4).map(|node_id| {
            let mut report = export_log(node_id, &logged, voted);
            report.value.recovered = replay_with_certificate(&logged, &certified);
            report
        }));
        let mut epochs = logged.state.epochs().clone();
        let mut known_epochs = match mutation != Some(Mutation::IgnoresKnownEpochs) {
            true if self.are_epochs_known => committed_epochs,
            _ => epochs.clone(),
        };
        let mut checkpoints = Vec::new();
        loop {
            let plan_with_nodes = |first_node_id| {
                let edit_configuration = &|committee: &Committee| {
                    let mut nodes = build_nodes(first_node_id);
                    // A node with a report must remain.
                    nodes[3].id = NodeId(3);
                    nodes.sort_by_key(|node| node.id);
                    Ok(Configuration { nodes, ..committee.configuration().clone() })
                };
                let options = PlanOptions {
                    known_epochs: known_epochs.clone(),
                    edit_configuration,
                    accepts_lost_history: false,
                    accepts_unproved_tail: true,
                };
                plan_recovery(&reports, &[], &options)
            };
            // The keys of the lost nodes of an unknown epoch never run again (the threat model).
            let first_node_ids = [0, PREPARED_NODE_ID, UNUSED_NODE_ID].into_iter();
            let mut results = first_node_ids
                .filter(|id| *id != PREPARED_NODE_ID || self.are_epochs_known)
                .map(plan_with_nodes);
            let result = results
                .find(|it| !matches!(it, Err(Refusal::KeptKeys { .. } | Refusal::RevokedKeys(_))));
            let mut plan = (result.unwrap_or_else(|| panic!("{self:?}: all keys are refused")))
                .unwrap_or_else(|refusal| panic!("{self:?}: {refusal}"));
            let header = &mut plan.recovery.header;
            header.timestamp_ms = match mutation {
                Some(Mutation::OmitsCount) => 0,
                Some(Mutation::CountsOneTooFew) => header.timestamp_ms.saturating_sub(1),
                _ => header.timestamp_ms,
            };
            if header.epoch == Epoch(0) {
                assert!(header.prepared.checkpoint.size >= self.logged_count as u64, "{self:?}");
                let kept = logged.blocks.iter().take(header.prepared.height.0 as usize);
                checkpoints.extend(kept.map(|block| block.execution.checkpoint));
            }
            checkpoints.push(header.checkpoint);
            let sign = |id| plan.recovery.sign(id, &derive_operator_key(id));
            let signatures = Vec::from_iter((0..4).map(OperatorId).map(sign));
            let proof = plan.recovery.build_proof(epochs.current(), &signatures).unwrap();
            epochs.extend(proof.into()).unwrap();
            if plan.next_step != NextStep::PlanAgain {
                return (epochs, checkpoints);
            }
            known_epochs = epochs.clone();
        }
    }

    /// The outcome of each certificate and cutoff of the committed ledger.
    fn list_outcomes(&self, mutation: Option<Mutation>) -> Vec<Outcome> {
        let (ledger, committed_epochs) = self.build_committed_ledger();
        let (epochs, kept) = self.recover_ledger(committed_epochs, mutation);
        let certificates = ledger.certificates.iter().map(|certificate| {
            let checkpoint = certificate.header.checkpoint;
            match (kept.contains(&checkpoint), epochs.verify_certificate(certificate.clone())) {
                (true, Ok(_)) => Outcome::Kept,
                (false, Ok(_)) => Outcome::DroppedCertificateVerifies,
                (true, Err(_)) if checkpoint.size <= self.certified_count as u64 => {
                    Outcome::CertifiedIsRefused
                }
                (_, Err(VerifyError::UnknownEpoch(_))) => Outcome::UnknownEpoch,
                (_, Err(error)) if error.to_string().contains("may be lost") => Outcome::Reported,
                (_, Err(_)) => Outcome::LossIsNotNamed,
            }
        });
        // A cutoff also states that the next leaf is later, which its signers know only of a committed one.
        let is_uncommitted_entry = |checkpoint: &Checkpoint| {
            ledger.certificates.iter().all(|it| it.header.checkpoint != *checkpoint)
                && epochs.proofs().iter().all(|it| it.certificate.header.checkpoint != *checkpoint)
        };
        let verified = ledger.cutoffs.iter().filter_map(|proof| proof.verify(&epochs).ok());
        let cutoffs = verified.filter_map(|Cutoff { checkpoint, .. }| {
            match kept.iter().position(|it| *it == checkpoint) {
                None => Some(Outcome::DroppedCutoffVerifies),
                Some(index) => (kept.get(index + 1).is_some_and(is_uncommitted_entry))
                    .then_some(Outcome::CutoffExcludesKeptEntry),
            }
        });
        certificates.chain(cutoffs).collect()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Outcome {
    Kept,
    Reported,
    /// The recovered ledger has not reached the certificate's epoch.
    UnknownEpoch,
    CertifiedIsRefused,
    LossIsNotNamed,
    DroppedCertificateVerifies,
    DroppedCutoffVerifies,
    CutoffExcludesKeptEntry,
}

fn list_cases() -> Vec<Case> {
    // Nondecreasing: the certified, the common and the logged count.
    let prefixes = list_multisets(4, 3);
    let changes = [(0, 0), (1, 0), (1, PREPARED_NODE_ID), (2, 0), (2, PREPARED_NODE_ID)];
    let mut cases = Vec::new();
    for (counts, has_pending_change) in prefixes.iter().flat_map(|it| [(it, false), (it, true)]) {
        for (replacing_count, (change_count, first_node_id)) in
            (0..3).flat_map(|count| changes.map(|change| (count, change)))
        {
            for (survivors, are_epochs_known) in [
                (Survivors::OneCompleteLog, false),
                (Survivors::OneCompleteLog, true),
                (Survivors::BackupsOfAllNodes, false),
                (Survivors::BackupsOfAllNodes, true),
                (Survivors::ImagesOfAllNodes, true),
            ] {
                cases.extend((change_count > 0 || !are_epochs_known).then_some(Case {
                    certified_count: counts[0],
                    common_count: counts[1],
                    logged_count: counts[2],
                    has_pending_change,
                    replacing_count,
                    change_count,
                    first_node_id,
                    are_epochs_known,
                    survivors,
                }));
            }
        }
    }
    cases
}

#[test]
fn no_dropped_certificate_or_cutoff_verifies_and_each_refusal_names_the_loss() {
    let cases = list_cases();
    let outcomes = cases.par_iter().flat_map_iter(|case| case.list_outcomes(None));
    let counts = count_outcomes(outcomes.collect());
    eprintln!("{} cases: {counts:?}", cases.len());
    let expected = [Outcome::Kept, Outcome::Reported, Outcome::UnknownEpoch];
    assert_eq!(Vec::from_iter(counts.into_keys()), expected);
}

#[test]
fn each_mutation_of_the_plan_lets_a_dropped_certificate_verify() {
    for mutation in [Mutation::OmitsCount, Mutation::CountsOneTooFew, Mutation::IgnoresKnownEpochs]
    {
        let is_violated = |case: &Case| {
            case.list_outcomes(Some(mutation)).contains(&Outcome::DroppedCertificateVerifies)
        };
        assert!(list_cases().par_iter().any(is_violated), "{mutation:?}");
    }
}

/// The independent verifier in `conformance/` must give the same verdicts.
#[test]
fn the_published_verdicts_are_those_of_the_verifier() {
    let describe_case = |case: Case| {
        let (ledger, committed_epochs) = case.build_committed_ledger();
        let (epochs, _) = case.recover_ledger(committed_epochs, None);
        let certificates = (ledger.certificates.iter())
            .map(|it| json!([it, epochs.verify_certificate(it.clone()).is_ok()]));
        let cutoffs = ledger.cutoffs.iter().map(|it| json!([it, it.verify(&epochs).is_ok()]));
        json!({
            "configuration": build_configuration(4, 1),
            "epoch_proofs": epochs.proofs(),
            "certificates": Vec::from_iter(certificates),
            "cutoffs": Vec::from_iter(cutoffs),
        })
    };
    let kept_tail = Case {
        logged_count: 4,
        common_count: 4,
        certified_count: 2,
        has_pending_change: false,
        replacing_count: 1,
        change_count: 0,
        first_node_id: 0,
        are_epochs_known: false,
        survivors: Survivors::OneCompleteLog,
    };
    let shared_keys = Case {
        logged_count: 3,
        common_count: 2,
        has_pending_change: true,
        replacing_count: 0,
        change_count: 1,
        ..kept_tail
    };
    let actual = json!([kept_tail, shared_keys].map(describe_case));
    let expected: Value = serde_json::from_str(include_str!("../unproved_tails.json")).unwrap();
    assert!(actual == expected, "unproved_tails.json differs from:\n{actual}\n");
}
