//! The lookups of a [`KeyQueue`]. Each *round* asks about some keys, while earlier rounds and submissions are in flight.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use nuvale_types::envelope::MAX_LOOKUP_KEYS;
use nuvale_types::{Committee, ReadVersion};
use rand::seq::SliceRandom;

use super::tally::{KeyTally, KeyVerdict};
use super::{KeyAction, KeyError, KeyQueue, KeyUse, LookupKind, Stage};
use crate::Timestamp;
use crate::limits::LOOKUP_RETRY_DELAY;
use crate::writer::entry::QueuedEntry;

/// A lookup of this many keys fits into a frame, and nodes answer it without a change of thread.
const MAX_ROUND_KEYS: usize = 512;
const MAX_ROUND_BYTES: usize = 512 << 10;
const MAX_ORDERED_ROUNDS: usize = 8;
/// No round starts while the writer has this much, because a read version expires while its entry waits.
pub(super) const MAX_APPENDING_KEYS: usize = (1 << 16) - MAX_ORDERED_ROUNDS * MAX_ROUND_KEYS;
const MAX_APPENDING_BYTES: usize = 4 << 20;
/// A conflict skips a whole submission and its successors. So the entries of one retry are divided into this many
/// submissions for each conflict that they have had, and those before the contested key commit.
const SUBMISSIONS_PER_CONFLICT: usize = 4;
const MAX_RETRY_SUBMISSIONS: usize = 16;
/// The writer ends entries in order. If that delays a request's end by more than this, the queue ends it.
const MAX_DEADLINE_DELAY: Duration = Duration::from_millis(50);

/// The ID of a request whose key is absent.
pub(super) type AbsentKey = (u64, Arc<ReadVersion>);

struct Round {
    lookup_id: u64,
    kind: LookupKind,
    /// By key index. `None` once the key has a verdict.
    request_ids: Vec<Option<u64>>,
    /// Whether the origin has refused a submission of these keys, and no verdict has shown a cause yet.
    has_unexplained_refusal: bool,
    /// Held for that cause, or for the earlier rounds.
    absent: Vec<AbsentKey>,
    is_finished: bool,
}

/// Each request that is [`Stage::LookingUp`] is in one of these collections. They may list ended ones too.
#[derive(Default)]
pub(super) struct Rounds {
    pub waiting: VecDeque<u64>,
    pub withdrawn: Vec<u64>,
    /// Whether a refusal for a key has withdrawn some of those.
    pub has_refusal: bool,
    /// They need a [`LookupKind::Confirmed`].
    pub unconfirmed: Vec<u64>,
    /// They have had a lookup without a verdict, and wait for `retry_time`.
    undecided: Vec<(u64, LookupKind)>,
    retry_time: Timestamp,
    /// Those of [`LookupKind::Minimal`], in the order in which the writer gets their entries.
    ordered: VecDeque<Round>,
    unordered: VecDeque<Round>,
    lookup_count: u64,
    /// Of the writer's newest entry.
    last_deadline: Timestamp,
    last_conflict_count: u32,
}

impl Rounds {
    /// Returns the round's index in `ordered` too.
    fn take_round(&mut self, lookup_id: u64) -> Option<(Round, usize)> {
        [&mut self.ordered, &mut self.unordered].into_iter().find_map(|rounds| {
            let index =
                rounds.iter().position(|it| it.lookup_id == lookup_id && !it.is_finished)?;
            Some((rounds.remove(index)?, index))
        })
    }
}

impl<Recipient, Proof: Clone> KeyQueue<Recipient, Proof> {
    fn may_start_round(&self) -> bool {
        !self.rounds.waiting.is_empty()
            && self.rounds.ordered.len() < MAX_ORDERED_ROUNDS
            // The lookups of a list's next group overlap the commit of this one.
            && (self.keeps_order() || self.appending.len() < MAX_APPENDING_KEYS && self.appending_bytes < MAX_APPENDING_BYTES)
    }

    pub(super) fn get_round_time(&self) -> Option<Timestamp> {
        let rounds = &self.rounds;
        if !(rounds.withdrawn.is_empty() && rounds.unconfirmed.is_empty()) {
            return Some(Timestamp::ZERO);
        }
        let retry_time = (!rounds.undecided.is_empty()).then_some(rounds.retry_time);
        let round_time = self.may_start_round().then(|| self.pacing.next_group_time());
        retry_time.into_iter().chain(round_time).min()
    }

