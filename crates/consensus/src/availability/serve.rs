//! Answers peers that lack blocks or batches.

use std::sync::Arc;

use nuvale_types::limits::{MAX_BLOCK_BATCHES, MAX_BLOCK_BYTES};
use nuvale_types::{Batch, Digest, Epoch, Height, NodeId};

use super::{Availability, MAX_BLOCKS_PER_REPLY, Pool};
use crate::core::{BlockKey, Chain};
use crate::environment::Environment;
use crate::message::MAX_LISTED_DIGESTS;
use crate::output::Outbox;
use crate::{Envelope, Message, Output, Recipients};

/// Sends the block `key` and its ancestors above the peer's `committed_height`.
pub(crate) fn serve_blocks(
    peer: NodeId,
    key: BlockKey,
    committed_height: Height,
    chain: &Chain,
    outbox: &mut Outbox,
) {
    let ancestors =
        chain.iter_ancestors(key).take_while(|block| block.header.height > committed_height);
    let blocks: Vec<_> = ancestors.take(MAX_BLOCKS_PER_REPLY).cloned().collect();
    if !blocks.is_empty() {
        outbox.send(peer, Message::Blocks(blocks));
    }
    if committed_height < chain.committed_height() {
        send_highest_certificate(peer, chain, outbox);
    }
}

impl Availability {
    /// Returns the requested batches that this node has.
    pub fn serve_batches(
        &mut self,
        peer: NodeId,
        digests: &[Digest],
        chain: &Chain,
        environment: &mut Environment,
    ) -> Vec<Arc<Batch>> {
        let digests = &digests[..digests.len().min(MAX_BLOCK_BATCHES)];
        let (mut held, mut sent_bytes) = (Vec::new(), 0);
        for digest in digests {
            // A validated block keeps its batches after the pool has evicted them.
            let mut proposed = chain.iter_validated().flat_map(|block| &block.full_block.batches);
            let batch = (self.pool.find_batch(digest))
                .or_else(|| proposed.find(|batch| batch.digest() == *digest));
            let Some(batch) = batch.filter(|_| sent_bytes < MAX_BLOCK_BYTES) else { continue };
            if self.served_batches.try_record_batch(peer, batch, environment.now()) {
                sent_bytes += batch.encoded().len();
                environment.outbox.push(Output::SendBatch(Recipients::One(peer), batch.clone()));
            }
            held.push(batch.clone());
        }
        if held.len() < digests.len() {
            send_highest_certificate(peer, chain, &mut environment.outbox);
        }
        held
    }
}

/// Lets a peer that is behind fetch committed blocks from storage.
fn send_highest_certificate(peer: NodeId, chain: &Chain, outbox: &mut Outbox) {
    if let Some(certificate) = chain.highest_certificate() {
        outbox.send(peer, Message::Certificate(certificate.as_shared().clone()));
    }
}

pub(crate) fn answer_batch_query(
    peer: NodeId,
    mut digests: Vec<Digest>,
    pool: &Pool,
    outbox: &mut Outbox,
) {
    digests.truncate(MAX_LISTED_DIGESTS);
    digests.retain(|digest| pool.find_batch(digest).is_some());
    if !digests.is_empty() {
        outbox.send(peer, Message::HaveBatches(digests));
    }
}

/// Sends the certificate of this node's last commit in `epoch`, which may have ended. A recovery block
/// has no other authentication than its proof (C5).
pub(crate) fn serve_certificate(peer: NodeId, epoch: Epoch, chain: &Chain, outbox: &mut Outbox) {
    let Some(proof) = chain.state().epochs().proofs().get(epoch.0 as usize) else {
        return send_highest_certificate(peer, chain, outbox);
    };
    let message = match proof.certificate.header.is_recovery() {
        true => Message::RecoveryProof(proof.clone()),
        false => Message::Certificate(proof.certificate.clone()),
    };
    outbox.push(Output::Send(Recipients::One(peer), Envelope { epoch, message }));
}
