//! Rule V2: reports and their verification.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::{BlockId, Committee, SignedStatement, Statement, VerifyError, View, VoteProof};

use crate::{BlockKey, ReportedChain};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Report {
    pub signed: SignedStatement,
    /// Present exactly if the statement has a last vote.
    pub proof: Option<VoteProof>,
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
}

impl ReportVerifier {
    /// A report may omit a justification that this verifier has already verified.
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
        Ok(VerifiedReport { chain: ReportedChain { node_id, view: vote_view, blocks }, report })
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

/// The reports of a new view as the leader sends them: each certificate is attached once.
/// `all_reports`, in the order of their verification, supply the justifications that were verified.
pub(crate) fn compact_reports(
    selected: &[&VerifiedReport],
    all_reports: &[VerifiedReport],
) -> Vec<Report> {
    let get_key = |verified: &VerifiedReport| (verified.chain.view, verified.chain.blocks[0]);
    let mut attached = BTreeSet::new();
    let compact = |verified: &&VerifiedReport| {
        let mut report = verified.report.clone();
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
        let report =
            Report { signed: sign_statement(&committee, NodeId(1), statement), proof: Some(proof) };

        let mut verifier = ReportVerifier::default();
        let error = verifier.verify_report(report, &committee).unwrap_err();
        assert_eq!(error, VerifyError::InvalidReport("prepared has no certificate"));
        assert!(verifier.proposals.is_empty());
    }
}
