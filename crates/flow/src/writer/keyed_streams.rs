//! Chooses the stream of a keyed writer. No choice affects safety.
//!
//! Each stream that a member has used stays in every node's table of heads. So a writer draws from few streams, and
//! from more only once it has met another writer.

use std::time::Duration;

use nuvale_types::{KeyedStreams, MemberId, StreamHead, StreamId, StreamKey};
use rand::{RngExt, SeedableRng};

use super::machine::KeyedHead;
use super::{Writer, WriterOptions};
use crate::{Random, Router, Timestamp};

const FIRST_STREAM_COUNT: u32 = 16;

pub(super) struct StreamChoice {
    streams: KeyedStreams,
    /// The number of streams from which `stream_id` was drawn.
    stream_count: u32,
    stream_id: StreamId,
    /// The stream that the writer has left. Only until [`Writer::handle_head`].
    taken_stream_id: Option<StreamId>,
}

/// What a keyed writer needs before it can sign.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HeadRequest {
    /// The writer's stream from now on.
    pub stream_id: StreamId,
    /// A stream and a sequence number that the origin claims to be used.
    pub conflict: Option<(StreamId, u64)>,
}

impl<Recipient, Proof: Clone> Writer<Recipient, Proof> {
    /// For the entries of a [`super::KeyQueue`], which also decides when they are signed.
    pub fn for_keyed_streams(
        router: Router,
        member_id: MemberId,
        streams: KeyedStreams,
        random_seed: u64,
        now: Timestamp,
    ) -> Self {
        let mut random = Random::seed_from_u64(random_seed);
        let stream_id = streams.get_stream_id(random.random_range(0..FIRST_STREAM_COUNT));
        let options = WriterOptions {
            has_fixed_sequences: false,
            min_group_interval: Duration::ZERO,
            duplicate_fraction: 0.0,
            random_seed: random.random(),
        };
        let stream = StreamKey { member_id, stream_id };
        let mut writer = Self::new(router, stream, StreamHead::EMPTY, options, now);
        writer.machine.keyed_head = Some(KeyedHead::Unknown);
        let (stream_count, taken_stream_id) = (FIRST_STREAM_COUNT, None);
        writer.stream_choice =
            Some(StreamChoice { streams, stream_count, stream_id, taken_stream_id });
        writer
    }

    pub(super) fn leave_taken_stream(&mut self) {
        let Some(choice) = &mut self.stream_choice else { return };
        if self.machine.keyed_head == Some(KeyedHead::Taken) {
            choice.stream_count = KeyedStreams::COUNT.min(2 * choice.stream_count);
            let index = self.random.random_range(0..choice.stream_count);
            choice.taken_stream_id = Some(choice.stream_id);
            choice.stream_id = choice.streams.get_stream_id(index);
            self.machine.keyed_head = Some(KeyedHead::Unknown);
        }
    }

    /// Call it after [`Writer::advance`]. The result stays until [`Writer::handle_head`].
    pub fn find_head_request(&self) -> Option<HeadRequest> {
        let choice = self.stream_choice.as_ref()?;
        let conflict = choice.taken_stream_id.map(|id| (id, self.machine.get_next_sequence()));
        (self.machine.keyed_head == Some(KeyedHead::Unknown))
            .then_some(HeadRequest { stream_id: choice.stream_id, conflict })
    }

    /// `head` is committed, and may be outdated. `is_conflict_false` tells whether other nodes deny the request's `conflict`.
    pub fn handle_head(&mut self, head: StreamHead, is_conflict_false: bool, now: Timestamp) {
        self.stream_choice.as_mut().expect("the writer is keyed").taken_stream_id = None;
        self.machine.set_head(head);
        if is_conflict_false {
            self.change_origin(now);
        }
    }

    /// For [`super::KeyQueue::set_group_interval`].
    pub fn get_group_interval(&self) -> Duration {
        self.machine.pacing.suggested_interval
    }
}
