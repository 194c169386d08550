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
    /// Present exactly if the statement has a last vote.
    pub proof: Option<VoteProof>,
    /// S8: of the last vote, in an epoch with an echo round. A list of reports attaches it to only the
    /// first report with that vote.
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
    proposals: Vec<SignedStatement>,
    locks: BTreeMap<BlockId, Arc<Lock>>,
}

impl ReportVerifier {
    /// A report may omit a justification or a lock that this verifier has already verified. The result
    /// has the verified lock.
    pub fn verify_report(
        &mut self,
        mut report: Report,
        committee: &Committee,
    ) -> Result<VerifiedReport, VerifyError> {
        let SignedStatement { node_id, statement: Statement::Report { view, last_vote }, .. } =
            report.signed
        else {
            return Err(VerifyError::InvalidReport("the statement is not a report"));
        };
        report.signed.verify(committee)?;
        let locked_vote = last_vote.filter(|_| committee.has_echo_round());
        let lock = report.lock.take();
        report.lock =
            locked_vote.map(|vote| self.verify_lock(vote, lock, committee)).transpose()?;
        let (vote_view, blocks) = match (last_vote, &report.proof) {
            (None, None) => {
                let genesis = committee.genesis_block();
                (View(0), vec![(genesis.height, genesis.digest)])
            }
            (Some(vote), Some(proof)) if vote.view < view => {
                let proposal =
                    SignedStatement::from_proposal(committee, vote, proof.proposal_signature);
                (vote.view, self.verify_proof(vote, proof, proposal, committee)?)
            }
            _ => {
                return Err(VerifyError::InvalidReport(
                    "the vote lacks a proof or is not of a lower view",
                ));
            }
        };
        self.locks.extend(locked_vote.zip(report.lock.clone()));
        Ok(VerifiedReport { chain: ReportedChain { node_id, view: vote_view, blocks }, report })
    }

    /// Without its lock, a broken enclave's vote for a fork could outweigh the one report of a commit.
    fn verify_lock(
        &self,
        vote: BlockId,
        attached: Option<Arc<Lock>>,
        committee: &Committee,
    ) -> Result<Arc<Lock>, VerifyError> {
        if let Some(known) = self.locks.get(&vote) {
            return Ok(known.clone());
        }
        let lock = attached.filter(|lock| lock.block == vote);
        let lock = lock.ok_or(VerifyError::InvalidReport("the vote has no lock"))?;
        lock.verify(committee).map(|()| lock)
    }

    fn verify_proof(
        &mut self,
        vote: BlockId,
        proof: &VoteProof,
        proposal: SignedStatement,
        committee: &Committee,
    ) -> Result<Vec<BlockKey>, VerifyError> {
        let voted = proof.validate_chain(vote, committee)?;
        let is_new_proposal = !self.proposals.contains(&proposal);
        if is_new_proposal {
            proposal.verify(committee)?;
        }
        let prepared = (voted.prepared.height, voted.prepared.digest);
        if !self.certified_blocks.contains(&(vote.view, prepared)) {
            let justification = proof.justification.as_ref();
            justification
                .ok_or(VerifyError::InvalidReport("prepared has no certificate"))?
                .verify(voted, committee)?;
            self.certified_blocks.insert((vote.view, prepared));
        }
        // Only a valid report adds a proposal, because a node may send any number of invalid ones.
        self.proposals.extend(is_new_proposal.then_some(proposal));
        let descendants =
            proof.headers.iter().map(|header| (header.height, header.compute_digest()));
        Ok(std::iter::once(prepared).chain(descendants).collect())
    }
}

/// The reports of a new view as the leader sends them: each certificate and lock is attached once.
/// `all_reports`, in the order of their verification, supply the justifications that were verified.
pub(crate) fn compact_reports(
    selected: &[&VerifiedReport],
    all_reports: &[VerifiedReport],
) -> Vec<Report> {
    let get_key = |verified: &VerifiedReport| (verified.chain.view, verified.chain.blocks[0]);
    let (mut attached, mut locked_votes) = (BTreeSet::new(), BTreeSet::new());
    let compact = |verified: &&VerifiedReport| {
        let mut report = verified.report.clone();
        report.lock.take_if(|lock| !locked_votes.insert(lock.block));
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
    use nuvale_types::NodeId;
    use nuvale_types::fixtures::{build_committee, sign_statement};

    use super::*;

    #[test]
    fn a_refused_report_is_not_remembered() {
        let committee = build_committee(4, 1);
        let commit = ChainBuilder::new(committee.clone()).commit_batches(Vec::new());
        let voted = &commit.blocks[0].full_block;
        let statement = Statement::Report { view: View(2), last_vote: Some(voted.id) };
        let proof = VoteProof {
            headers: vec![voted.block.header],
            proposal_signature: voted.block.proposal_signature,
            justification: None,
        };
        let report = Report {
            signed: sign_statement(&committee, NodeId(1), statement),
            proof: Some(proof),
            lock: None,
        };

        let mut verifier = ReportVerifier::default();
        let error = verifier.verify_report(report, &committee).unwrap_err();
        assert_eq!(error, VerifyError::InvalidReport("prepared has no certificate"));
        assert!(verifier.proposals.is_empty());
    }
}
