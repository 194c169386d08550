//! The tree of blocks around the committed tip.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;

use nuvale_execution::{
    Ancestry, Commit, CommittedState, ExecutedBlock, Execution, FullBlock, KeyTable, SkipRule,
    check_vote_rules, validate_executed_block,
};
use nuvale_types::limits::PIPELINE_WINDOW;
use nuvale_types::{
    Block, BlockId, BlockRef, Digest, Header, Height, SkipList, VerifiedCertificate, VerifyError,
    View, VoteProof,
};

use super::pending::{PendingBlock, PendingBlocks, Requirement};
use crate::time::AnchorTime;
use crate::{BlockKey, HeightWindows, Timestamp};

pub(crate) fn get_key(id: BlockId) -> BlockKey {
    (id.height, id.digest)
}

pub(crate) fn get_ref_key(block: BlockRef) -> BlockKey {
    (block.height, block.digest)
}

/// The header must have passed `Header::validate`, which excludes height 0.
pub(crate) fn get_parent_key(header: &Header) -> BlockKey {
    (Height(header.height.0 - 1), header.parent)
}

#[derive(Clone, Debug)]
pub(crate) struct Chain {
    pub windows: HeightWindows,
    state: CommittedState,
    /// Of the key window of `state`, if it has one.
    key_table: Option<KeyTable>,
    pending: PendingBlocks,
    /// Descendants of the committed tip that passed the checks of S2.
    validated: BTreeMap<BlockKey, Arc<ExecutedBlock>>,
    /// Validated blocks that are committed or can no longer commit.
    recent: BTreeMap<BlockKey, Arc<Block>>,
    /// The committed ones among `recent`.
    committed_ids: BTreeMap<Height, BlockId>,
    anchor_time: AnchorTime,
    /// Of this epoch, by view and then committed height. Its block may be missing.
    highest_certificate: Option<VerifiedCertificate>,
    /// The block that was refused last, and when its first copy arrived.
    refused: Option<(BlockKey, Timestamp)>,
    /// The blocks that have failed S2 through their leader's fault, from the committed tip's view on.
    invalid: BTreeMap<View, BTreeSet<BlockKey>>,
}

impl Chain {
    pub fn new(state: CommittedState, recent_blocks: Vec<Arc<Block>>) -> Self {
        let recent: BTreeMap<_, _> = recent_blocks
            .into_iter()
            .map(|block| (get_key(block.header.compute_id()), block))
            .collect();
        let mut committed_ids = BTreeMap::new();
        let mut key = get_ref_key(state.tip());
        while let Some(block) = recent.get(&key) {
            committed_ids.insert(key.0, block.header.compute_id());
            key = get_parent_key(&block.header);
        }
        let epoch = state.committee().epoch();
        Self {
            highest_certificate: state
                .certificate()
                .filter(|known| known.header.epoch == epoch)
                .cloned(),
            windows: HeightWindows::default(),
            anchor_time: AnchorTime::new(&state),
            key_table: KeyTable::from_state(&state),
            state,
            pending: PendingBlocks::default(),
            validated: BTreeMap::new(),
            recent,
            committed_ids,
            refused: None,
            invalid: BTreeMap::new(),
        }
    }

    pub fn state(&self) -> &CommittedState {
        &self.state
    }

