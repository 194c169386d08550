//! Replays one copy of the ledger, and finds its first bad position.

mod gaps;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt::Display;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use nuvale_execution::{CommittedState, ExecutedBlock, FullBlock, LogRecord, Replay};
use nuvale_storage::{
    DamagedBlock, LogOffset, StorageError, StoredBlock, get_dirty_marker_file, read_unlogged_blocks,
};
use nuvale_types::limits::PIPELINE_WINDOW;
use nuvale_types::{Batch, Header, SkipList, VerifiedVotes};

use crate::audit::{ResumeStates, Slot};
use crate::chunk::{Chunk, CommittedBlock, ReplayedPart};
use crate::failover::Failover;
use crate::pipeline::{Pipeline, get_item_bytes};
use crate::source::{Content, Item, Items};
use crate::uncommitted_bytes::{MAX_UNCOMMITTED_BYTES, UncommittedBytes};
use crate::verify::{CheckedItem, extract_intact_prefix, hash_item, verify_signatures};
use crate::{
    AuditError, CopySummary, DirectorySource, Expectations, Finding, FindingKind, NodeDefect,
    Source,
};

/// How many records are kept, without their batches, as material for evidence.
const RECENT_RECORD_COUNT: usize = 16 * PIPELINE_WINDOW as usize;

