//! Appends at most once per idempotency key, from format version 3 on. See `journal/conflicts-by-key.md`.
//!
//! A [`KeyQueue`] looks keys up in [`rounds`], and passes the absent ones to a [`super::Writer`] with the size up to
//! which they are absent. The voters check the later positions. An entry that the writer withdraws is looked up again.
//! A key that is in use gets its outcome from the original entry.

mod order;
mod rounds;
mod tally;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use nuvale_types::envelope::KeyDigest;
use nuvale_types::{Digest, Position, Violation};
use rand::SeedableRng;

use self::order::Order;
use self::rounds::Rounds;
pub use self::tally::{KeyAnswer, KeyTally, KeyVerdict, get_min_read_size};
use super::entry::{EntryError, ProvedEntry, QueuedEntry, WithdrawalCause};
use super::pacing::Pacing;
use crate::{Random, Timestamp};

/// A busy queue starts one round per interval, after a short burst.
const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(1);

/// Which nodes a lookup asks, and which sizes it accepts. None accepts one below [`get_min_read_size`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LookupKind {
    /// The first `max_faulty + 1` voters that answer.
    Minimal,
    /// Further voters too, until each key has a verdict.
    Exhaustive,
    /// The same, once a quorum has confirmed the epoch and a size. No answer may have a lower size.
    Confirmed,
}

/// A request whose key is in use.
#[derive(Clone, Copy, Debug)]
pub struct KeyUse {
    pub request_id: u64,
    pub digest: KeyDigest,
    pub position: Position,
}

/// I7: how long ago the entry of a [`KeyUse`] was committed, by the calendar.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OriginalAge {
    Recent,
    /// The key may have expired on other nodes, and have a later use.
    Old,
}

pub enum KeyAction {
    /// Call [`KeyQueue::handle_answer`] until it returns true, or else [`KeyQueue::handle_lookup_end`].
    LookUp { lookup_id: u64, kind: LookupKind, digests: Vec<KeyDigest> },
    /// For [`super::Writer::handle_entries`]. Answer each with [`KeyQueue::handle_append_outcome`].
    Append(Vec<QueuedEntry<u64>>),
    /// Read each entry, check that it has the key, and answer with [`KeyQueue::handle_original`].
    ReadOriginals(Vec<KeyUse>),
    /// Call [`super::Writer::change_origin`].
    ChangeOrigin,
}

/// The committed entry with a request's key and bytes.
#[derive(Clone, Debug)]
pub struct KeyedCommit<Proof> {
    pub entry: ProvedEntry<Proof>,
    /// Whether another request has committed it.
    pub is_repeat: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyError {
    /// The entry has been sent, or its key is in use. It may be committed, now or later.
    Unknown,
    /// This request has sent nothing. An earlier one may have committed the key.
    NotSent,
    /// The same, after [`KeyQueue::keep_order`], because an earlier request has no receipt.
    EarlierEntryFailed,
    /// The key belongs to an entry with other bytes, and no submission of this request can commit.
    KeyConflict { position: Position },
    /// The key is unused, and the current epoch does not admit the entry.
    Inadmissible { violation: Violation, was_sent: bool },
}

pub type KeyOutcome<Recipient, Proof> = (Recipient, Result<KeyedCommit<Proof>, KeyError>);

struct Request<Recipient> {
    digest: KeyDigest,
    /// With the envelope.
    stored: Bytes,
    deadline: Timestamp,
    recipient: Recipient,
    stage: Stage,
    /// Of its withdrawn submissions, which may still commit.
    leaf_hashes: Vec<Digest>,
    /// The highest read size of those.
    signed_size: u64,
    /// How often a conflict of its submission, or of a predecessor, has withdrawn it.
    conflict_count: u32,
    /// Of a verified entry with the key and other bytes.
    conflicting_position: Option<Position>,
    /// Whether a verified entry has the key and the request's bytes.
    is_key_used: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// It waits for an earlier request with its key.
    Following,
    LookingUp,
    /// If `is_postponed`, the writer has a later deadline for it.
    Appending {
        read_size: u64,
        is_postponed: bool,
    },
    /// `is_confirmed` tells whether a [`LookupKind::Confirmed`] has named the position.
    Reading {
        is_confirmed: bool,
    },
}

impl<Recipient> Request<Recipient> {
    fn get_failure(&self) -> KeyError {
        let is_unsent =
            matches!(self.stage, Stage::Following | Stage::LookingUp) && !self.is_key_used;
        match is_unsent && self.leaf_hashes.is_empty() && self.conflicting_position.is_none() {
            true => KeyError::NotSent,
            false => KeyError::Unknown,
        }
    }

