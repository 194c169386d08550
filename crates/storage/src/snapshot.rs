//! The snapshot, from which a restart replays only the end of the log.

mod key_files;
mod stream_base;

use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_execution::{Commit, CommittedState, KeyWindow, LoggedVotes, StreamTable};
use nuvale_types::{Epoch, EpochChain, Height, ProofOrigin, StreamKey};

use self::key_files::{KeyFiles, StoredWindow};
use self::stream_base::{BaseId, StreamBase};
use crate::envelope::FileKind;
use crate::file_id::FileId;
use crate::index::{IndexFiles, IndexState, IndexedStream, StreamChain, TableId};
use crate::log::{Catalog, LogId, SegmentDirectory};
use crate::{Extent, LogOffset, RawRecord, RecordKind, StorageError, StoredBlock, file};

const SNAPSHOT_FILE_KIND: FileKind = FileKind::new(b"NUVALSN2", 1);
/// The same, followed by the ID of a [`StreamBase`], which has the streams that it omits. Only local.
const PARTIAL_SNAPSHOT_FILE_KIND: FileKind = FileKind::new(b"NUVALSN3", 1);
/// The first kind, followed by an optional ID of a base and by a [`StoredWindow`], whose window it omits. Only local.
const KEYED_SNAPSHOT_FILE_KIND: FileKind = FileKind::new(b"NUVALSN4", 1);
/// Of versions up to 0.2.0. They archived a snapshot before the segments that it describes, so after
/// a restore it may describe a lost log. Only a local one is used.
const EARLIER_SNAPSHOT_FILE_KIND: FileKind = FileKind::new(b"NUVALSNP", 1);
/// Version 2 may have the compact form of the proofs.
const EPOCHS_FILE_KIND: FileKind = FileKind::new(b"NUVALEPO", 2);
const EPOCHS_FILE_NAME: &str = "epochs";
/// The archive has one snapshot for this many segments, which bounds the rebuild of an index page.
pub(crate) const SEGMENTS_PER_SNAPSHOT: u32 = 16;
/// Replay verifies a certificate per block, which takes as long as hashing this many bytes.
const BLOCK_COST_BYTES: usize = 128 << 10;
/// The same for the salt, the Merkle nodes and the index rows of an entry.
const ENTRY_COST_BYTES: usize = 512;

/// The work of replaying `commit`, in the unit of `snapshot_interval_bytes`.
pub(crate) fn estimate_replay_cost(commit: &Commit) -> u64 {
    let costs = commit.blocks.iter().map(|block| {
        let entry_count: usize =
            block.iter_appended().map(|(_, submission)| submission.leaf_hashes().len()).sum();
        BLOCK_COST_BYTES + block.full_block.get_batch_bytes() + ENTRY_COST_BYTES * entry_count
    });
    costs.sum::<usize>() as u64
}

/// `State` is a [`CommittedState`] or its encoding, and `Index` likewise.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Snapshot<State = CommittedState, Index = IndexState> {
    /// At or before the first record that `Replay::new` needs for `state`.
    pub replay_offset: LogOffset,
    /// The end of the log when the snapshot was captured, or at least of the records that it describes.
    /// It was durable before this was written.
    pub log_end: LogOffset,
    pub last_votes: LoggedVotes,
    pub index: Index,
    pub state: State,
}

type EncodedSnapshot = Snapshot<Vec<u8>, IndexState<Vec<(StreamKey, StreamChain)>>>;

/// The other files that the local snapshot refers to. The default has none.
#[derive(Default)]
pub(crate) struct SnapshotParts {
    base: StreamBase,
    key_files: KeyFiles,
}

impl Snapshot {
    /// `index` and `catalog` must have the commits of `state`.
    pub fn new(index: IndexState, catalog: &Catalog, state: CommittedState) -> Self {
        let replay_offset =
            catalog.get_lowest_offset().unwrap_or(index.committed_end).min(index.committed_end);
        let log_end = catalog.log_end.max(index.committed_end);
        Self { replay_offset, log_end, last_votes: catalog.last_votes.clone(), index, state }
    }