/// Why a copy yields no further block.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Interruption {
    #[error(transparent)]
    Finding(#[from] Finding),
    #[error(transparent)]
    Error(#[from] AuditError),
}

pub(crate) struct LedgerCopy {
    pub name: String,
    pub fraction: f64,
    pub is_archive: bool,
    pub lacks_attachments: bool,
    /// Absent if the source is an archive or a running node's API.
    data_directory: Option<PathBuf>,
    /// The last block and the positions of each passed gap that has entries.
    pub gaps: Vec<(Slot, Range<u64>)>,
    /// See [`DirectorySource::list_gap_ends`].
    pending_gap_ends: std::vec::IntoIter<(CommittedState, DirectorySource)>,
    /// Since the last gap.
    source: Source,
    losses: ResumeStates,
    pipeline: Pipeline,
    failover: Option<Failover>,
    replay: Replay,
    /// The rest of a chunk that no worker has replayed.
    pending_items: std::vec::IntoIter<CheckedItem>,
    /// The last references to the blocks of the last replayed chunk, which a worker frees.
    retained_blocks: Vec<CommittedBlock>,
    /// Verified blocks that the audit has not taken yet.
    committed_blocks: VecDeque<CommittedBlock>,
    recent_records: VecDeque<(LogRecord, Option<LogOffset>)>,
    uncommitted_bytes: UncommittedBytes,
    /// Whether the replay has failed because the source lacks earlier records.
    lacks_records: bool,
    has_torn_tail: bool,
    lacks_later_segments: bool,
    has_read_source: bool,
    has_ended: bool,
    has_checked_tail: bool,
}

impl LedgerCopy {
    pub fn new(
        source: &Source,
        pipeline: Pipeline,
        state: CommittedState,
        losses: ResumeStates,
    ) -> Result<Self, AuditError> {
        let gap_ends = match source {
            Source::Directory(source) => source.list_gap_ends(state.epochs())?,
            Source::Node(_) => Vec::new(),
        };
        Ok(Self {
            gaps: Vec::new(),
            pending_gap_ends: gap_ends.into_iter(),
            name: source.get_name(),
            failover: source.build_failover(),
            fraction: 0.0,
            is_archive: matches!(source, Source::Directory(source) if source.is_archive),
            data_directory: match source {
                Source::Directory(source) if !source.is_archive => Some(source.path.clone()),
                _ => None,
            },
            source: source.clone(),
            losses,
            pipeline,
            replay: Replay::new(state),
            pending_items: Default::default(),
            retained_blocks: Vec::new(),
            committed_blocks: VecDeque::new(),
            recent_records: VecDeque::new(),
            uncommitted_bytes: Default::default(),
            lacks_records: false,
            has_torn_tail: false,
            lacks_attachments: false,
            lacks_later_segments: false,
            has_read_source: false,
            has_ended: false,
            has_checked_tail: false,
        })
    }

    pub fn state(&self) -> &CommittedState {
        self.replay.state()
    }

    pub fn get_size(&self) -> u64 {
        self.state().tip().checkpoint.size
    }

    /// Verifies the copy up to its next committed block, and returns that block.
    pub fn peek_block(&mut self) -> Result<Option<&Arc<ExecutedBlock>>, Interruption> {
        while self.committed_blocks.is_empty() && !self.has_ended {
            // An interruption is final.
            self.has_ended = true;
            match self.apply_next_item() {
                Ok(has_item) => self.has_ended = !has_item,
                Err(interruption) => {
                    if !self.skip_signed_loss(&interruption)? {
                        self.continue_on_another_node(interruption)?;
                    }
                    self.has_ended = false;
                }
            }
        }
        Ok(self.committed_blocks.front().map(|committed| &committed.block))
    }

    /// Returns false at the end of the copy.
    fn apply_next_item(&mut self) -> Result<bool, Interruption> {
        if let Some(item) = self.pending_items.next() {
            return Ok(self.apply_item(item).map(|()| true)?);
        }
        if self.has_read_source {
            return Ok(self.check_uncertified_blocks().map(|()| false)?);
        }
        match self.pipeline.read_chunk() {
            Ok(Some(Chunk { items, replayed: Some(part) })) => self.apply_part(part, items),
            Ok(Some(Chunk { items, replayed: None })) => self.pending_items = items.into_iter(),
            Ok(None) => match self.pending_gap_ends.next() {
                Some((state, source)) => {
                    self.continue_after_gap(state, Source::Directory(source))?
                }
                // No certificate confirms the snapshot after the last gap.
                None if self.state().certificate().is_none()
                    && self.state().tip().height.0 > 0
                    && self.gaps.is_empty() =>
                {
                    Err(AuditError::from(StorageError::MissingHistory))?
                }
                None => self.queue_unlogged_blocks(),
            },
            Err(AuditError::Storage(error)) if error.is_archive_damage() => {
                let description = format!("{}: {error}", self.name);
                Err(Finding::new(FindingKind::Damaged, self.locate_defect(None), description))?
            }
            Err(error) => Err(error)?,
        }
        Ok(true)
    }

    /// S3: continues a crashed node's log with the blocks that only its enclave has.
    fn queue_unlogged_blocks(&mut self) {
        self.has_read_source = true;
        let path = self.data_directory.as_ref().filter(|_| !self.lacks_later_segments);
        let blocks = path.map_or(Some(Vec::new()), |path| read_unlogged_blocks(path, &self.replay));
        // A data directory does not name its node, so a readable counter may be another node's.
        self.lacks_attachments =
            path.is_some_and(|path| !matches!(get_dirty_marker_file(path).try_exists(), Ok(false)));
        let mut items = Vec::from_iter(blocks.into_iter().flatten().map(|full_block| {
            let batches = full_block.batches.iter().map(|batch| batch.encoded().clone()).collect();
            let content = Content::Block(StoredBlock { block: full_block.block.clone(), batches });
            hash_item(Item { content, offset: None, sender: None, fraction: 1.0 })
        }));
        verify_signatures(&mut items, self.state().epochs());
        self.pending_items = items.into_iter();
    }

    fn apply_part(&mut self, part: ReplayedPart, mut items: Vec<CheckedItem>) {
        assert_eq!(part.start_tip, self.state().tip(), "a part must continue the replay");
        self.replay.merge_part(part.replay);
        self.uncommitted_bytes.byte_count = part.uncommitted_bytes;
        self.committed_blocks.extend(part.committed_blocks.iter().cloned());
        let excess_count = self.recent_records.len().saturating_sub(RECENT_RECORD_COUNT);
        let old_records: Vec<_> = self.recent_records.drain(..excess_count).collect();
        items.iter_mut().for_each(|item| self.remember_item(item));
        let old_blocks = std::mem::replace(&mut self.retained_blocks, part.committed_blocks);
        self.pipeline.drop_on_worker((items, old_records, old_blocks));
    }

    fn continue_on_another_node(&mut self, interruption: Interruption) -> Result<(), Interruption> {
        let Some(failover) = &mut self.failover else { return Err(interruption) };
        let items = failover.handle_interruption(interruption, self.replay.state())?;
        self.restart_replay(items)
    }

    /// `items` follow the committed tip.
    fn restart_replay(&mut self, items: Items) -> Result<(), Interruption> {
        let state = self.replay.state().clone();
        self.pipeline.restart(items, Replay::new(state.clone()))?;
        (self.pending_items, self.has_read_source) = Default::default();
        // A record of the earlier node must not count against the next.
        (self.replay, self.uncommitted_bytes) = (Replay::new(state), Default::default());
        let tip = (self.state().committee().epoch(), self.state().tip().height);
        self.recent_records.retain(|(record, _)| match record {
            LogRecord::Block(block) => (block.block.header.epoch, block.id.height) <= tip,
            _ => true,
        });
        Ok(())
    }

    /// Executes each chain of logged blocks that extends the committed one. A node logs only valid
    /// blocks, and may have acknowledged these.
    fn check_uncertified_blocks(&self) -> Result<(), Finding> {
        let tip = self.state().tip();
        // By digest: the header of each block that descends from the tip, unless it has a child.
        let mut last_headers = BTreeMap::from([(tip.digest, None)]);
        for record in self.iter_recent_records() {
            if let LogRecord::Block(full_block) = record
                && let Some(parent) = last_headers.get_mut(&full_block.block.header.parent)
            {
                *parent = None;
                last_headers.entry(full_block.id.digest).or_insert(Some(full_block.block.header));
            }
        }
        for (parent, header) in last_headers {
            let Some(header) = header else { continue };
            let child = Header { height: header.height.next(), parent, ..header };
            if let Err(error) = self.replay.execute_uncommitted(&child, &[], SkipList::EMPTY) {
                let (name, height) = (&self.name, header.height);
                let description = format!("{name}: the uncertified blocks up to {height}: {error}");
                return Err(Finding::new(
                    FindingKind::Invalid,
                    self.locate_defect(None),
                    description,
                ));
            }
        }
        Ok(())
    }

    /// Whether the copy has ended without a commit after `start`, although it has records of another
    /// chain, or the audit has found an invalid record.
    pub fn may_contradict(&self, start: &CommittedState, has_invalid_record: bool) -> bool {
        let mut digests = BTreeSet::from([start.tip().digest]);
        // At the start of an epoch, this is the last block of the previous one.
        let last_block = start.certificate().map(|certificate| certificate.committed_block());
        digests.extend(last_block.map(|block| block.digest));
        for record in self.iter_recent_records() {
            if let LogRecord::Block(full_block) = record
                && digests.contains(&full_block.block.header.parent)
            {
                digests.insert(full_block.id.digest);
            }
        }
        let is_on_other_chain = |record: &LogRecord| match record {
            LogRecord::Block(full_block) => !digests.contains(&full_block.id.digest),
            // A node that catches up logs a certificate before its block, which extends `prepared`.
            LogRecord::Certificate(certificate) => {
                Some(certificate.header.height) >= last_block.map(|block| block.height)
                    && !digests.contains(&certificate.header.compute_digest())
                    && !digests.contains(&certificate.header.prepared.digest)
            }
            LogRecord::LastVote(_) => false,
        };
        self.has_ended
            && self.state().tip() == start.tip()
            && (has_invalid_record || self.iter_recent_records().any(is_on_other_chain))
    }

    pub fn list_node_defects(&self) -> &[NodeDefect] {
        self.failover.as_ref().map_or(&[], |failover| &failover.defects)
    }

    /// Called at the end of the copy. A node acknowledges entries before it logs their certificate,
    /// so after a crash only a receipt may certify the last blocks.
    pub fn certify_tail(&mut self, expectations: &Expectations) {
        if std::mem::replace(&mut self.has_checked_tail, true) {
            return;
        }
        let tail_sizes = self.get_size() + 1..=self.locate_defect(None);
        for certificate in expectations.iter_certificates() {
            let record = LogRecord::Certificate(certificate.as_shared().clone());
            // A certificate of other blocks is no defect of this copy.
            if tail_sizes.contains(&certificate.checkpoint().size)
                && let Ok(Some(commit)) = self.replay.push_record(record)
            {
                self.committed_blocks.extend(commit.blocks.into_iter().map(CommittedBlock::new));
            }
        }
    }

    pub fn has_pending_block(&self) -> bool {
        !self.committed_blocks.is_empty()
    }

    pub fn take_block(&mut self) -> Option<CommittedBlock> {
        self.committed_blocks.pop_front()
    }

    pub fn iter_recent_records(&self) -> impl Iterator<Item = &LogRecord> {
        self.recent_records.iter().map(|(record, _)| record)
    }

    /// Where the log holds the last committed block.
    pub fn find_committed_offset(&self) -> Option<LogOffset> {
        let digest = self.state().certificate()?.committed_block().digest;
        self.recent_records.iter().find_map(|(record, offset)| match record {
            LogRecord::Block(block) if block.id.digest == digest => *offset,
            _ => None,
        })
    }

    pub fn summarize(&self) -> CopySummary {
        CopySummary {
            name: self.name.clone(),
            entry_count: self.get_size(),
            uncertified_entry_count: self.locate_defect(None) - self.get_size(),
            has_torn_tail: self.has_torn_tail,
            lacks_attachments: self.lacks_attachments,
            lacks_later_segments: self.lacks_later_segments,
            is_archive: self.is_archive,
        }
    }

    fn apply_item(&mut self, mut checked: CheckedItem) -> Result<(), Finding> {
        self.recent_records.drain(..self.recent_records.len().saturating_sub(RECENT_RECORD_COUNT));
        self.remember_item(&mut checked);
        let CheckedItem { item, record, votes, .. } = checked;
        match (record, &item.content) {
            (Some(Ok(record)), _) => self.apply_record(record, votes, &item),
            (Some(Err(error)), content) => {
                let position = match content {
                    Content::Block(stored) => self.locate_defect(Some(stored)),
                    Content::Certificate(_) => self.get_size(),
                    _ => self.locate_defect(None),
                };
                // The record is invalid by itself, so no other node's records matter.
                self.failover.iter_mut().for_each(|failover| failover.keep_sender(item.sender));
                Err(self.report_invalid_item(&item, position, error))
            }
            (None, Content::Damage(damage, block)) => {
                let position = block.as_ref().and_then(|block| self.locate_changed_entry(block));
                let position = position.unwrap_or_else(|| {
                    self.locate_defect(block.as_ref().map(|block| &block.stored))
                });
                Err(Finding::new(
                    FindingKind::Damaged,
                    position,
                    format!("{}: {damage}", self.name),
                ))
            }
            (None, content) => {
                self.has_torn_tail |= matches!(content, Content::TornTail);
                Ok(())
            }
        }
    }

    fn apply_record(
        &mut self,
        record: LogRecord,
        votes: VerifiedVotes,
        item: &Item,
    ) -> Result<(), Finding> {
        let tip = (self.state().committee().epoch(), self.state().tip().height);
        let is_retained = match &record {
            LogRecord::Block(full_block) => {
                self.uncommitted_bytes.record_justification(&full_block.block);
                (full_block.block.header.epoch, full_block.id.height) > tip
            }
            _ => false,
        };
        // A log is finite and may repeat blocks, but a node could send repeats without end.
        let is_counted = is_retained || item.offset.is_none();
        let is_within_limit = !is_counted || self.uncommitted_bytes.add_bytes(get_item_bytes(item));
        match self.replay.push_record_with(record, votes) {
            Ok(Some(commit)) => {
                self.committed_blocks.extend(commit.blocks.into_iter().map(CommittedBlock::new));
                self.uncommitted_bytes.byte_count = 0;
                Ok(())
            }
            Ok(None) if is_within_limit => Ok(()),
            Ok(None) => {
                let cause = format!("{MAX_UNCOMMITTED_BYTES} bytes of records commit nothing");
                Err(self.report_invalid_item(item, self.get_size(), cause))
            }
            Err(error) => {
                self.lacks_records = Replay::is_missing_record(&error);
                Err(self.report_invalid_item(item, self.locate_defect(None), error))
            }
        }
    }

    fn remember_item(
        &mut self,
        CheckedItem { item, record_without_batches, .. }: &mut CheckedItem,
    ) {
        self.fraction = item.fraction;
        self.lacks_later_segments = matches!(item.content, Content::MissingContinuation);
        if let Some((failover, sender)) = self.failover.as_mut().zip(item.sender) {
            failover.record_sender(sender);
        }
        self.recent_records.extend(record_without_batches.take().map(|it| (it, item.offset)));
    }

    /// The position of the first entry that differs from the original block's, if that is known.
    fn locate_changed_entry(
        &self,
        DamagedBlock { stored, original }: &DamagedBlock,
    ) -> Option<u64> {
        let FullBlock { block, batches, .. } = original.as_ref()?;
        let changed_index = batches
            .iter()
            .zip(&stored.batches)
            .position(|(batch, bytes)| batch.encoded() != bytes)?;
        let changed = Batch::decode(stored.batches[changed_index].clone()).ok()?;
        let execution = self
            .replay
            .execute_uncommitted(&block.header, batches, &block.skipped_submissions)
            .ok()?;
        let mut appended =
            execution.appended.iter().filter(|appended| appended.batch_index == changed_index);
        appended.find_map(|appended| {
            let [expected, actual] = [&*batches[changed_index], &changed]
                .map(|batch| batch.submissions().get(appended.submission_index));
            let mut pairs = expected?.leaf_hashes().iter().zip(actual?.leaf_hashes());
            Some(appended.first_position.0 + pairs.position(|pair| pair.0 != pair.1)? as u64)
        })
    }

    /// The position of the first bad submission of `stored`, or else the end of the valid blocks.
    fn locate_defect(&self, stored: Option<&StoredBlock>) -> u64 {
        let execute_prefix = |stored: &StoredBlock| {
            let batches = extract_intact_prefix(stored, self.state().committee());
            let header = &stored.block.header;
            let size = self
                .replay
                .execute_uncommitted(header, &batches, &stored.block.skipped_submissions)
                .ok()?
                .checkpoint
                .size;
            // If all entries are intact, the defect is in what authenticates them.
            (size < header.checkpoint.size).then_some(size)
        };
        stored
            .and_then(execute_prefix)
            .unwrap_or_else(|| self.replay.find_executable_checkpoint().size)
    }

    fn report_invalid_item(&self, item: &Item, position: u64, cause: impl Display) -> Finding {
        let record = match &item.content {
            Content::Block(stored) => {
                let header = &stored.block.header;
                format!("block {} of epoch {}", header.height, header.epoch)
            }
            Content::Certificate(_) => "a certificate".into(),
            _ => "a record".into(),
        };
        let location = item.offset.map(|offset| format!(" at {offset}")).unwrap_or_default();
        let senders = self.failover.as_ref().and_then(Failover::describe_senders);
        let description =
            format!("{}: {record}{location}: {cause}", senders.as_ref().unwrap_or(&self.name));
        Finding::new(FindingKind::Invalid, position, description)
    }
}