    /// An earlier use does not stop a submission with a later read size. Nodes may disagree on whether it has expired.
    fn decide_conflict(&self, position: Position) -> KeyError {
        match position.0 >= self.signed_size {
            true => KeyError::KeyConflict { position },
            false => KeyError::Unknown,
        }
    }
}

/// After each input and at [`KeyQueue::get_wake_time`], call [`KeyQueue::poll_action`] until it returns `None`, and
/// then [`KeyQueue::drain_outcomes`].
pub struct KeyQueue<Recipient, Proof> {
    /// By ID, which is also the order of their deadlines.
    requests: BTreeMap<u64, Request<Recipient>>,
    request_count: u64,
    last_deadline: Timestamp,
    /// One request per key is active. These are the later ones, of which some may have ended.
    followers: HashMap<KeyDigest, VecDeque<u64>>,
    /// The keys and lengths of the entries that the writer has, also after their requests have ended.
    appending: HashMap<u64, (KeyDigest, usize)>,
    appending_bytes: usize,
    rounds: Rounds,
    order: Option<Order>,
    pacing: Pacing,
    random: Random,
    actions: VecDeque<KeyAction>,
    outcomes: Vec<KeyOutcome<Recipient, Proof>>,
}

impl<Recipient, Proof: Clone> KeyQueue<Recipient, Proof> {
    pub fn new(random_seed: u64, now: Timestamp) -> Self {
        Self {
            requests: BTreeMap::new(),
            request_count: 0,
            last_deadline: Timestamp::ZERO,
            followers: HashMap::default(),
            appending: HashMap::default(),
            appending_bytes: 0,
            rounds: Rounds::default(),
            order: None,
            pacing: Pacing::new(MIN_ROUND_INTERVAL, now),
            random: Random::seed_from_u64(random_seed),
            actions: VecDeque::new(),
            outcomes: Vec::new(),
        }
    }

    /// Whether every request has its outcome.
    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    /// `stored` has an envelope whose key has `digest`. A `deadline` before that of an earlier request is raised to that.
    pub fn push_request(
        &mut self,
        digest: KeyDigest,
        stored: Bytes,
        deadline: Timestamp,
        recipient: Recipient,
        now: Timestamp,
    ) {
        self.request_count += 1;
        self.last_deadline = self.last_deadline.max(deadline);
        let stage = match self.followers.get_mut(&digest) {
            Some(followers) => {
                followers.push_back(self.request_count);
                Stage::Following
            }
            None => {
                self.followers.insert(digest, VecDeque::new());
                if self.rounds.waiting.is_empty() {
                    self.pacing.record_first_entry(!self.requests.is_empty(), now);
                }
                self.rounds.waiting.push_back(self.request_count);
                Stage::LookingUp
            }
        };
        let request = Request {
            digest,
            stored,
            deadline: self.last_deadline,
            recipient,
            stage,
            leaf_hashes: Vec::new(),
            signed_size: 0,
            conflict_count: 0,
            conflicting_position: None,
            is_key_used: false,
        };
        self.requests.insert(self.request_count, request);
    }

    /// Like [`KeyQueue::push_request`], for an entry that a writer of format version 2 has sent with `leaf_hashes`.
    pub fn adopt_request(
        &mut self,
        (digest, stored): (KeyDigest, Bytes),
        leaf_hashes: Vec<Digest>,
        deadline: Timestamp,
        recipient: Recipient,
        now: Timestamp,
    ) {
        self.push_request(digest, stored, deadline, recipient, now);
        self.requests.get_mut(&self.request_count).expect("it was inserted").leaf_hashes =
            leaf_hashes;
    }

    /// A round takes the place of a writer's group, so an entry waits only once.
    pub fn set_group_interval(&mut self, interval: Duration) {
        self.pacing.suggested_interval = interval;
    }

    pub fn handle_append_outcome(
        &mut self,
        request_id: u64,
        outcome: Result<ProvedEntry<Proof>, EntryError>,
    ) {
        let (digest, length) =
            self.appending.remove(&request_id).expect("the writer has the entry");
        self.appending_bytes -= length;
        let Some(request) = self.requests.get_mut(&request_id) else {
            let commit = outcome.ok().map(|entry| KeyedCommit { entry, is_repeat: false });
            return self.release_key(digest, commit.as_ref());
        };
        let stage = std::mem::replace(&mut request.stage, Stage::LookingUp);
        let outcome = match outcome {
            Ok(entry) => Ok(KeyedCommit { entry, is_repeat: false }),
            Err(EntryError::Withdrawn { cause, leaf_hash }) => {
                if let (Some(leaf_hash), Stage::Appending { read_size, .. }) = (leaf_hash, stage) {
                    request.leaf_hashes.push(leaf_hash);
                    request.signed_size = request.signed_size.max(read_size);
                }
                let is_conflict = cause == WithdrawalCause::KeyConflict && leaf_hash.is_some();
                request.conflict_count += u32::from(is_conflict);
                self.rounds.has_refusal |= is_conflict;
                return self.rounds.withdrawn.push(request_id);
            }
            Err(EntryError::Unknown) => Err(KeyError::Unknown),
            Err(_) => Err(request.get_failure()),
        };
        self.end_request(request_id, outcome);
    }

