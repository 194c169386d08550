//! Lets a node without writers time the leader (V1). See `journal/judging-the-leader.md`.
//!
//! A peer's batch says nothing by itself, because its origin may have withheld it or its predecessors from
//! the leader. So the node offers one to all, with those predecessors, and times it from that offer.

use foldhash::HashMap;
use nuvale_types::{Block, Digest, NodeId};

use super::confirmation::Confirmations;
use super::{Pool, Source};
use crate::core::Chain;
use crate::environment::Environment;
use crate::epoch_config::EpochConfig;
use crate::message::MAX_LISTED_DIGESTS;
use crate::{Message, Timestamp};

/// From the offer, an honest leader may need this many round trips to fetch the batch, to ask who holds
/// it, and to propose it.
const ROUND_TRIP_COUNT: u32 = 3;

#[derive(Clone, Debug)]
struct Sample {
    digest: Digest,
    offered_at: Timestamp,
    confirmations: Confirmations,
    proposed_at: Option<Timestamp>,
}

/// The times of a committed sample.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct SampleTimes {
    /// From when its delay is the leader's.
    pub due_at: Timestamp,
    /// `None` if this node has fetched the block.
    pub proposed_at: Option<Timestamp>,
}

/// Has at most one sample at a time.
#[derive(Clone, Debug, Default)]
pub(super) struct BatchSampler {
    sample: Option<Sample>,
    next_sample_at: Timestamp,
    /// Sources take turns.
    last_source: Option<Source>,
}

/// The oldest batches of `source` that arrived before `until`, as long as each submission continues its stream.
fn list_appendable_batches(
    source: Source,
    until: Timestamp,
    pool: &Pool,
    chain: &Chain,
) -> Vec<Digest> {
    let mut heads = HashMap::default();
    let batches = pool.iter_source(source).take(MAX_LISTED_DIGESTS).take_while(|pooled| {
        let submissions = pooled.batch.submissions();
        pooled.arrived_at <= until
            && !submissions.is_empty()
            && submissions.iter().all(|submission| {
                let head = heads.insert(submission.stream(), submission.get_next_head());
                submission.header().previous
                    == head.unwrap_or_else(|| chain.state().streams().get_head(submission.stream()))
            })
    });
    batches.map(|pooled| pooled.batch.digest()).collect()
}

impl BatchSampler {
    /// An own batch measures the leader without any message.
    pub fn record_own_batch(&mut self, config: &EpochConfig, now: Timestamp) {
        self.next_sample_at = now + config.settings.acknowledgement_interval;
    }

    /// Offers the next sample if it is due.
    pub fn start_sample(
        &mut self,
        pool: &Pool,
        chain: &Chain,
        config: &EpochConfig,
        environment: &mut Environment,
    ) {
        let now = environment.now();
        self.sample.take_if(|sample| pool.find_uncommitted(&sample.digest).is_none());
        if self.sample.is_some() || now < self.next_sample_at {
            return;
        }
        // A newer batch may still be on its way to the others, which would fetch it.
        let until = now.saturating_sub(config.settings.fetch_delay);
        let mut sources = Vec::from_iter(pool.iter_sources());
        sources.sort_by_key(|source| Some(*source) <= self.last_source);
        for source in sources {
            let digests = list_appendable_batches(source, until, pool, chain);
            let Some(&digest) = digests.last() else { continue };
            let is_proposed = chain.is_batch_awaited(&digest)
                || chain
                    .iter_validated()
                    .any(|it| it.full_block.block.batch_digests.contains(&digest));
            let (confirmations, proposed_at) =
                (Confirmations::default(), is_proposed.then_some(now));
            self.sample = Some(Sample { digest, offered_at: now, confirmations, proposed_at });
            self.next_sample_at = now + config.settings.acknowledgement_interval;
            self.last_source = Some(source);
            return environment.outbox.broadcast(Message::OfferBatches(digests));
        }
    }

    pub fn record_holder(
        &mut self,
        voter_id: NodeId,
        digests: &[Digest],
        config: &EpochConfig,
        now: Timestamp,
    ) {
        if let Some(sample) = self.sample.as_mut().filter(|it| digests.contains(&it.digest)) {
            sample.confirmations.record_holder(voter_id, config, now);
        }
    }

    pub fn record_proposal(&mut self, block: &Block, now: Timestamp) {
        if let Some(sample) = self.find_sample_in(block) {
            sample.proposed_at.get_or_insert(now);
        }
    }

    fn find_sample_in(&mut self, block: &Block) -> Option<&mut Sample> {
        self.sample.as_mut().filter(|sample| block.batch_digests.contains(&sample.digest))
    }

    /// Ends the sample if the committed `block` has it. Without a quorum's confirmation it has no result.
    pub fn finish_sample(&mut self, block: &Block) -> Option<SampleTimes> {
        self.find_sample_in(block)?;
        let Sample { offered_at, confirmations, proposed_at, .. } = self.sample.take()?;
        let round_trip = confirmations.confirmed_at? - offered_at;
        Some(SampleTimes { due_at: offered_at + ROUND_TRIP_COUNT * round_trip, proposed_at })
    }
}