    /// Lowers `log_end` if its segment has no record that this snapshot describes. A catch-up appends far
    /// ahead of its commits, and the disk may lack the space for that until this snapshot is written.
    pub fn exclude_uncommitted_segments(&mut self, catalog: &Catalog) {
        let required_end = self.index.committed_end.max(catalog.last_vote_end);
        // Later blocks replace any lost certificate but the one that ends an epoch, which may follow the tip.
        if self.state.tip().height > Height(0) && required_end.segment < self.log_end.segment {
            self.log_end = required_end;
        }
    }

    /// The snapshot from which the whole log is replayed.
    pub fn from_initial_state(state: &CommittedState) -> Self {
        Self {
            replay_offset: LogOffset::START,
            log_end: LogOffset::START,
            last_votes: LoggedVotes::default(),
            index: IndexState::new(state),
            state: state.clone(),
        }
    }

    /// Returns `None` if the snapshot or one of its parts is missing, damaged or of another log.
    pub fn read(
        files: &IndexFiles,
        log_id: LogId,
        known_epochs: &EpochChain,
    ) -> Result<Option<(Self, SnapshotParts)>, StorageError> {
        let path = get_path(files);
        let bytes = read_optional_file(&path)?;
        let decoded = match Snapshot::decode(SNAPSHOT_FILE_KIND, &bytes, &path, log_id)? {
            None => Snapshot::decode(EARLIER_SNAPSHOT_FILE_KIND, &bytes, &path, log_id)?,
            decoded => decoded,
        };
        let partial =
            PARTIAL_SNAPSHOT_FILE_KIND.decode::<(LogId, EncodedSnapshot, BaseId)>(&bytes, &path)?;
        let keyed =
            KEYED_SNAPSHOT_FILE_KIND
                .decode::<(LogId, EncodedSnapshot, Option<BaseId>, StoredWindow)>(&bytes, &path)?;
        let decoded = (decoded.map(|snapshot| (log_id, snapshot, None, None)))
            .or(partial.map(|(id, snapshot, base_id)| (id, snapshot, Some(base_id), None)))
            .or(keyed.map(|(id, snapshot, base_id, window)| (id, snapshot, base_id, Some(window))));
        let Some((_, snapshot, base_id, stored_window)) = decoded.filter(|it| it.0 == log_id)
        else {
            return Ok(None);
        };
        let base = base_id.map(|id| StreamBase::read(files, id)).transpose()?;
        let Some(base) = base.unwrap_or(Some(StreamBase::default())) else { return Ok(None) };
        let path = files.directory.join(EPOCHS_FILE_NAME);
        let (bytes, mut epochs) =
            (read_optional_file(&path)?, known_epochs.truncate_after(Epoch(0)));
        // A snapshot of the earlier kind has its proofs. The file may have more than this one needs.
        if let Some((_, mut content)) = EPOCHS_FILE_KIND.decode_any_version(&bytes, &path)?
            && snapshot.state.starts_with(&0u32.to_le_bytes())
        {
            epochs.decode_proofs(&mut content, ProofOrigin::Stored(known_epochs)).ok();
        }
        let epochs = epochs.truncate_after(snapshot.index.get_epoch());
        let Some(mut snapshot) = snapshot.decode_state(epochs, known_epochs, &base) else {
            return Ok(None);
        };
        if let Some(stored_window) = &stored_window {
            let Some(window) = stored_window.read_window(files)? else { return Ok(None) };
            snapshot.state = snapshot.state.with_key_window(Some(window));
        }
        let key_files = KeyFiles::from_stored_window(stored_window.as_ref());
        Ok(Some((snapshot, SnapshotParts { base, key_files })))
    }

