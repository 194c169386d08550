//! Routes between the witness and the other components.

use std::sync::Arc;

use nuvale_enclave::Response;
use nuvale_types::{Block, NodeId, SignedStatement};

use super::Replica;
use crate::evidence::WitnessEvent;
use crate::{Output, Recipients, Timestamp};

impl Replica {
    /// P5: whether `peer` has sent more statements than the store has handled. The driver then holds
    /// that peer's messages back, and asks again after [`Replica::advance`]. A message that it passes
    /// nevertheless is refused whole.
    pub fn is_peer_paused(&self, peer: NodeId) -> bool {
        self.witness.is_peer_paused(peer)
    }

    /// P5, after `Input::Shutdown`: whether the statements that arrived by that time are durable.
    pub fn has_stored_statements(&self, received_by: Timestamp) -> bool {
        self.witness.has_stored_statements(received_by)
    }

    /// The store may lack the statements of the log's last blocks.
    pub(super) fn observe_replayed_blocks(&mut self, recent_blocks: &[Arc<Block>]) {
        let (chain, now) = (self.core.chain(), self.environment.now());
        for block in recent_blocks {
            self.witness.observe_logged_block(now, block, &self.config.committee);
        }
        if let Some(certificate) = chain.highest_certificate() {
            let block_ids = recent_blocks.iter().map(|block| block.header.compute_id());
            let committed = block_ids.filter(|id| chain.find_committed_id(id.height) == Some(*id));
            self.witness.observe_commit(now, certificate, committed);
        }
    }

    /// R2: the last statement tells after a restart whether the counter went back.
    pub(super) fn record_own_statement(&mut self, response: &Response) {
        if let Response::Signed { epoch, statements } = response
            && let Some(&(statement, signature)) = statements.last()
        {
            let signed = SignedStatement { node_id: self.config.node_id, statement, signature };
            self.witness.record_own_statement(*epoch, signed);
        }
    }

    pub(super) fn advance_witness(&mut self) {
        let (chain, now) = (self.core.chain(), self.environment.now());
        self.witness.advance(
            now,
            chain.state().epochs(),
            self.core.view(),
            chain.committed_height(),
            self.config.node_id,
        );
        self.apply_witness_events();
    }

    pub(super) fn apply_witness_events(&mut self) {
        while let Some(event) = self.witness.poll_event() {
            let outbox = &mut self.environment.outbox;
            match event {
                WitnessEvent::Send(Recipients::One(peer), message) => outbox.send(peer, message),
                WitnessEvent::Send(Recipients::All, message) => outbox.broadcast(message),
                WitnessEvent::StoreStatements(request) => {
                    outbox.push(Output::StoreStatements(request))
                }
                WitnessEvent::SpoolVotes(votes) => outbox.push(Output::SpoolVotes(votes)),
                WitnessEvent::StoreEvidence(evidence) => {
                    outbox.push(Output::StoreEvidence(evidence));
                    self.update_excluded_leaders();
                }
            }
        }
    }

    pub(super) fn update_excluded_leaders(&mut self) {
        let epochs = self.core.chain().state().epochs();
        self.pacemaker.set_excluded_leaders(self.witness.list_excluded_leaders(epochs));
    }
}
