//! P5: finds the conflicting signatures behind a fork.

use std::collections::{BTreeMap, HashMap};

use nuvale_execution::LogRecord;
use nuvale_types::limits::MAX_EVIDENCE_HEADERS;
use nuvale_types::{Committee, Digest, Evidence, Header, SignedStatement, VerifiedEvidence};

use crate::verify::list_statements;

/// Returns one proof per node and kind of conflict among the `records` of the committee's epoch.
pub(crate) fn find_evidence(
    committee: &Committee,
    records: impl Iterator<Item = LogRecord>,
) -> Vec<VerifiedEvidence> {
    let (mut headers, mut statements) = (HashMap::new(), Vec::new());
    for record in records.filter(|record| record.find_epoch() == Some(committee.epoch())) {
        let header = match &record {
            LogRecord::Block(full_block) => full_block.block.header,
            LogRecord::Certificate(certificate) => certificate.header,
            LogRecord::LastVote(_) => continue,
        };
        headers.insert(header.compute_digest(), header);
        statements.extend(list_statements(&record, committee));
    }
    // If each statement is on one chain with the next higher one, then all are.
    statements.sort_unstable_by_key(|signed| {
        let statement = signed.statement;
        (signed.node_id, statement.get_conflict_kind(), statement.find_block(), statement.view())
    });
    let mut proofs = BTreeMap::new();
    for [lower, higher] in statements.array_windows() {
        let evidence = link_headers(&headers, lower, higher)
            .and_then(|linking| {
                Evidence::from_statements(committee.epoch(), *lower, *higher, linking)
            })
            .filter(|evidence| !proofs.contains_key(&(evidence.node_id, evidence.kind)));
        if let Some(Ok(verified)) = evidence.map(|evidence| evidence.verify(committee)) {
            proofs.insert((verified.node_id, verified.kind), verified);
        }
    }
    proofs.into_values().collect()
}

/// The chain of the higher statement's block, from the height above the lower statement's.
fn link_headers(
    headers: &HashMap<Digest, Header>,
    lower: &SignedStatement,
    higher: &SignedStatement,
) -> Option<Vec<Header>> {
    let Some((lower, higher)) = lower.statement.find_block().zip(higher.statement.find_block())
    else {
        return Some(Vec::new());
    };
    let length = usize::try_from(higher.height.0.checked_sub(lower.height.0)?).ok()?;
    let ancestors =
        std::iter::successors(headers.get(&higher.digest), |child| headers.get(&child.parent));
    let mut chain: Vec<_> = ancestors.take(length.min(MAX_EVIDENCE_HEADERS)).copied().collect();
    chain.reverse();
    (chain.len() == length).then_some(chain)
}
