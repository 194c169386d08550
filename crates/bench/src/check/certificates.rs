//! The checks of certificates and evidence (P1, P2, P4, P5).

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashSet;
use nuvale_types::{
    Certificate, Checkpoint, EpochChain, Evidence, EvidenceVerifier, NodeId, VerifiedCertificate,
    VerifyError,
};
use rayon::prelude::*;

use super::observations::Observations;
use super::summary::LedgerSummary;
use super::violation::{Promise, Violations};
use crate::history::Outcome;

fn describe_certificate(certificate: &Certificate) -> String {
    let header = &certificate.header;
    let voters: Vec<_> = certificate.votes.iter().map(|vote| vote.node_id.0).collect();
    format!(
        "the certificate of nodes {voters:?} for epoch {}, view {}, height {}",
        header.epoch, header.view, header.height
    )
}

/// Verifies each recorded certificate again, without the clients' cache, and returns the valid ones.
pub(super) fn verify_certificates(
    observations: &Observations,
    epochs: &EpochChain,
    violations: &mut Violations,
) -> Vec<VerifiedCertificate> {
    let recorded = &observations.certificates;
    let results: Vec<_> = recorded
        .par_iter()
        .map(|certificate| epochs.verify_certificate(Certificate::clone(certificate)))
        .collect();
    for (certificate, result) in recorded.iter().zip(&results) {
        let Err(error) = result else { continue };
        let lacks_quorum = matches!(error, VerifyError::WrongSignatureCount { .. });
        violations.add(
            if lacks_quorum { Promise::P4 } else { Promise::P1 },
            format_args!("a client accepted {}: {error}", describe_certificate(certificate)),
        );
    }
    results.into_iter().flatten().collect()
}

/// Every acknowledgment (P1) and read (P2) lies within the prefix of a recorded certificate.
pub(super) fn check_operations_are_certified(
    observations: &Observations,
    violations: &mut Violations,
) {
    // An invalid certificate is reported once, by `verify_certificates`.
    let headers = observations.certificates.iter().map(|certificate| &certificate.header);
    let sizes: HashSet<u64> = headers
        .flat_map(|header| [header.checkpoint.size, header.prepared.checkpoint.size])
        .collect();
    let is_certified = |end, size| end <= size && sizes.contains(&size);
    for connection in &observations.connections {
        for append in &connection.appends {
            if let (Outcome::Committed { checkpoint_size, .. }, Some(positions)) =
                (append.outcome, append.get_positions())
                && !is_certified(positions.end, checkpoint_size)
            {
                violations
                    .add(Promise::P1, format_args!("{connection}: no certificate covers {append}"));
            }
        }
    }
    for (client, read) in observations.iter_reads() {
        if read.leaf_count > 0 && !is_certified(read.get_positions().end, read.checkpoint_size) {
            violations.add(Promise::P2, format_args!("{client}: no certificate covers {read}"));
        }
    }
}

/// Every certified checkpoint is a prefix of `ledger`, and one size has one root.
pub(super) fn check_checkpoints(
    certificates: &[VerifiedCertificate],
    ledger: &LedgerSummary,
    violations: &mut Violations,
) {
    let ledger_size = ledger.get_size();
    let mut roots_past_ledger = BTreeMap::new();
    for certificate in certificates {
        let Checkpoint { size, root } = certificate.checkpoint();
        let mut report = |promise, problem: &str| {
            let name = describe_certificate(certificate);
            violations.add(
                promise,
                format_args!("{name} commits size {size} with root {root}, and {problem}"),
            );
        };
        if size > ledger_size {
            report(Promise::P1, &format!("the ledger has size {ledger_size}"));
            let first_root = *roots_past_ledger.entry(size).or_insert(root);
            if first_root != root {
                report(Promise::P2, &format!("another certificate commits root {first_root}"));
            }
            continue;
        }
        match ledger.roots.get(&size) {
            Some(ledger_root) if *ledger_root == root => {}
            Some(ledger_root) => report(Promise::P2, &format!("the ledger has root {ledger_root}")),
            None => report(Promise::P2, "no committed block of the ledger ends at that size"),
        }
    }
}

/// P5: stored evidence verifies, and names each node with conflicting votes in `certificates`.
pub(super) fn check_evidence(
    certificates: &[VerifiedCertificate],
    stored_evidence: &[Evidence],
    epochs: &EpochChain,
    violations: &mut Violations,
) {
    let mut named_nodes = BTreeSet::new();
    for evidence in stored_evidence {
        let committee = epochs.get_certifiers(evidence.epoch);
        let verifier =
            committee.and_then(|committee| evidence.clone().start_verification(&committee));
        // The omitted headers are verified only for a running node, by the client that reads its evidence.
        match verifier.and_then(EvidenceVerifier::finish_stored) {
            Ok(verified) => drop(named_nodes.insert(verified.node_id)),
            Err(error) => violations.add(
                Promise::P5,
                format_args!(
                    "stored evidence against node {} is invalid: {error}",
                    evidence.node_id
                ),
            ),
        }
    }
    for (node_id, (lower, higher)) in find_conflicting_voters(certificates) {
        if !named_nodes.contains(&node_id) {
            let [lower, higher] = [lower, higher].map(describe_certificate);
            violations.add(
                Promise::P5,
                format_args!("no stored evidence names node {node_id}, whose votes in {lower} and {higher} conflict"),
            );
        }
    }
}

/// Finds the conflicts that need no header besides the two certificates': those at equal or
/// adjacent heights of one view.
fn find_conflicting_voters(
    certificates: &[VerifiedCertificate],
) -> BTreeMap<NodeId, (&Certificate, &Certificate)> {
    let mut slots: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for certificate in certificates {
        let id = certificate.header.compute_id();
        slots
            .entry((certificate.header.epoch, id.view, id.height))
            .or_default()
            .push((id, &**certificate));
    }
    let mut conflicts = BTreeMap::new();
    for (&(epoch, view, height), slot) in &slots {
        let next_slot = slots.get(&(epoch, view, height.next())).into_iter().flatten();
        for (higher_id, higher) in slot.iter().chain(next_slot) {
            let expected_digest =
                if higher_id.height == height { higher_id.digest } else { higher.header.parent };
            for (_, lower) in slot.iter().filter(|(id, _)| id.digest != expected_digest) {
                let voted_twice =
                    |node_id: &NodeId| higher.votes.iter().any(|vote| vote.node_id == *node_id);
                for node_id in lower.votes.iter().map(|vote| vote.node_id).filter(voted_twice) {
                    conflicts.entry(node_id).or_insert((*lower, *higher));
                }
            }
        }
    }
    conflicts
}