    /// How to execute a new block. Without a key window, this node accepts no such block.
    pub fn get_skip_rule(&self) -> SkipRule<'_> {
        self.key_table.as_ref().map_or(SkipRule::Listed(SkipList::EMPTY), SkipRule::Checked)
    }

    pub fn anchor_time(&self) -> AnchorTime {
        self.anchor_time
    }

    pub fn committed_height(&self) -> Height {
        self.state.tip().height
    }

    pub fn highest_certificate(&self) -> Option<&VerifiedCertificate> {
        self.highest_certificate.as_ref()
    }

    /// Whether a certificate of `view` that commits `committed_height` would be the highest.
    pub fn is_certificate_newer(&self, view: View, committed_height: Height) -> bool {
        self.highest_certificate().is_none_or(|highest| {
            (highest.header.view, highest.committed_block().height) < (view, committed_height)
        })
    }

    pub fn set_highest_certificate(&mut self, certificate: VerifiedCertificate) {
        self.highest_certificate = Some(certificate);
    }

    /// The highest height that is known to be committed.
    pub fn get_certified_height(&self) -> Height {
        let certified = self.highest_certificate().map(|highest| highest.committed_block().height);
        certified.unwrap_or_default().max(self.committed_height())
    }

    /// How many blocks the highest certificate commits above the committed tip.
    pub fn get_lag_height(&self) -> u64 {
        self.get_certified_height().0 - self.committed_height().0
    }

    /// Whether this node is so far behind that only pages of committed blocks help it.
    pub fn is_far_behind(&self) -> bool {
        self.get_lag_height() > PIPELINE_WINDOW
    }

    pub fn has_certificate_in(&self, view: View) -> bool {
        self.highest_certificate().is_some_and(|highest| highest.header.view == view)
    }

    /// Whether this node has committed everything that a certificate of `view` commits.
    pub fn has_committed_in(&self, view: View) -> bool {
        self.has_certificate_in(view) && self.get_lag_height() == 0
    }

    /// Finds a validated block, whether uncommitted, committed or discarded.
    pub fn find_valid_block(&self, key: BlockKey) -> Option<&Arc<Block>> {
        self.validated
            .get(&key)
            .map(|executed| &executed.full_block.block)
            .or_else(|| self.recent.get(&key))
    }

    pub fn find_block(&self, key: BlockKey) -> Option<&Arc<Block>> {
        self.find_valid_block(key)
            .or_else(|| self.pending.get_blocks().get(&key).map(|pending| &pending.block))
    }

    pub fn find_pending(&self, key: BlockKey) -> Option<&PendingBlock> {
        self.pending.get_blocks().get(&key)
    }

    /// A pending child of `parent` in `view`.
    pub fn find_pending_child(&self, parent: BlockKey, view: View) -> Option<&PendingBlock> {
        let height = parent.0.next();
        let keys = (height, Digest::ZERO)..=(height, Digest([u8::MAX; 32]));
        let mut blocks = self.pending.get_blocks().range(keys).map(|(_, pending)| pending);
        blocks.find(|it| (it.id.view, it.block.header.parent) == (view, parent.1))
    }

    /// `key` and its ancestors as far as they are pending, highest first, and the block below them.
    pub fn list_pending_chain(&self, mut key: BlockKey) -> (Vec<&PendingBlock>, BlockKey) {
        let mut blocks = Vec::new();
        while let Some(pending) = self.find_pending(key) {
            blocks.push(pending);
            key = get_parent_key(&pending.block.header);
        }
        (blocks, key)
    }

    pub fn find_committed_id(&self, height: Height) -> Option<BlockId> {
        self.committed_ids.get(&height).copied()
    }

    /// Returns the block if it is the committed tip or a validated descendant.
    pub fn find_extendable(&self, key: BlockKey) -> Option<BlockRef> {
        let tip = self.state.tip();
        let checkpoint = match self.validated.get(&key) {
            Some(executed) => executed.execution.checkpoint,
            None if key == get_ref_key(tip) => tip.checkpoint,
            None => return None,
        };
        Some(BlockRef { height: key.0, digest: key.1, checkpoint })
    }

    /// Whether `key` is known not to be a strict descendant of the committed tip.
    pub fn is_obsolete(&self, key: BlockKey) -> bool {
        key.0 <= self.committed_height() || self.recent.contains_key(&key)
    }

    pub fn has_block_at(&self, view: View, height: Height) -> bool {
        let keys = (height, Digest::ZERO)..(height.next(), Digest::ZERO);
        self.pending.get_blocks().range(keys.clone()).any(|(_, pending)| pending.id.view == view)
            || self.validated.range(keys).any(|(_, executed)| executed.full_block.id.view == view)
    }

    /// Whether another validated or recently committed block has the view and height of `id`.
    pub fn has_competing_block(&self, id: BlockId) -> bool {
        let keys = (id.height, Digest::ZERO)..=(id.height, Digest([u8::MAX; 32]));
        let validated = self.validated.range(keys).map(|(_, executed)| executed.full_block.id);
        validated.chain(self.find_committed_id(id.height)).any(|it| it.view == id.view && it != id)
    }

    /// Whether a pending or validated block of any view has `height`.
    pub fn has_block_of_height(&self, height: Height) -> bool {
        let keys = (height, Digest::ZERO)..(height.next(), Digest::ZERO);
        self.pending.get_blocks().range(keys.clone()).next().is_some()
            || self.validated.range(keys).next().is_some()
    }

    /// Lowest first.
    pub fn iter_validated(&self) -> impl DoubleEndedIterator<Item = &Arc<ExecutedBlock>> {
        self.validated.values()
    }

    /// `key` and its uncommitted validated ancestors, highest first.
    pub fn iter_uncommitted(&self, key: BlockKey) -> impl Iterator<Item = &Arc<ExecutedBlock>> {
        let find_parent = |child: &&Arc<ExecutedBlock>| {
            self.validated.get(&get_parent_key(&child.full_block.block.header))
        };
        std::iter::successors(self.validated.get(&key), find_parent)
    }

    /// `key` and its validated ancestors that are still in memory, highest first.
    pub fn iter_ancestors(&self, key: BlockKey) -> impl Iterator<Item = &Arc<Block>> {
        std::iter::successors(self.find_valid_block(key), |child| {
            self.find_valid_block(get_parent_key(&child.header))
        })
    }

    pub fn iter_pending(&self) -> impl Iterator<Item = &PendingBlock> {
        self.pending.get_blocks().values()
    }

    pub fn is_batch_awaited(&self, digest: &Digest) -> bool {
        self.pending.is_batch_awaited(digest)
    }

    /// The height of an uncommitted block that names the batch, in the view of the highest certificate and
    /// within the pipeline above it. That view soon commits the block, stalls or yields evidence.
    pub fn find_proposal_height(&self, digest: &Digest) -> Option<Height> {
        let certified = &self.highest_certificate()?.header;
        let pending = self.iter_pending().map(|pending| &pending.block);
        (self.iter_validated().map(|it| &it.full_block.block).chain(pending))
            .filter(|block| block.header.view == certified.view)
            .filter(|block| block.header.height.0 <= certified.height.0 + PIPELINE_WINDOW)
            .find(|block| block.batch_digests.contains(digest))
            .map(|block| block.header.height)
    }

    /// V3, V5: exempts `key` and its ancestors from eviction, however far above the committed tip.
    pub fn require_chain(&mut self, key: BlockKey, requirement: Requirement) {
        self.pending.require_chain(key, requirement);
    }

    pub fn find_requirement(&self, key: BlockKey) -> Option<Requirement> {
        self.pending.find_requirement(key)
    }

    /// Whether the highest certificate commits `key`, which is not pending, as the digests of
    /// pending blocks show.
    pub fn is_linked_to_certificate(&self, key: BlockKey) -> bool {
        self.highest_certificate().is_some_and(|highest| {
            self.list_pending_chain(get_ref_key(highest.committed_block())).1 == key
        })
    }

    pub fn insert_pending(&mut self, block: PendingBlock) {
        self.pending.insert_block(block);
        let max_needed_height =
            Height(self.get_top_height().0 + self.windows.max_unprepared_blocks);
        self.pending.evict_blocks(self.windows.max_pending_blocks, max_needed_height);
    }

    /// The height of the highest validated block, or of the committed tip.
    pub fn get_top_height(&self) -> Height {
        self.validated.last_key_value().map_or(self.committed_height(), |(key, _)| key.0)
    }

    pub fn remove_pending(&mut self, key: BlockKey) -> Option<PendingBlock> {
        self.pending.remove_block(key)
    }

    pub fn record_refusal(&mut self, key: BlockKey, received_at: Timestamp) {
        self.refused = Some((key, self.find_refusal_time(key).unwrap_or(received_at)));
    }

    pub fn find_refusal_time(&self, key: BlockKey) -> Option<Timestamp> {
        self.refused.filter(|(refused, _)| *refused == key).map(|(_, time)| time)
    }

    pub fn record_invalid_block(&mut self, id: BlockId) {
        self.invalid.entry(id.view).or_default().insert(get_key(id));
    }

    /// S2: whether `id` is invalid, or is of a view with an invalid block and no leader change needs it.
    pub fn is_discredited(&self, id: BlockId) -> bool {
        self.invalid.get(&id.view).is_some_and(|invalid| {
            invalid.contains(&get_key(id)) || self.find_requirement(get_key(id)).is_none()
        })
    }

    /// Keeps a pending block that was valid when it was logged, as one that can no longer commit.
    pub fn discard_pending(&mut self, key: BlockKey) {
        self.recent.extend(self.pending.remove_block(key).map(|pending| (key, pending.block)));
    }

    /// The first pending block after `after` whose parent can be extended.
    pub fn find_next_connected(&self, after: BlockKey) -> Option<&PendingBlock> {
        let top_height = self.get_top_height();
        let candidates = self
            .pending
            .get_blocks()
            .range((Bound::Excluded(after), Bound::Unbounded))
            .map(|(_, pending)| pending);
        candidates
            .take_while(|pending| pending.id.height <= top_height.next())
            .find(|pending| self.find_extendable(get_parent_key(&pending.block.header)).is_some())
    }

    /// S2, I4: validates a block whose parent is extendable. Execution follows the skip list of a block that
    /// `is_exempt`, if that list differs from I3 or this node lacks the key window.
    pub fn validate_block(
        &self,
        full_block: Arc<FullBlock>,
        execution: Option<Execution>,
        is_exempt: impl Fn() -> bool,
    ) -> Result<Arc<ExecutedBlock>, VerifyError> {
        let parent = get_parent_key(&full_block.block.header);
        let validate = |key_table, execution| {
            self.apply_to_ancestry(parent, key_table, |ancestry| {
                validate_executed_block(ancestry, full_block.clone(), execution)
            })
        };
        let checked = match &self.key_table {
            Some(table) => validate(Some(table), execution),
            None => Err(VerifyError::UnknownKeyWindow),
        };
        match checked {
            Err(VerifyError::WrongSkipList | VerifyError::UnknownKeyWindow) if is_exempt() => {
                validate(None, None)
            }
            result => result,
        }
    }

    /// S2: checks the rules for new votes on the validated block `key`, and on its ancestors above
    /// `checked_height`.
    pub fn check_vote_rules(
        &self,
        key: BlockKey,
        checked_height: Height,
    ) -> Result<(), VerifyError> {
        let is_unchecked =
            |block: &&Arc<ExecutedBlock>| block.full_block.id.height > checked_height;
        self.iter_uncommitted(key).take_while(is_unchecked).try_for_each(|block| {
            let parent = get_parent_key(&block.full_block.block.header);
            self.apply_to_ancestry(parent, None, |ancestry| check_vote_rules(ancestry, block))
        })
    }

    fn apply_to_ancestry<T>(
        &self,
        parent: BlockKey,
        key_table: Option<&KeyTable>,
        apply: impl FnOnce(&Ancestry<'_>) -> T,
    ) -> T {
        apply(&Ancestry {
            key_table,
            state: &self.state,
            uncommitted: self.iter_uncommitted(parent).map(|block| &**block).collect(),
            find_committed: &|height, digest| {
                self.recent.get(&(height, digest)).map(|block| &**block)
            },
            is_certified: false,
        })
    }

    /// R5: adds a committed block that was damaged in the log, if it is recent.
    pub fn restore_committed_block(&mut self, block: Arc<Block>) {
        let id = block.header.compute_id();
        let depth = self.committed_height().0.checked_sub(id.height.0);
        if block.header.epoch == self.state.committee().epoch()
            && depth.is_some_and(|depth| depth <= self.windows.recent_height_count)
        {
            self.committed_ids.insert(id.height, id);
            self.recent.insert(get_key(id), block);
        }
    }

    pub fn insert_validated(&mut self, block: Arc<ExecutedBlock>) {
        self.pending.remove_block(get_key(block.full_block.id));
        self.validated.insert(get_key(block.full_block.id), block);
    }

    /// Commits the extendable block that `certificate` names.
    pub fn commit(&mut self, certificate: VerifiedCertificate) -> Commit {
        let tip = get_ref_key(certificate.committed_block());
        let mut blocks: Vec<_> = self.iter_uncommitted(tip).cloned().collect();
        blocks.reverse();
        let commit = Commit { blocks, certificate };
        self.anchor_time = self.anchor_time.apply_commit(&commit, self);
        self.state.apply_commit(&commit);
        if let Some(table) = &mut self.key_table {
            table.update(&self.state);
        }
        if commit.ends_epoch() {
            self.pending = PendingBlocks::default();
            self.validated.clear();
            self.recent.clear();
            self.committed_ids.clear();
            self.invalid.clear();
            self.highest_certificate = None;
            return commit;
        }

        self.committed_ids.extend(
            commit.blocks.iter().map(|block| (block.full_block.id.height, block.full_block.id)),
        );
        for (key, executed) in std::mem::take(&mut self.validated) {
            let block = &executed.full_block.block;
            if self.find_extendable(get_parent_key(&block.header)).is_some() {
                self.validated.insert(key, executed);
            } else {
                self.recent.insert(key, block.clone());
            }
        }
        let lowest_height = Height(tip.0.0.saturating_sub(self.windows.recent_height_count));
        self.discard_replayed_forks();
        self.pending.remove_up_to(tip.0);
        if let Some(block) = commit.blocks.last() {
            self.discard_earlier_views(block.full_block.id.view);
        }
        remove_below(&mut self.recent, &(lowest_height, Digest::ZERO));
        remove_below(&mut self.committed_ids, &lowest_height);
        commit
    }

    /// No block of a view below that of the committed tip can extend it, and each pending one costs time at every step.
    fn discard_earlier_views(&mut self, view: View) {
        remove_below(&mut self.invalid, &view);
        let earlier = self.iter_pending().filter(|it| it.id.view < view && it.logged.is_none());
        for key in Vec::from_iter(earlier.map(|pending| get_key(pending.id))) {
            self.pending.remove_block(key);
        }
    }

    /// V2: a report may need a replayed block that has lost to a fork before its validation.
    fn discard_replayed_forks(&mut self) {
        let replayed = self.iter_pending().filter(|pending| pending.logged.is_some());
        let keys: Vec<_> = replayed
            .map(|pending| (get_key(pending.id), get_parent_key(&pending.block.header)))
            .collect();
        for (key, parent) in keys {
            if self.is_obsolete(parent) && self.find_extendable(parent).is_none() {
                self.discard_pending(key);
            }
        }
    }

    /// V2: the chain of `vote`, if all of it is in memory.
    pub fn build_vote_proof(&self, vote: BlockId) -> Option<VoteProof> {
        let voted = self.find_valid_block(get_key(vote))?;
        let length = (vote.height.0 - voted.header.prepared.height.0) as usize;
        let blocks: Vec<_> = self.iter_ancestors(get_key(vote)).take(length).collect();
        // The nearest justification is the one that set the voted header's `prepared`.
        let justification = blocks.iter().find_map(|block| block.justification.clone());
        (blocks.len() == length).then(|| VoteProof {
            headers: blocks.iter().rev().map(|block| block.header).collect(),
            proposal_signature: voted.proposal_signature,
            justification,
        })
    }
}

pub(crate) fn remove_below<K: Ord, V>(map: &mut BTreeMap<K, V>, bound: &K) {
    while map.first_key_value().is_some_and(|(key, _)| key < bound) {
        map.pop_first();
    }
}
