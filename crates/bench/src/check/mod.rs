//! Holds recorded histories and the ledger against P1 to P5, exactly-once, the order of each stream,
//! the authenticity of each entry and the completeness of each inbox.

mod certificates;
mod download;
mod inboxes;
mod observations;
mod scan;
mod sources;
mod summary;
mod violation;

pub use observations::Observations;
pub use scan::LedgerScan;
pub use sources::Sources;
pub use summary::LedgerSummary;
pub use violation::{Promise, Violations};

use nuvale_types::{Evidence, VerifiedCertificate};

/// What the nodes hold.
pub struct ClusterState {
    /// The longest copy of the ledger.
    pub ledger: LedgerSummary,
    /// The highest commit certificate of each node.
    pub node_certificates: Vec<VerifiedCertificate>,
    /// The evidence of all nodes, not verified yet.
    pub evidence: Vec<Evidence>,
}

pub fn find_violations(observations: &Observations, cluster: &ClusterState) -> Violations {
    let (ledger, epochs) = (&cluster.ledger, cluster.ledger.state.epochs());
    let mut violations = ledger.violations.clone();
    for (connection, append) in ledger.iter_lost_appends(observations) {
        violations
            .add(Promise::P1, format_args!("{connection}: no node's ledger matches {append}"));
    }
    for fork in &observations.forks {
        violations.add(Promise::P2, format_args!("{fork}"));
    }
    for lookup in observations.lookups.iter().filter(|it| it.found_positions != [it.position]) {
        violations.add(Promise::CompleteLookup, format_args!("{lookup:?}"));
    }
    let mut verified = certificates::verify_certificates(observations, epochs, &mut violations);
    // A running node may be ahead of the copy that was replayed, which shows no loss.
    let is_within_ledger =
        |certificate: &&VerifiedCertificate| certificate.checkpoint().size <= ledger.get_size();
    verified.extend(cluster.node_certificates.iter().filter(is_within_ledger).cloned());
    certificates::check_operations_are_certified(observations, &mut violations);
    certificates::check_checkpoints(&verified, ledger, &mut violations);
    certificates::check_evidence(&verified, &cluster.evidence, epochs, &mut violations);
    for connection in &observations.connections {
        check_read_freshness(connection, &mut violations);
    }
    violations
}

/// P3: each read includes every append of its connection that was acknowledged before the read began.
fn check_read_freshness(connection: &observations::Connection, violations: &mut Violations) {
    let mut acknowledged: Vec<_> = connection
        .appends
        .iter()
        .filter_map(|append| Some((append.get_positions()?.end, append)))
        .collect();
    acknowledged.sort_by_key(|(_, append)| append.completed_ns);
    let mut reads: Vec<_> = connection.reads.iter().collect();
    reads.sort_by_key(|read| read.invoked_ns);

    let (mut acknowledged, mut highest) = (acknowledged.into_iter().peekable(), None);
    for read in reads {
        let earlier = std::iter::from_fn(|| {
            acknowledged.next_if(|(_, append)| append.completed_ns <= read.invoked_ns)
        });
        highest = earlier.chain(highest).max_by_key(|(end, _)| *end);
        if let Some((end, append)) = highest
            && read.is_stale(end)
        {
            violations.add(Promise::P3, format_args!("{connection}: {read} omits {append}"));
        }
    }
}