    pub(super) fn start_rounds(&mut self, now: Timestamp) {
        let withdrawn = std::mem::take(&mut self.rounds.withdrawn);
        let has_refusal = std::mem::take(&mut self.rounds.has_refusal);
        // They precede all newer keys, whose conflicts would otherwise withdraw them again and again.
        for (index, request_ids) in withdrawn.chunks(MAX_LOOKUP_KEYS).enumerate().rev() {
            let round =
                self.build_round(request_ids, LookupKind::Minimal, has_refusal && index == 0);
            round.into_iter().for_each(|round| self.rounds.ordered.push_front(round));
        }
        let mut unconfirmed = std::mem::take(&mut self.rounds.unconfirmed);
        if now >= self.rounds.retry_time {
            let mut disputed = Vec::new();
            for (request_id, kind) in self.rounds.undecided.drain(..) {
                match kind {
                    LookupKind::Confirmed => unconfirmed.push(request_id),
                    _ => disputed.push(request_id),
                }
            }
            self.start_unordered_rounds(&disputed, LookupKind::Exhaustive, false);
        }
        self.start_unordered_rounds(&unconfirmed, LookupKind::Confirmed, false);
        while self.may_start_round() && now >= self.pacing.next_group_time() {
            let (mut request_ids, mut round_bytes) = (Vec::new(), 0);
            while request_ids.len() < MAX_ROUND_KEYS
                && round_bytes < MAX_ROUND_BYTES
                && let Some(request_id) = self.rounds.waiting.pop_front()
            {
                round_bytes += self.requests.get(&request_id).map_or(0, |it| it.stored.len());
                request_ids.push(request_id);
            }
            // If the round was full, the rest follows at once.
            if self.rounds.waiting.is_empty() {
                self.pacing.record_group(self.rounds.ordered.len(), now);
            }
            let round = self.build_round(&request_ids, LookupKind::Minimal, false);
            self.rounds.ordered.extend(round);
        }
    }

    fn start_unordered_rounds(&mut self, request_ids: &[u64], kind: LookupKind, has_refusal: bool) {
        for request_ids in request_ids.chunks(MAX_LOOKUP_KEYS) {
            let round = self.build_round(request_ids, kind, has_refusal);
            self.rounds.unordered.extend(round);
        }
    }

    /// Starts the lookup, unless all requests have ended.
    fn build_round(
        &mut self,
        request_ids: &[u64],
        kind: LookupKind,
        has_unexplained_refusal: bool,
    ) -> Option<Round> {
        let find_digest = |id: &u64| Some((Some(*id), self.requests.get(id)?.digest));
        let (request_ids, digests): (Vec<_>, Vec<_>) =
            request_ids.iter().filter_map(find_digest).unzip();
        digests.first()?;
        self.rounds.lookup_count += 1;
        let (lookup_id, absent) = (self.rounds.lookup_count, Vec::with_capacity(digests.len()));
        self.actions.push_back(KeyAction::LookUp { lookup_id, kind, digests });
        Some(Round {
            lookup_id,
            kind,
            request_ids,
            has_unexplained_refusal,
            absent,
            is_finished: false,
        })
    }

    /// `tally` has gained an answer. A lookup may start again in a later epoch, with a new tally. Returns whether the
    /// lookup is finished.
    pub fn handle_answer(&mut self, lookup_id: u64, tally: &KeyTally) -> bool {
        if !tally.has_enough_answers() {
            return false;
        }
        let Some((mut round, index)) = self.rounds.take_round(lookup_id) else { return true };
        self.apply_verdicts(&mut round, tally);
        let undecided = Vec::from_iter(round.request_ids.iter().flatten().copied());
        round.is_finished = undecided.is_empty() || round.kind == LookupKind::Minimal;
        // The nodes may have answered just before they committed the conflict, and faulty ones may state old sizes.
        let next_kind = match round.kind {
            _ if !round.is_finished => None,
            LookupKind::Minimal => Some(LookupKind::Exhaustive),
            LookupKind::Exhaustive => Some(LookupKind::Confirmed),
            LookupKind::Confirmed => {
                if std::mem::take(&mut round.has_unexplained_refusal) {
                    self.actions.push_back(KeyAction::ChangeOrigin);
                }
                None
            }
        };
        if let Some(kind) = next_kind {
            let mut request_ids = undecided;
            if round.has_unexplained_refusal {
                request_ids.extend(round.absent.drain(..).map(|(request_id, _)| request_id));
            }
            self.start_unordered_rounds(&request_ids, kind, round.has_unexplained_refusal);
        }
        let is_finished = round.is_finished;
        self.return_round(round, index);
        is_finished
    }

    /// No further answer arrives. If `is_permanent`, a repetition would fail too.
    pub fn handle_lookup_end(&mut self, lookup_id: u64, is_permanent: bool, now: Timestamp) {
        let Some((mut round, index)) = self.rounds.take_round(lookup_id) else { return };
        if self.rounds.undecided.is_empty() {
            self.rounds.retry_time = now + LOOKUP_RETRY_DELAY;
        }
        for request_id in round.request_ids.drain(..).flatten() {
            match self.requests.get(&request_id) {
                Some(request) if is_permanent => {
                    self.end_request(request_id, Err(request.get_failure()))
                }
                Some(_) => self.rounds.undecided.push((request_id, round.kind)),
                None => {}
            }
        }
        (round.is_finished, round.has_unexplained_refusal) = (true, false);
        self.return_round(round, index);
    }

