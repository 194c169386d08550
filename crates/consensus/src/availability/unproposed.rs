//! Offers the leader each own batch that no proposal names in time. The relay of the leader's group
//! may have lost it, which no other node can notice.

use std::collections::VecDeque;
use std::time::Duration;

use nuvale_types::{Block, Digest, NodeId};

use super::Pool;
use crate::environment::Environment;
use crate::message::MAX_LISTED_DIGESTS;
use crate::timers::Timer;
use crate::{Message, Timestamp};

#[derive(Clone, Debug, Default)]
pub(super) struct UnproposedBatches {
    /// Oldest first, each with the time at which it was sent.
    batches: VecDeque<(Digest, Timestamp)>,
}

impl UnproposedBatches {
    pub fn insert_batch(&mut self, digest: Digest, now: Timestamp) {
        self.batches.push_back((digest, now));
    }

    pub fn remove_proposed(&mut self, block: &Block) {
        self.batches.retain(|(digest, _)| !block.batch_digests.contains(digest));
    }

    /// Offers each batch once, `timeout` after it was sent, unless `pool` has dropped it as useless.
    pub fn offer_overdue(
        &mut self,
        leader_id: NodeId,
        timeout: Duration,
        pool: &Pool,
        environment: &mut Environment,
    ) {
        let mut digests = Vec::new();
        while let Some((digest, _)) = (self.batches).pop_front_if(|(_, sent_at)| {
            environment.timers.is_due(Timer::Offer, *sent_at + timeout)
        }) {
            digests.extend(pool.find_uncommitted(&digest).map(|_| digest));
        }
        if environment.peers.contains(leader_id) {
            for digests in digests.chunks(MAX_LISTED_DIGESTS) {
                environment.outbox.send(leader_id, Message::OfferBatches(digests.to_vec()));
            }
        }
    }
}
