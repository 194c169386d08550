//! Decides when a keyed writer lets another one of its member commit. No decision here affects safety.

use std::collections::VecDeque;
use std::time::Duration;

use nuvale_types::envelope::MAX_LOOKUP_KEYS;
use tokio::time::Instant;

/// A writer is starved after this many failed rounds in a row, if an entry has waited for [`STARVATION_DURATION`].
const STARVATION_CONFLICT_COUNT: u32 = 2;
/// Until then, its key may be one that the other writer has in flight.
const STARVATION_DURATION: Duration = Duration::from_millis(100);
/// The same for a writer whose recent entries were mostly repeats. The other writer would wait for it in vain.
const REPEATER_STARVATION_DURATION: Duration = Duration::from_secs(1);
const MAX_REPEAT_BALANCE: usize = 8;
/// The longest wait for another writer's turn.
pub(super) const MAX_YIELD_DURATION: Duration = Duration::from_millis(200);
/// A longer lookup would lose every race for the head. Each round without a conflict may be longer by a factor.
const ROUND_LENGTH_AFTER_CONFLICT: usize = 128;
const ROUND_GROWTH_FACTOR: usize = 4;
const MAX_KNOWN_REQUEST_IDS: usize = 64;

#[derive(Default)]
pub(super) struct Turns {
    /// The failed rounds since the last commit.
    conflict_count: u32,
    /// How many committed rounds in a row have followed an entry of another writer.
    shared_turn_count: u64,
    /// Rises with each repeat, and falls with each committed entry.
    repeat_balance: usize,
    /// Applies after a conflict.
    max_round_length: Option<usize>,
    /// The start of the last round, if it follows such an entry and has not committed yet.
    shared_round_start: Option<Instant>,
    /// Until then, the next round waits for a commit of another writer.
    yield_end: Option<Instant>,
    /// Whether any node has reported a request for a turn in the last lookup.
    is_turn_requested: bool,
    /// Whether the writer has seen another one's new request since it last yielded.
    is_turn_owed: bool,
    /// The requests that this writer has sent or seen, oldest first.
    known_request_ids: VecDeque<u64>,
}

impl Turns {
    /// `is_stream_longer` tells whether the round's lookup has revealed entries of another writer.
    pub fn record_round(&mut self, is_stream_longer: bool, started_at: Instant) {
        self.shared_round_start =
            (is_stream_longer || self.conflict_count > 0).then_some(started_at);
        self.max_round_length =
            self.max_round_length.and_then(|it| it.checked_mul(ROUND_GROWTH_FACTOR));
        if self.shared_round_start.is_none() {
            self.shared_turn_count = 0;
        }
    }

    /// The other writer has had its turn.
    pub fn record_conflict(&mut self) {
        self.conflict_count += 1;
        (self.yield_end, self.is_turn_owed) = (None, false);
        self.max_round_length = Some(ROUND_LENGTH_AFTER_CONFLICT);
    }

    /// Otherwise a writer that only repeats another's keys would count as starved.
    pub fn record_round_of_repeats(&mut self) {
        (self.conflict_count, self.max_round_length) = (0, None);
    }

    pub fn record_repeats(&mut self, repeat_count: usize) {
        self.repeat_balance = MAX_REPEAT_BALANCE.min(self.repeat_balance + repeat_count);
    }

    pub fn get_max_round_length(&self) -> usize {
        self.max_round_length.unwrap_or(usize::MAX).min(MAX_LOOKUP_KEYS)
    }

    pub fn record_commit(&mut self) {
        (self.conflict_count, self.repeat_balance) = (0, self.repeat_balance.saturating_sub(1));
        let Some(started_at) = self.shared_round_start.take() else { return };
        self.shared_turn_count += 1;
        // Otherwise both writers would sign on the new head, and one of them in vain. A writer that has
        // appeared once may have no further entry.
        if self.shared_turn_count > 1 {
            let duration = MAX_YIELD_DURATION.min(2 * started_at.elapsed());
            self.yield_end = self.yield_end.max(Some(Instant::now() + duration));
        }
    }

    /// A faulty node can so delay each round, but by less than it can delay its answer.
    pub fn record_turn_requests(&mut self, request_ids: &[u64]) {
        self.is_turn_requested = !request_ids.is_empty();
        for request_id in request_ids {
            if !self.known_request_ids.contains(request_id) {
                self.remember_request(*request_id);
                self.is_turn_owed = true;
            }
        }
    }

    /// Returns the ID of a new request. `entry_age` is that of the first waiting entry.
    pub fn request_turn_if_starved(&mut self, entry_age: Duration) -> Option<u64> {
        let min_age = if self.repeat_balance > 0 {
            REPEATER_STARVATION_DURATION
        } else {
            STARVATION_DURATION
        };
        let is_starved = self.conflict_count >= STARVATION_CONFLICT_COUNT && entry_age >= min_age;
        is_starved.then(rand::random).inspect(|request_id| self.remember_request(*request_id))
    }

    fn remember_request(&mut self, request_id: u64) {
        if self.known_request_ids.len() == MAX_KNOWN_REQUEST_IDS {
            self.known_request_ids.pop_front();
        }
        self.known_request_ids.push_back(request_id);
    }

    /// Whether to wait [`MAX_YIELD_DURATION`] for a starved writer's commit. Call it with nothing in flight.
    pub fn take_owed_turn(&mut self) -> bool {
        std::mem::take(&mut self.is_turn_owed)
    }

    pub fn take_yield_duration(&mut self) -> Option<Duration> {
        self.yield_end.take()?.checked_duration_since(Instant::now())
    }

    /// While rounds overlap, the stream's head is never free for another writer. A writer that `has_backlog` keeps it
    /// until the next request for a turn, because single rounds would not reduce that.
    pub fn allows_overlap(&self, has_backlog: bool) -> bool {
        let is_shared = self.is_turn_requested
            || self.shared_turn_count + u64::from(self.shared_round_start.is_some()) > 1;
        !self.is_turn_owed && (has_backlog || !is_shared)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_writer_requests_a_turn_later_while_its_entries_are_mostly_repeats() {
        let mut turns = Turns::default();
        turns.record_repeats(1);
        for expected in [[false, false, true], [false, true, true]] {
            (0..STARVATION_CONFLICT_COUNT).for_each(|_| turns.record_conflict());
            let ages = [Duration::ZERO, STARVATION_DURATION, REPEATER_STARVATION_DURATION];
            assert_eq!(ages.map(|age| turns.request_turn_if_starved(age).is_some()), expected);
            turns.record_commit();
        }
    }
}