    /// The newest usable snapshot in the archive that `is_early_enough`, a monotonic predicate.
    pub fn find_archived(
        segments: &SegmentDirectory,
        known_epochs: &EpochChain,
        is_early_enough: impl Fn(&Self) -> bool,
    ) -> Result<Option<Self>, StorageError> {
        let Some(archive) = &segments.tiers.archive else { return Ok(None) };
        let read_snapshot = |file| {
            let bytes = match archive.open_file(file).read(0, usize::MAX) {
                Err(error) if error.fault.is_damage() => return Ok(None),
                bytes => bytes?,
            };
            Snapshot::decode(
                SNAPSHOT_FILE_KIND,
                &bytes,
                &segments.tiers.get_path(file),
                segments.log_id,
            )
        };
        let (files, mut newest) = (archive.get_files(), None);
        let mut indexes = 0..files.get_segment_end().div_ceil(SEGMENTS_PER_SNAPSHOT);
        while !indexes.is_empty() {
            let middle = indexes.start.midpoint(indexes.end);
            let mut found = None;
            for index in (middle..indexes.end).filter(|it| files.contains(FileId::Snapshot(*it))) {
                let snapshot = read_snapshot(FileId::Snapshot(index))?;
                found = snapshot
                    .and_then(|it| {
                        it.decode_state(
                            known_epochs.truncate_after(Epoch(0)),
                            known_epochs,
                            &StreamBase::default(),
                        )
                    })
                    .zip(Some(index));
                if found.is_some() {
                    break;
                }
            }
            match found.filter(|(snapshot, _)| is_early_enough(snapshot)) {
                Some((snapshot, index)) => (newest, indexes.start) = (Some(snapshot), index + 1),
                None => indexes.end = middle,
            }
        }
        Ok(newest)
    }

