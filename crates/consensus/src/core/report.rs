//! Rule V2: reports and their verification.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::{
    BlockId, Committee, Lock, SignedStatement, Statement, VerifyError, View, VoteProof,
};

use crate::{BlockKey, ReportedChain};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Report {
    pub signed: SignedStatement,
    /// Present if the statement has a last vote. A list of reports attaches it and `lock` to only the first
    /// report with that vote.
    pub proof: Option<VoteProof>,
    /// S8: of the last vote, in an epoch with an echo round.
    pub lock: Option<Arc<Lock>>,
}

#[derive(Clone, Debug)]
pub(crate) struct VerifiedReport {
    pub report: Report,
    pub chain: ReportedChain,
}

impl VerifiedReport {
    pub fn view(&self) -> View {
        self.report.signed.statement.view()
    }
}

/// Verifies the reports of one leader change. Most reports attach the same proposal and certificate,
/// so remembering them keeps the signature work linear in the number of nodes.
#[derive(Clone, Debug, Default)]
pub(crate) struct ReportVerifier {
    certified_blocks: BTreeSet<(View, BlockKey)>,
    /// The first valid report of each vote.
    first_reports: BTreeMap<BlockId, VerifiedReport>,
}

impl ReportVerifier {
    /// A report may omit a justification, or the proof and lock of a vote, that this verifier has already
    /// verified. The result has that proof and lock.
    pub fn verify_report(
        &mut self,
        report: Report,
        committee: &Committee,
    ) -> Result<VerifiedReport, VerifyError> {
        let SignedStatement { node_id, statement: Statement::Report { view, last_vote }, .. } =
            report.signed
        else {
            return Err(VerifyError::InvalidReport("the statement is not a report"));
        };
        report.signed.verify(committee)?;
        let (vote_view, blocks) = match (last_vote, &report.proof) {
            (None, None) => {
                let genesis = committee.genesis_block();
                (View(0), vec![(genesis.height, genesis.digest)])
            }
            (Some(vote), _)
                if vote.view < view
                    && let Some(first) = self.first_reports.get(&vote) =>
            {
                let report = Report { signed: report.signed, ..first.report.clone() };
                return Ok(VerifiedReport {
                    report,
                    chain: ReportedChain { node_id, ..first.chain.clone() },
                });
            }
            (Some(vote), Some(proof)) if vote.view < view => {
                verify_lock(vote, report.lock.as_deref(), committee)?;
                (vote.view, self.verify_proof(vote, proof, committee)?)
            }
            _ => {
                return Err(VerifyError::InvalidReport(
                    "the vote lacks a proof or is not of a lower view",
                ));
            }
        };
        let lock = report.lock.filter(|_| last_vote.is_some() && committee.has_echo_round());
        let chain = ReportedChain { node_id, view: vote_view, blocks };
        let verified = VerifiedReport { chain, report: Report { lock, ..report } };
        // Only a valid report is remembered, because a node may send any number of invalid ones.
        self.first_reports.extend(last_vote.map(|vote| (vote, verified.clone())));
        Ok(verified)
    }

    fn verify_proof(
        &mut self,
        vote: BlockId,
        proof: &VoteProof,
        committee: &Committee,
    ) -> Result<Vec<BlockKey>, VerifyError> {
        let voted = proof.validate_chain(vote, committee)?;
        SignedStatement::from_proposal(committee, vote, proof.proposal_signature)
            .verify(committee)?;
        let prepared = (voted.prepared.height, voted.prepared.digest);
        if !self.certified_blocks.contains(&(vote.view, prepared)) {
            let justification = proof.justification.as_ref();
            justification
                .ok_or(VerifyError::InvalidReport("prepared has no certificate"))?
                .verify(voted, committee)?;
            self.certified_blocks.insert((vote.view, prepared));
        }
        let descendants =
            proof.headers.iter().map(|header| (header.height, header.compute_digest()));
        Ok(std::iter::once(prepared).chain(descendants).collect())
    }
}

/// Without its lock, a broken enclave's vote for a fork could outweigh the one report of a commit (S8).
fn verify_lock(
    vote: BlockId,
    lock: Option<&Lock>,
    committee: &Committee,
) -> Result<(), VerifyError> {
    match lock.filter(|lock| lock.block == vote) {
        _ if !committee.has_echo_round() => Ok(()),
        Some(lock) => lock.verify(committee),
        None => Err(VerifyError::InvalidReport("the vote has no lock")),
    }
}

/// The reports of a new view as the leader sends them: each proof, lock and certificate is attached once.
/// `all_reports`, in the order of their verification, supply the justifications that were verified.
pub(crate) fn compact_reports(
    selected: &[&VerifiedReport],
    all_reports: &[VerifiedReport],
) -> Vec<Report> {
    let get_key = |verified: &VerifiedReport| (verified.chain.view, verified.chain.blocks[0]);
    let (mut attached, mut proved_votes) = (BTreeSet::new(), BTreeSet::new());
    let compact = |verified: &&VerifiedReport| {
        let mut report = verified.report.clone();
        if !proved_votes.insert((verified.chain.view, verified.chain.vote())) {
            (report.proof, report.lock) = (None, None);
        }
        if let Some(proof) = &mut report.proof {
            let key = get_key(verified);
            let first = all_reports
                .iter()
                .find(|other| get_key(other) == key)
                .filter(|_| attached.insert(key));
            proof.justification =
                first.and_then(|first| first.report.proof.as_ref()?.justification.clone());
        }
        report
    };
    selected.iter().map(compact).collect()
}

#[cfg(test)]
mod tests {
    use nuvale_execution::fixtures::ChainBuilder;
    use nuvale_types::fixtures::{
        build_committee_with_version, collect_signatures, sign_statement,
    };
    use nuvale_types::{FormatVersion, LockKind, NodeId};

    use super::*;

    #[test]
    fn a_refused_report_is_not_remembered() {
        [FormatVersion::V2, FormatVersion::LATEST].into_iter().for_each(check_refused_report);
    }

    fn check_refused_report(format_version: FormatVersion) {
        let committee = build_committee_with_version(4, 1, format_version);
        let commit = ChainBuilder::new(committee.clone()).commit_batches(Vec::new());
        let voted = &commit.blocks[0].full_block;
        let statement = Statement::Report { view: View(2), last_vote: Some(voted.id) };
        let proof = VoteProof {
            headers: vec![voted.block.header],
            proposal_signature: voted.block.proposal_signature,
            justification: None,
        };
        let signatures = collect_signatures(&committee, Statement::Proposal(voted.id), 3);
        let lock = Lock { block: voted.id, kind: LockKind::Echoes, signatures };
        let report = Report {
            signed: sign_statement(&committee, NodeId(1), statement),
            proof: Some(proof),
            lock: committee.has_echo_round().then(|| lock.into()),
        };

        let mut verifier = ReportVerifier::default();
        let error = verifier.verify_report(report, &committee).unwrap_err();
        assert_eq!(error, VerifyError::InvalidReport("prepared has no certificate"));
        assert!(verifier.first_reports.is_empty());
    }
}