    /// Undoes [`Rounds::take_round`], and gives the writer the absent keys that need not wait.
    fn return_round(&mut self, mut round: Round, index: usize) {
        let mut absent = Vec::new();
        if round.kind == LookupKind::Minimal {
            self.rounds.ordered.insert(index, round);
            while let Some(mut first) = self.rounds.ordered.pop_front_if(|it| it.is_finished) {
                absent.append(&mut first.absent);
            }
        } else {
            if !round.has_unexplained_refusal {
                absent.append(&mut round.absent);
            }
            if !round.is_finished {
                self.rounds.unordered.push_back(round);
            }
        }
        self.append_entries(absent);
    }

    fn apply_verdicts(&mut self, round: &mut Round, tally: &KeyTally) {
        let (committee, is_confirmed) = (tally.committee(), round.kind == LookupKind::Confirmed);
        let (mut uses, mut last_version) = (Vec::new(), None);
        let generation_length = committee.configuration().keyed_streams.generation_length;
        for (key_index, slot) in (0..).zip(&mut round.request_ids) {
            let Some(request_id) = *slot else { continue };
            let request = self.requests.get_mut(&request_id);
            let verdict = tally.find_verdict(key_index);
            round.has_unexplained_refusal &= !matches!(verdict, Some(KeyVerdict::Used { .. }));
            slot.take_if(|_| verdict.is_some() || request.is_none());
            let (Some(request), Some(verdict)) = (request, verdict) else { continue };
            let error = match verdict {
                KeyVerdict::Used { position }
                    if is_confirmed && request.conflicting_position == Some(position) =>
                {
                    request.decide_conflict(position)
                }
                KeyVerdict::Used { position } => {
                    request.stage = Stage::Reading { is_confirmed };
                    uses.push(KeyUse { request_id, digest: request.digest, position });
                    continue;
                }
                KeyVerdict::Absent { read_size } => {
                    let was_sent = !request.leaf_hashes.is_empty();
                    let age = read_size.saturating_sub(request.signed_size);
                    // A faulty node could explain each expiry with a size that expires too.
                    let has_expired = is_confirmed && was_sent && age >= generation_length.into();
                    round.has_unexplained_refusal &= !has_expired;
                    match committee.check_admission(&request.stored) {
                        Ok(()) => {
                            let version = share_version(&mut last_version, committee, read_size);
                            round.absent.push((request_id, version));
                            continue;
                        }
                        Err(violation) if is_confirmed => {
                            KeyError::Inadmissible { violation, was_sent }
                        }
                        // A later epoch may admit the entry, and an earlier one may have committed it.
                        Err(_) => {
                            self.rounds.unconfirmed.push(request_id);
                            continue;
                        }
                    }
                }
            };
            self.end_request(request_id, Err(error));
        }
        if !uses.is_empty() {
            self.actions.push_back(KeyAction::ReadOriginals(uses));
        }
    }

    /// Entries with more conflicts come first. Their competitors have committed by then, and newer keys cannot stop them.
    fn append_entries(&mut self, mut absent: Vec<AbsentKey>) {
        if let Some(order) = &mut self.order {
            absent.retain(|(request_id, _)| self.requests.contains_key(request_id));
            return order.hold_keys(absent);
        }
        let add_count = |key: AbsentKey| Some((self.requests.get(&key.0)?.conflict_count, key));
        let mut absent = Vec::from_iter(absent.into_iter().filter_map(add_count));
        absent.sort_by_key(|(conflict_count, _)| Reverse(*conflict_count));
        let mut entries = Vec::with_capacity(absent.len());
        for keys in absent.chunk_by_mut(|left, right| left.0 == right.0) {
            let (conflict_count, rounds) = (keys[0].0, &mut self.rounds);
            let submission_count = SUBMISSIONS_PER_CONFLICT * conflict_count as usize;
            let length = keys.len().div_ceil(submission_count.clamp(1, MAX_RETRY_SUBMISSIONS));
            if conflict_count > 0 {
                keys.shuffle(&mut self.random);
            }
            let previous_count = std::mem::replace(&mut rounds.last_conflict_count, conflict_count);
            for (index, (_, (request_id, version))) in keys.iter().enumerate() {
                let request = self.requests.get_mut(request_id).expect("the request is active");
                rounds.last_deadline = rounds.last_deadline.max(request.deadline);
                let is_postponed = rounds.last_deadline > request.deadline + MAX_DEADLINE_DELAY;
                request.stage = Stage::Appending { read_size: version.size, is_postponed };
                self.appending.insert(*request_id, (request.digest, request.stored.len()));
                self.appending_bytes += request.stored.len();
                entries.push(QueuedEntry {
                    read_version: Some(version.clone()),
                    starts_submission: index % length == 0 && conflict_count + previous_count > 0,
                    ..QueuedEntry::new(request.stored.clone(), rounds.last_deadline, *request_id)
                });
            }
        }
        if !entries.is_empty() {
            self.actions.push_back(KeyAction::Append(entries));
        }
    }
}

/// The keys of a round usually have one read version. `last` is that of the previous key.
fn share_version(
    last: &mut Option<Arc<ReadVersion>>,
    committee: &Committee,
    size: u64,
) -> Arc<ReadVersion> {
    last.take_if(|version| version.size != size);
    let genesis_digest = committee.genesis_block().digest;
    last.get_or_insert_with(|| Arc::new(ReadVersion { genesis_digest, size })).clone()
}