    /// Whether no intact record contradicts this snapshot. The log ID does not show that: a restored
    /// backup keeps it, and gets the later blocks at other offsets.
    pub fn matches_log(&self, segments: &SegmentDirectory) -> Result<bool, StorageError> {
        for end in [self.replay_offset, self.index.committed_end, self.log_end] {
            let last_byte = Extent { offset: LogOffset { byte: end.byte - 1, ..end }, length: 1 };
            if let Some(record) = segments.find_intact_record(last_byte)?
                && (record.extent.get_end() != end
                    || end == self.index.committed_end && !self.is_tip(record))
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether the log has the intact record of the committed tip at this snapshot's offset.
    pub fn is_confirmed_by_log(&self, segments: &SegmentDirectory) -> Result<bool, StorageError> {
        let end = self.index.committed_end;
        match segments.find_intact_record(Extent {
            offset: LogOffset { byte: end.byte - 1, ..end },
            length: 1,
        }) {
            Err(error) if error.is_archive_damage() => Ok(false),
            record => Ok(record?.is_some_and(|it| it.extent.get_end() == end && self.is_tip(it))),
        }
    }

    fn is_tip(&self, record: RawRecord) -> bool {
        let (tip, stored) = (self.state.tip(), StoredBlock::decode(record.body));
        record.kind == RecordKind::Block
            && stored.map(|stored| stored.block.header).is_ok_and(|header| {
                let ends_epoch = tip.height == Height(0) && header.checkpoint == tip.checkpoint;
                ends_epoch || header.compute_digest() == tip.digest
            })
    }

    /// With the epoch proofs and the key window, for the archive.
    pub fn encode(&self, log_id: LogId) -> Vec<u8> {
        let encoded = self.encode_changes(&StreamBase::default(), CommittedState::encode);
        SNAPSHOT_FILE_KIND.encode(&(log_id, encoded))
    }

    /// Has only the streams that differ from `base`.
    fn encode_changes(
        &self,
        base: &StreamBase,
        encode_state: impl FnOnce(&CommittedState) -> Vec<u8>,
    ) -> EncodedSnapshot {
        let changes = Vec::from_iter(self.index.streams.iter_changes(&base.streams));
        let heads = changes.iter().map(|(key, stream)| (*key, stream.head)).collect();
        let chains = changes.iter().map(|(key, stream)| (*key, stream.chain.clone())).collect();
        Snapshot {
            replay_offset: self.replay_offset,
            log_end: self.log_end,
            last_votes: self.last_votes.clone(),
            index: self.index.with_streams(chains),
            state: encode_state(&self.state.clone().with_streams(heads)),
        }
    }

    pub fn get_bounds(&self) -> SnapshotBounds {
        SnapshotBounds {
            replay_segment: self.replay_offset.segment,
            last_segment: self.log_end.segment,
            page_counts: TableId::iter_all().map(|id| self.index.get_page_count(id)).collect(),
        }
    }

    pub fn remove(files: &IndexFiles) -> Result<(), StorageError> {
        file::remove_file(&get_path(files))
    }
}

impl EncodedSnapshot {
    fn decode(
        kind: FileKind,
        bytes: &[u8],
        path: &Path,
        log_id: LogId,
    ) -> Result<Option<Self>, StorageError> {
        let decoded = kind.decode::<(LogId, Self)>(bytes, path)?;
        Ok(decoded.filter(|(actual, _)| *actual == log_id).unzip().1)
    }

    fn decode_state(
        self,
        earlier_epochs: EpochChain,
        known_epochs: &EpochChain,
        base: &StreamBase,
    ) -> Option<Snapshot> {
        let Self { replay_offset, log_end, last_votes, mut index, state } = self;
        let state = CommittedState::decode_with_tip(
            earlier_epochs,
            ProofOrigin::Stored(known_epochs),
            &state,
            None,
        )
        .ok()?;
        let changes = std::mem::take(&mut index.streams).into_iter().map(|(key, chain)| {
            (key, IndexedStream { head: state.streams().get_head(key), chain })
        });
        let mut streams = base.streams.clone();
        match base.id {
            None => streams = changes.collect(),
            Some(_) => changes.for_each(|(key, stream)| _ = streams.insert(key, stream)),
        }
        let heads = StreamTable::from_iter(streams.iter().map(|(key, stream)| (key, stream.head)));
        let (index, state) = (index.with_streams(streams), state.with_streams(heads));
        let is_consistent = state.committee().epoch() == index.get_epoch();
        is_consistent.then_some(Snapshot { replay_offset, log_end, last_votes, index, state })
    }
}

/// Writes the local snapshot. The epoch proofs and the idle streams grow with the ledger's age and rarely change,
/// and the key window is large, so they have files of their own.
pub(crate) struct SnapshotWriter {
    log_id: LogId,
    /// Of the stored snapshot.
    parts: SnapshotParts,
    written_proof_count: usize,
}

impl SnapshotWriter {
    pub fn new(log_id: LogId, parts: SnapshotParts) -> Self {
        Self { log_id, parts, written_proof_count: 0 }
    }

    /// The log and the table files must be durable as far as `snapshot` refers to them.
    pub fn write_snapshot(
        &mut self,
        files: &IndexFiles,
        snapshot: &Snapshot,
    ) -> Result<(), StorageError> {
        let proofs = snapshot.state.epochs().proofs();
        if proofs.len() != self.written_proof_count {
            let path = files.directory.join(EPOCHS_FILE_NAME);
            file::write_atomically(
                &path,
                &EPOCHS_FILE_KIND.encode_bytes(&snapshot.state.epochs().encode_compact_proofs()),
            )?;
            self.written_proof_count = proofs.len();
        }
        let base = self.parts.base.prepare_next(files, &snapshot.index.streams)?;
        let epoch = snapshot.state.committee().epoch();
        let has_keys = |it: &&KeyWindow| it.generations().iter().any(|it| it.count_keys() > 0);
        let window = snapshot.state.key_window().filter(has_keys);
        let write_window = |window| self.parts.key_files.write_window(files, epoch, window);
        let stored_window = window.map(write_window).transpose()?;
        let encoded = snapshot.encode_changes(&base, |state| match window {
            Some(_) => state.clone().with_key_window(None).encode_without_proofs(),
            None => state.encode_without_proofs(),
        });
        let bytes = match (base.id, &stored_window) {
            (id, Some(window)) => {
                KEYED_SNAPSHOT_FILE_KIND.encode(&(self.log_id, encoded, id, window))
            }
            (Some(id), None) => PARTIAL_SNAPSHOT_FILE_KIND.encode(&(self.log_id, encoded, id)),
            (None, None) => SNAPSHOT_FILE_KIND.encode(&(self.log_id, encoded)),
        };
        file::write_atomically(&get_path(files), &bytes)?;
        self.parts.base = base;
        self.parts.key_files.record_snapshot(files, stored_window.as_ref())
    }
}

/// How much of the log and the tables a snapshot covers.
#[derive(Clone, PartialEq)]
pub(crate) struct SnapshotBounds {
    /// A restart reads no earlier segment.
    pub replay_segment: u32,
    /// No row refers to a later segment.
    pub last_segment: u32,
    /// The full pages of each table.
    pub page_counts: Vec<u64>,
}

/// A missing file is returned as empty, which is damaged.
fn read_optional_file(path: &Path) -> Result<Vec<u8>, StorageError> {
    file::find_envelope_file(path).map(Option::unwrap_or_default)
}

fn get_path(files: &IndexFiles) -> PathBuf {
    files.directory.join("snapshot")
}
