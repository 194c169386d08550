//! Conflicts by idempotency key. It checks the rules I1 to I3, which
//! `journal/conflicts-by-key.md` argues.
//!
//! A writer's `max_faulty + 1` answers are one honest node's, for any committed size because its index may lag, and one
//! lie, for any size. All nodes of an ended epoch lie. The adversary withholds one submission for any time, while others
//! are signed and executed at once. One suffices, because a verdict depends only on the submission and its chain.
//!
//! The model has no streams, which only skip further submissions, and appends each submission at most once. A block has
//! one submission. It assumes that an honest node has checked every block ([`crate::skip_lists`]), and checks no liveness.

use stateright::{Model, Property};

pub const NO_DOUBLE_COMMIT: &str = "a key commits again only after its retention period";
pub const VOTERS_AGREE: &str = "a verdict does not depend on the voter's committed tip";
pub const NO_SKIP_BY_OTHER_MEMBER: &str = "only a later key of the same member causes a skip";
pub const SUBMISSION_COMMITS: &str = "a submission commits after a later key of its member";
pub const SUBMISSION_CONFLICTS: &str = "a submission is skipped for a conflict";
pub const SUBMISSION_EXPIRES: &str = "a submission is skipped for its read size";
pub const QUIET_MEMBER_COMMITS: &str = "a read size below the window commits without a later key";
pub const KEY_IS_REUSED: &str = "a key commits again after its retention period";
pub const EPOCH_NUMBER_REPEATS: &str = "a submission names a dropped epoch with the current number";

/// A weakened rule. All but the last two must commit a key twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyMutation {
    /// I1: the read size is the highest of the answers.
    UseHighestSize,
    /// I1: the answers of one epoch are signed with the digest of a later one.
    RelabelAnswers,
    /// I1: a lookup omits the keys of earlier epochs, such as those from before the activation.
    SearchOnlyCurrentEpoch,
    /// I2: a submission of format version 2 stays valid.
    AcceptMissingReadVersion,
    /// I2: a read version of any epoch is valid.
    AcceptOtherEpoch,
    /// I2: a read version names its epoch by number.
    CompareEpochNumber,
    /// I2: a read size below the epoch's start is valid.
    AcceptSizeBelowEpochStart,
    /// I2: a submission may have one key twice.
    AcceptRepeatedKey,
    /// I3: no submission conflicts.
    IgnoreConflict,
    /// I3: a key conflicts only above the read size.
    IgnoreKeyAtReadSize,
    /// I3: no submission expires.
    IgnoreExpiry,
    /// I3: only committed keys conflict.
    IgnoreUncommittedKeys,
    /// I3: only the current generation is searched.
    IgnorePreviousGeneration,
    /// I3: a generation keeps the first position of a reused key.
    KeepFirstPosition,
    /// I3: a node restarts or joins with an empty window.
    RestartWithoutWindow,
    /// Expiry follows the window of the committed tip instead of the parent's. It is safe, and splits the voters.
    ExpireByCommittedTip,
    /// Every read size below the window expires. It is safe, and lets one member starve another.
    ExpireQuietMembers,
}

#[derive(Clone, Copy, Debug)]
pub struct KeyScope {
    pub max_size: usize,
    /// The number of keys that completes a generation.
    pub generation_length: usize,
    /// Recoveries included.
    pub max_epoch_changes: u8,
    /// Whether the retention period of the committed keys may end, once.
    pub has_retention: bool,
    pub mutation: Option<KeyMutation>,
}

