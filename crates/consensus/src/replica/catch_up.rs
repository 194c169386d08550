//! Connects catch-up to the rest of the replica.

use nuvale_types::NodeId;

use super::Replica;
use crate::availability::serve_certificate;
use crate::catch_up::CatchUpInputs;
use crate::core::{ValidatedBlock, get_key, get_parent_key};
use crate::transfer::FetchedCommit;
use crate::{BlockPage, PageContent};

impl Replica {
    pub(super) fn handle_page(&mut self, sender: NodeId, page: BlockPage) {
        // The sender may have voted for the blocks, and lack only the certificate that commits them. One that
        // catches up polls for it.
        if page.page.content == PageContent::Unavailable
            && self.environment.peers.is_current(sender)
        {
            serve_certificate(
                sender,
                self.config.epoch(),
                self.core.chain(),
                &mut self.environment.outbox,
            );
        }
        self.catch_up.handle_page(self.environment.now(), sender, page);
    }

    /// Returns whether a transfer is running, which any fetch would only duplicate.
    pub(super) fn advance_catch_up(&mut self) -> bool {
        let (offered_at, now) =
            (self.availability.find_oldest_offer_time(), self.environment.now());
        let inputs = CatchUpInputs {
            recovered_height: self.find_recovered_height(),
            is_cut_off_from_leader: self.pacemaker.is_cut_off_from_leader(offered_at, now),
            commit_latency: self.pacemaker.get_commit_latency(),
            is_waiting_for_link: self.availability.is_waiting_for_link(now),
            has_long_backlog: self.availability.pool().exceeds_retired_limit(),
            is_suspended: self.is_fetching_suspended,
        };
        let (settings, chain) = (&self.config.settings, self.core.chain());
        let roles = self.roles.get_roles();
        self.catch_up.request_blocks(inputs, roles, settings, chain, &mut self.environment)
    }

    pub(super) fn commit_fetched_blocks(&mut self) {
        while !self.core.is_log_full()
            && let Some(commit) = self.catch_up.poll_commit(self.core.chain())
        {
            self.apply_fetched_commit(commit);
        }
    }

    /// The blocks bypass the pending blocks and the pool, so nothing can evict them.
    fn apply_fetched_commit(&mut self, commit: FetchedCommit) {
        let FetchedCommit { blocks, certificate, is_justification } = commit;
        // C5: only its proof commits a recovery block.
        for full_block in blocks.into_iter().filter(|it| !it.block.header.is_recovery()) {
            let (chain, key) = (self.core.chain(), get_key(full_block.id));
            let parent = chain.find_extendable(get_parent_key(&full_block.block.header));
            if parent.is_none() || chain.find_extendable(key).is_some() {
                continue;
            }
            match chain.validate_block(full_block.clone(), None, || true) {
                Ok(executed) => self.core.append_block(executed, &mut self.environment.outbox),
                Err(error) => {
                    tracing::error!(block = ?full_block.id, %error, "a committed block is invalid");
                    return self.catch_up.reset_transfer(self.environment.now());
                }
            }
            let validated = ValidatedBlock { full_block, is_replayed: false, certificate: None };
            self.apply_validated_block(validated);
        }
        if certificate.header.epoch == self.config.epoch() && !certificate.header.is_recovery() {
            self.accept_certificate(certificate, false);
            // The next certificate replaces it at once, and may be dated after an outage.
            if !is_justification && self.certificate_records.take_unlogged_commit() {
                self.core.log_certificate(&mut self.environment.outbox);
            }
        }
    }
}