    /// `entry` is verified, and has the key and the position of the request's [`KeyUse`].
    pub fn handle_original(
        &mut self,
        request_id: u64,
        entry: ProvedEntry<Proof>,
        age: OriginalAge,
    ) {
        let Some(request) = self.requests.get_mut(&request_id) else { return };
        let Stage::Reading { is_confirmed } = request.stage else { return };
        let is_equal = entry.payload == request.stored;
        let outcome = if is_equal && age == OriginalAge::Old && !is_confirmed {
            // The nodes that have answered may lack a later use with the same bytes.
            (request.stage, request.is_key_used) = (Stage::LookingUp, true);
            return self.rounds.unconfirmed.push(request_id);
        } else if is_equal {
            Ok(KeyedCommit { is_repeat: !request.leaf_hashes.contains(&entry.leaf_hash), entry })
        } else if is_confirmed {
            Err(request.decide_conflict(entry.position))
        } else {
            // The key may have a later use, with the request's bytes.
            (request.stage, request.conflicting_position) =
                (Stage::LookingUp, Some(entry.position));
            return self.rounds.unconfirmed.push(request_id);
        };
        self.end_request(request_id, outcome);
    }

    /// Whether the request still waits for the entry of its [`KeyUse`].
    pub fn is_reading(&self, request_id: u64) -> bool {
        self.requests.get(&request_id).is_some_and(|it| matches!(it.stage, Stage::Reading { .. }))
    }

    pub fn handle_read_failure(&mut self, request_id: u64) {
        if self.is_reading(request_id) {
            self.end_request(request_id, Err(KeyError::Unknown));
        }
    }

    pub fn poll_action(&mut self, now: Timestamp) -> Option<KeyAction> {
        if self.actions.is_empty() {
            while let Some((request_id, request)) = self.find_next_expiry()
                && request.deadline <= now
            {
                self.end_request(request_id, Err(request.get_failure()));
            }
            self.start_rounds(now);
            self.release_group();
        }
        self.actions.pop_front()
    }

    pub fn drain_outcomes(&mut self) -> std::vec::Drain<'_, KeyOutcome<Recipient, Proof>> {
        self.outcomes.drain(..)
    }

    pub fn get_wake_time(&self) -> Option<Timestamp> {
        if !self.actions.is_empty() || self.has_due_group() {
            return Some(Timestamp::ZERO);
        }
        let deadline = self.find_next_expiry().map(|(_, request)| request.deadline);
        self.get_round_time().into_iter().chain(deadline).min()
    }

    /// The writer ends its own entries, because only it knows whether they were sent.
    fn find_next_expiry(&self) -> Option<(u64, &Request<Recipient>)> {
        let (request_id, request) = self.requests.first_key_value()?;
        let awaits_writer = matches!(request.stage, Stage::Appending { is_postponed: false, .. });
        (!awaits_writer).then_some((*request_id, request))
    }

    fn end_request(&mut self, request_id: u64, outcome: Result<KeyedCommit<Proof>, KeyError>) {
        let Request { digest, recipient, stage, .. } =
            self.requests.remove(&request_id).expect("the request has no outcome");
        if let Some(order) = &mut self.order {
            order.record_end(request_id, outcome.is_err());
        }
        // The writer must not get a key twice, so one that it still has stays active.
        if matches!(stage, Stage::LookingUp | Stage::Reading { .. }) {
            self.release_key(digest, outcome.as_ref().ok());
        }
        self.outcomes.push((recipient, outcome));
    }

    /// Gives the followers the outcomes that `commit` determines, and activates the first of the others.
    fn release_key(&mut self, digest: KeyDigest, commit: Option<&KeyedCommit<Proof>>) {
        let mut followers = self.followers.remove(&digest).expect("the key is active");
        followers.retain(|request_id| {
            let Some(request) = self.requests.get(request_id) else { return false };
            let outcome = match commit {
                Some(KeyedCommit { entry, .. }) if entry.payload == request.stored => {
                    let is_repeat = !request.leaf_hashes.contains(&entry.leaf_hash);
                    Ok(KeyedCommit { entry: entry.clone(), is_repeat })
                }
                Some(KeyedCommit { entry, is_repeat: false }) => {
                    Err(KeyError::KeyConflict { position: entry.position })
                }
                _ => return true,
            };
            self.end_request(*request_id, outcome);
            false
        });
        if let Some(request_id) = followers.pop_front() {
            self.requests.get_mut(&request_id).expect("it has no outcome").stage = Stage::LookingUp;
            self.followers.insert(digest, followers);
            self.rounds.waiting.push_front(request_id);
        }
    }
}
