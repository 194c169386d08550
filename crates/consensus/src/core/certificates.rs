//! Turns votes into certificates, and certificates into commits (S4).

use std::sync::Arc;

use nuvale_execution::{Commit, LogRecord};
use nuvale_types::limits::PIPELINE_WINDOW;
use nuvale_types::{
    BlockId, Certificate, Height, NodeId, NodeSignature, VerifiedCertificate, VerifiedVotes,
    VerifyError,
};

use super::voting::MAX_VOTES_PER_REQUEST;
use super::{Core, get_key, get_ref_key};
use crate::Vote;
use crate::output::Outbox;

impl Core {
    /// Stores the votes of `voter` unverified.
    pub fn insert_votes(&mut self, voter: NodeId, votes: &[Vote]) -> Result<(), VerifyError> {
        VerifyError::check_limit("the vote count", votes.len(), MAX_VOTES_PER_REQUEST)?;
        self.config.committee.get_voter(voter)?;
        for &Vote { block, signature, .. } in votes {
            if self.is_collecting_votes(block) {
                self.votes.insert_unverified(block, NodeSignature { node_id: voter, signature });
            }
        }
        Ok(())
    }

    pub fn is_collecting_votes(&self, block: BlockId) -> bool {
        let committed = self.chain.committed_height().0;
        // Failed views can leave any number of blocks above the committed tip.
        let max_height = self.chain.get_top_height().0 + self.chain.windows.max_vote_lead;
        (self.view.number..=self.view.number.next()).contains(&block.view)
            && (committed.saturating_sub(PIPELINE_WINDOW)..=max_height).contains(&block.height.0)
    }

    /// Whether this node lacks `block`, although an honest voter has logged it.
    pub fn is_missing_voted_block(&self, block: BlockId) -> bool {
        self.chain.find_block(get_key(block)).is_none()
            && self.votes.count_votes(block) > self.config.quorums().max_faulty
    }

    /// S4: attempts both commit paths with the votes that `block` has.
    pub fn form_certificate(&mut self, block: BlockId) -> Option<VerifiedCertificate> {
        let committee = &self.config.committee;
        let vote_count = self.votes.count_votes(block);
        if vote_count < committee.quorums().majority {
            return None;
        }
        let header = self.chain.find_block(get_key(block))?.header;
        let paths = [
            (committee.get_one_round_threshold(), header.height),
            (committee.quorums().quorum, header.prepared.height),
        ];
        let is_useful = |&(threshold, committed_height): &(usize, Height)| {
            header.view == block.view
                && vote_count >= threshold
                && self.chain.is_certificate_newer(header.view, committed_height)
        };
        let votes = paths
            .into_iter()
            .filter(is_useful)
            .find_map(|(threshold, _)| self.votes.collect_verified(block, threshold, committee))?;
        let certificate = self.votes.verify_certificate(Certificate { header, votes }, committee);
        Some(certificate.expect("the header and the votes are verified"))
    }

    /// Verifies a peer's certificate, unless it says nothing new.
    pub fn verify_new_certificate(
        &mut self,
        certificate: Arc<Certificate>,
    ) -> Result<Option<VerifiedCertificate>, VerifyError> {
        let (_, block) = certificate.get_claim(&self.config.committee)?;
        let committed = self.chain.find_committed_id(block.height);
        let is_new = committed.is_some_and(|committed| committed.digest != block.digest)
            || block.height > self.chain.committed_height()
            || self.chain.is_certificate_newer(certificate.header.view, block.height);
        is_new.then(|| self.verify_certificate(Arc::unwrap_or_clone(certificate))).transpose()
    }

    /// Verifies each vote once, however many certificates contain it.
    pub(super) fn verify_certificate(
        &mut self,
        certificate: Certificate,
    ) -> Result<VerifiedCertificate, VerifyError> {
        match self.is_collecting_votes(certificate.header.compute_id()) {
            true => self.votes.verify_certificate(certificate, &self.config.committee),
            false => certificate.verify_with(&self.config.committee, &mut VerifiedVotes::default()),
        }
    }

    pub fn set_highest_certificate(&mut self, certificate: VerifiedCertificate) {
        assert!(certificate.header.view <= self.view.number, "the certificate's view is entered");
        self.chain.set_highest_certificate(certificate);
    }

    /// Commits the block that `certificate` names, if it is validated and above the committed tip.
    pub fn try_commit(
        &mut self,
        certificate: VerifiedCertificate,
        outbox: &mut Outbox,
    ) -> Option<Commit> {
        let block = certificate.committed_block();
        // Even the empty ledger needs a certificate, so that it can be read.
        let is_progress = block.height > self.chain.committed_height()
            || self.chain.state().certificate().is_none();
        if !is_progress || self.chain.find_extendable(get_ref_key(block)) != Some(block) {
            return None;
        }
        self.preserve_vote_proofs(block.height, outbox);
        let lowest_height = Height(block.height.0.saturating_sub(PIPELINE_WINDOW));
        self.votes.remove_below_height(lowest_height);
        self.locks.remove_below_height(lowest_height);
        Some(self.chain.commit(certificate))
    }

    /// Logs the certificate of the newest commit.
    pub fn log_certificate(&mut self, outbox: &mut Outbox) {
        let certificate = self.chain.state().certificate().expect("a commit has happened");
        self.log.append_record(LogRecord::Certificate(certificate.as_shared().clone()), outbox);
        if self.chain.state().committee().epoch() != self.config.epoch() {
            self.log.mark_epoch_end();
        }
    }
}