const KEY_COUNT: usize = 4;
const KEYS_PER_MEMBER: u8 = 2;
const MAX_UNCOMMITTED_BLOCKS: usize = 2;
/// The contents of submissions. The keys 0 and 1 are of one member, and 2 and 3 of another.
const KEY_LISTS: [&[u8]; 6] = [&[0], &[1], &[0, 1], &[0, 0], &[2], &[2, 3]];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct ReadVersion {
    genesis_digest: u8,
    epoch_number: usize,
    size: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Submission {
    keys: &'static [u8],
    read_version: Option<ReadVersion>,
    /// [`KeyState::retention_start`] at the lookup. Only the properties read it.
    retention_start: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Verdict {
    Invalid,
    Conflict,
    Expired,
    Appended,
}

/// Two generations of keys, each with its last position. The default is that of an epoch's start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Window {
    /// The first position of `previous`, or 0.
    start: usize,
    previous: [Option<u8>; KEY_COUNT],
    current_start: usize,
    current: [Option<u8>; KEY_COUNT],
    current_length: usize,
    /// For each member, the position after its last key of the epoch.
    member_ends: [usize; KEY_COUNT / KEYS_PER_MEMBER as usize],
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct KeyState {
    /// The key of each committed leaf, or `None` for a configuration record.
    ledger: Vec<Option<u8>>,
    /// After the committed tip.
    window: Window,
    /// The keys of each block above the committed tip, lowest first.
    uncommitted: Vec<&'static [u8]>,
    /// The first position of each epoch of this ledger.
    epoch_starts: Vec<usize>,
    /// The number of epoch changes, dropped ones included, so no two epochs share it.
    genesis_digest: u8,
    /// Lookups do not find the keys below this position.
    retention_start: usize,
    withheld: Option<Submission>,
    has_double_commit: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyAction {
    /// Looks the keys up at the committed tip, and proposes them.
    ProposeFresh(&'static [u8]),
    Sign {
        keys: &'static [u8],
        honest_size: usize,
        faulty_size: usize,
    },
    /// A writer that does not know the current epoch asks the nodes of the previous one.
    SignForEndedEpoch {
        keys: &'static [u8],
        size: usize,
    },
    SignWithoutReadVersion(&'static [u8]),
    RelabelWithheld,
    ProposeWithheld,
    CommitBlock,
    DiscardBlock,
    EndRetention,
    RestartVoters,
    /// Ends the epoch that has this size. Below the committed size, it is a recovery with an unproved tail.
    EndEpoch(usize),
}

fn get_member_index(key: u8) -> usize {
    usize::from(key / KEYS_PER_MEMBER)
}

impl KeyState {
    fn get_read_version(&self, size: usize) -> ReadVersion {
        let epoch_number = self.epoch_starts.len();
        ReadVersion { genesis_digest: self.genesis_digest, epoch_number, size }
    }

    fn get_epoch_start(&self) -> usize {
        *self.epoch_starts.last().expect("a ledger has an epoch")
    }

    fn build_submission(&self, keys: &'static [u8], version: Option<ReadVersion>) -> Submission {
        Submission { keys, read_version: version, retention_start: self.retention_start }
    }

    /// The keys from the position `start` on, those of the uncommitted blocks included.
    fn iter_keys(&self, start: usize) -> impl Iterator<Item = u8> {
        let uncommitted = self.uncommitted.iter().flat_map(|keys| keys.iter().copied().map(Some));
        self.ledger.iter().copied().chain(uncommitted).skip(start).flatten()
    }

    fn has_later_member_key(&self, submission: Submission) -> bool {
        let size = submission.read_version.map_or(0, |it| it.size);
        self.iter_keys(size)
            .any(|key| get_member_index(key) == get_member_index(submission.keys[0]))
    }
}

impl KeyScope {
    fn is_mutated(&self, mutation: KeyMutation) -> bool {
        self.mutation == Some(mutation)
    }

    /// I1: whether an honest node finds none of `keys` below `size`.
    fn are_keys_absent(&self, state: &KeyState, keys: &[u8], size: usize) -> bool {
        let start = match self.is_mutated(KeyMutation::SearchOnlyCurrentEpoch) {
            true => state.get_epoch_start(),
            false => state.retention_start,
        };
        !state.ledger[..size].iter().skip(start).flatten().any(|key| keys.contains(key))
    }

    /// I3: adds a block that starts at `first_position`. Returns the size after it.
    fn extend_window(&self, window: &mut Window, first_position: usize, keys: &[u8]) -> usize {
        for (position, &key) in (first_position..).zip(keys) {
            let last_position = &mut window.current[usize::from(key)];
            if last_position.is_none() || !self.is_mutated(KeyMutation::KeepFirstPosition) {
                *last_position = Some(position as u8);
            }
            window.member_ends[get_member_index(key)] = position + 1;
        }
        let size = first_position + keys.len();
        window.current_length += keys.len();
        if window.current_length >= self.generation_length {
            window.start = std::mem::replace(&mut window.current_start, size);
            window.previous = std::mem::take(&mut window.current);
            window.current_length = 0;
        }
        size
    }

    /// The window after the uncommitted blocks.
    fn compute_parent_window(&self, state: &KeyState) -> Window {
        let (mut window, mut size) = (state.window, state.ledger.len());
        for keys in &state.uncommitted {
            size = self.extend_window(&mut window, size, keys);
        }
        window
    }

    /// I2: the rules that need no state but the epoch.
    fn is_valid(&self, state: &KeyState, keys: &[u8], version: ReadVersion) -> bool {
        use KeyMutation::*;
        let is_current = match self.mutation {
            Some(AcceptOtherEpoch) => true,
            Some(CompareEpochNumber) => version.epoch_number == state.epoch_starts.len(),
            _ => version.genesis_digest == state.genesis_digest,
        };
        is_current
            && (version.size >= state.get_epoch_start()
                || self.is_mutated(AcceptSizeBelowEpochStart))
            && (keys.is_sorted_by(|left, right| left < right) || self.is_mutated(AcceptRepeatedKey))
    }

    /// I2 and I3, as a voter computes them: from the committed generations and the keys of the uncommitted blocks.
    fn compute_verdict(&self, state: &KeyState, submission: Submission) -> Verdict {
        use KeyMutation::*;
        let Submission { keys, read_version, .. } = submission;
        let read_size = match read_version {
            Some(version) if self.is_valid(state, keys, version) => version.size,
            None if self.is_mutated(AcceptMissingReadVersion) => return Verdict::Appended,
            _ => return Verdict::Invalid,
        };
        let (committed, parent) = (state.window, self.compute_parent_window(state));
        let start = if self.is_mutated(ExpireByCommittedTip) { committed } else { parent }.start;
        let has_later_key = parent.member_ends[get_member_index(keys[0])] > read_size;
        if read_size < start
            && (has_later_key || self.is_mutated(ExpireQuietMembers))
            && !self.is_mutated(IgnoreExpiry)
        {
            return Verdict::Expired;
        }
        let min_position = read_size + usize::from(self.is_mutated(IgnoreKeyAtReadSize));
        let is_conflicting = |&key: &u8| {
            let index = usize::from(key);
            let previous =
                committed.previous[index].filter(|_| !self.is_mutated(IgnorePreviousGeneration));
            let mut uncommitted = state.iter_keys(min_position.max(state.ledger.len()));
            committed.current[index].or(previous).is_some_and(|it| usize::from(it) >= min_position)
                || !self.is_mutated(IgnoreUncommittedKeys) && uncommitted.any(|it| it == key)
        };
        match keys.iter().any(is_conflicting) && !self.is_mutated(IgnoreConflict) {
            true => Verdict::Conflict,
            false => Verdict::Appended,
        }
    }

    fn find_withheld_verdict(&self, state: &KeyState) -> Option<(Verdict, Submission)> {
        state.withheld.map(|it| (self.compute_verdict(state, it), it))
    }

    /// A skip changes no state, so it gives `None`.
    fn propose_submission(&self, state: &mut KeyState, submission: Submission) -> Option<()> {
        let size = state.ledger.len() + state.iter_keys(state.ledger.len()).count();
        let has_room = size + submission.keys.len() <= self.max_size
            && state.uncommitted.len() < MAX_UNCOMMITTED_BLOCKS;
        (has_room && self.compute_verdict(state, submission) == Verdict::Appended).then_some(())?;
        state.uncommitted.push(submission.keys);
        // The adversary can commit any block that the voters accept.
        let count_uses =
            |key: u8| state.iter_keys(submission.retention_start).filter(|it| *it == key).count();
        let is_repeat = submission.keys.iter().any(|key| count_uses(*key) > 1);
        state.has_double_commit |= is_repeat;
        Some(())
    }

    fn commit_block(&self, state: &mut KeyState) {
        let keys = state.uncommitted.remove(0);
        self.extend_window(&mut state.window, state.ledger.len(), keys);
        state.ledger.extend(keys.iter().copied().map(Some));
    }
}

impl Model for KeyScope {
    type State = KeyState;
    type Action = KeyAction;

    /// A new ledger, and one that has committed a key before the activation.
    fn init_states(&self) -> Vec<KeyState> {
        let build_state = |ledger: Vec<Option<u8>>| KeyState {
            epoch_starts: vec![ledger.len()],
            ledger,
            window: Window::default(),
            uncommitted: Vec::new(),
            genesis_digest: 0,
            retention_start: 0,
            withheld: None,
            has_double_commit: false,
        };
        vec![build_state(Vec::new()), build_state(vec![Some(0), None])]
    }

    fn actions(&self, state: &KeyState, actions: &mut Vec<KeyAction>) {
        use KeyAction::*;
        actions.extend([ProposeWithheld, CommitBlock, DiscardBlock, EndRetention]);
        actions.extend([RelabelWithheld, RestartVoters]);
        actions.extend((state.epoch_starts[0]..=state.ledger.len()).map(EndEpoch));
        actions.extend(KEY_LISTS.map(ProposeFresh));
        for keys in KEY_LISTS.into_iter().filter(|_| state.withheld.is_none()) {
            actions.push(SignWithoutReadVersion(keys));
            for faulty_size in 0..=self.max_size {
                actions.push(SignForEndedEpoch { keys, size: faulty_size });
                let sizes = 0..=state.ledger.len();
                actions.extend(sizes.map(|honest_size| Sign { keys, honest_size, faulty_size }));
            }
        }
    }

    fn next_state(&self, previous: &KeyState, action: KeyAction) -> Option<KeyState> {
        use KeyAction::*;
        use KeyMutation::*;
        let (mut state, committed_size) = (previous.clone(), previous.ledger.len());
        match action {
            ProposeFresh(keys) if self.are_keys_absent(previous, keys, committed_size) => {
                let version = previous.get_read_version(committed_size);
                self.propose_submission(&mut state, previous.build_submission(keys, Some(version)))?
            }
            Sign { keys, honest_size, faulty_size }
                if self.are_keys_absent(previous, keys, honest_size) =>
            {
                let version = previous.get_read_version(match self.is_mutated(UseHighestSize) {
                    true => honest_size.max(faulty_size),
                    false => honest_size.min(faulty_size),
                });
                state.withheld = Some(previous.build_submission(keys, Some(version)));
            }
            SignForEndedEpoch { keys, size } => {
                let genesis_digest = previous.genesis_digest.checked_sub(1)?;
                let epoch_number = previous.epoch_starts.len() - 1;
                let version = ReadVersion { genesis_digest, epoch_number, size };
                state.withheld = Some(previous.build_submission(keys, Some(version)));
            }
            SignWithoutReadVersion(keys)
                if self.are_keys_absent(previous, keys, committed_size) =>
            {
                state.withheld = Some(previous.build_submission(keys, None))
            }
            RelabelWithheld if self.is_mutated(RelabelAnswers) => {
                let version = state.withheld.as_mut()?.read_version.as_mut()?;
                *version = previous.get_read_version(version.size);
            }
            ProposeWithheld => {
                let submission = state.withheld.take()?;
                self.propose_submission(&mut state, submission)?
            }
            CommitBlock if !previous.uncommitted.is_empty() => self.commit_block(&mut state),
            DiscardBlock => _ = state.uncommitted.pop()?,
            EndRetention if self.has_retention && previous.retention_start == 0 => {
                state.retention_start = committed_size
            }
            RestartVoters if self.is_mutated(RestartWithoutWindow) => {
                state.window = Window::default()
            }
            EndEpoch(size)
                if size < self.max_size && previous.genesis_digest < self.max_epoch_changes =>
            {
                state.ledger.truncate(size);
                state.ledger.push(None);
                state.epoch_starts.retain(|start| *start <= size);
                state.epoch_starts.push(size + 1);
                state.genesis_digest += 1;
                state.retention_start = state.retention_start.min(size);
                (state.window, state.uncommitted) = Default::default();
            }
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        use Verdict::*;
        vec![
            Property::always(NO_DOUBLE_COMMIT, |_, state: &KeyState| !state.has_double_commit),
            Property::always(VOTERS_AGREE, |scope: &Self, state: &KeyState| {
                let mut other = state.clone();
                if !other.uncommitted.is_empty() {
                    scope.commit_block(&mut other);
                }
                scope.find_withheld_verdict(state) == scope.find_withheld_verdict(&other)
            }),
            Property::always(NO_SKIP_BY_OTHER_MEMBER, |scope: &Self, state: &KeyState| {
                scope.find_withheld_verdict(state).is_none_or(|(verdict, submission)| {
                    matches!(verdict, Invalid | Appended) || state.has_later_member_key(submission)
                })
            }),
            Property::sometimes(SUBMISSION_COMMITS, |scope: &Self, state: &KeyState| {
                matches!(scope.find_withheld_verdict(state),
                    Some((Appended, it)) if state.has_later_member_key(it))
            }),
            Property::sometimes(SUBMISSION_CONFLICTS, |scope: &Self, state: &KeyState| {
                matches!(scope.find_withheld_verdict(state), Some((Conflict, _)))
            }),
            Property::sometimes(SUBMISSION_EXPIRES, |scope: &Self, state: &KeyState| {
                matches!(scope.find_withheld_verdict(state), Some((Expired, _)))
            }),
            Property::sometimes(QUIET_MEMBER_COMMITS, |scope: &Self, state: &KeyState| {
                matches!(scope.find_withheld_verdict(state),
                    Some((Appended, Submission { read_version: Some(version), .. }))
                        if version.size < state.window.start)
            }),
            Property::sometimes(KEY_IS_REUSED, |_, state: &KeyState| {
                state.ledger.iter().filter(|key| **key == Some(0)).count() > 1
            }),
            Property::sometimes(EPOCH_NUMBER_REPEATS, |_, state: &KeyState| {
                state.withheld.and_then(|it| it.read_version).is_some_and(|version| {
                    version.epoch_number == state.epoch_starts.len()
                        && version.genesis_digest != state.genesis_digest
                })
            }),
        ]
    }
}
