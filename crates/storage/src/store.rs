//! One part of the log with its indexes.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use nuvale_execution::{CommittedState, Recovered};

use crate::archive::{ArchiveWriter, Manifest};
use crate::file::DirectoryLock;
use crate::layout::LogPart;
use crate::ledger::History;
use crate::log::{Log, SegmentDirectory};
use crate::recovery::{self, Recovery};
use crate::space::ignore_full_disk;
use crate::{DiskSpace, Ledger, LedgerWriter, LogWriter, StorageError, StorageOptions};

/// The fields are those of [`crate::Storage`].
pub(crate) struct Store {
    pub recovered: Recovered,
    pub has_lost_records: bool,
    pub log: LogWriter,
    pub ledger_writer: LedgerWriter,
    pub ledger: Arc<Ledger>,
}

/// Decides which background threads a store has, so that their number does not grow with the joins.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum StoreRole {
    /// Gets the node's appends, and has the time index of all parts.
    Current,
    /// Scrubs and repairs the whole history.
    LastHistory,
    EarlierHistory,
}

/// A store whose threads have not started.
pub(crate) struct ReplayedStore {
    pub recovery: Recovery,
    segments: SegmentDirectory,
    archive_writer: Option<ArchiveWriter>,
    space: DiskSpace,
    options: StorageOptions,
}

impl ReplayedStore {
    /// The blocks of `part` continue `initial_state`. With `limits_retries`, an outage of the archive
    /// fails the replay after one timeout.
    pub fn replay_log(
        data_directory: &Path,
        part: LogPart,
        initial_state: &CommittedState,
        options: StorageOptions,
        limits_retries: bool,
    ) -> Result<Self, StorageError> {
        let ledger_id = initial_state.epochs().ledger_id();
        let (segments, mut archive_writer) =
            SegmentDirectory::open(data_directory, part, ledger_id, &options)?;
        let limits_retries = limits_retries || options.defers_after_one_retry;
        if let Some(archive) = segments.tiers.archive.as_ref().filter(|_| limits_retries) {
            match options.defers_after_one_retry {
                true => archive.limit_retries_to_one(),
                false => archive.limit_retries_to_timeout(),
            }
        }
        // Without archiving, a start may still have to end the log before a damaged object.
        let mut manifest_writer = match (&archive_writer, &segments.tiers.archive) {
            (None, Some(archive)) => Manifest::read(data_directory, part)?
                .map(|it| ArchiveWriter::from_archive(data_directory, it, archive.clone())),
            _ => None,
        };
        let writer = archive_writer.as_mut().or(manifest_writer.as_mut());
        let recovery = recovery::recover(&segments, writer, initial_state, &options)?;
        if let Some(writer) = &mut archive_writer {
            writer.manifest().check_block_rows(&recovery.index.first_block_rows)?;
            writer.load_damage_list(false)?;
            writer.load_saved_status()?;
        } else if let Some(writer) = manifest_writer {
            writer.load_damage_list(options.refuses_lost_records)?;
        }
        let space = DiskSpace::new(data_directory, &options);
        let indexes = &recovery.corrected_indexes;
        ignore_full_disk(recovery::save_corrected_segments(&segments, indexes, &space))?;
        Ok(Self { recovery, segments, archive_writer, space, options })
    }

    pub fn start_threads(
        self,
        lock: Arc<DirectoryLock>,
        history: Option<History>,
        role: StoreRole,
        on_durable: impl FnMut(Result<u64, StorageError>) + Send + 'static,
    ) -> Result<Store, StorageError> {
        let Self { mut recovery, segments, archive_writer, space, options } = self;
        if let Some(History { snapshot, .. }) = &history {
            snapshot.add_recent_blocks(&mut recovery.recovered);
        }
        let is_read_only = options.refuses_lost_records || recovery.gap.is_some();
        // R5: the repair below overwrites this damage, in which the replay has found no committed block.
        let damage = recovery.damage.iter().filter(|_| !is_read_only);
        for index in BTreeSet::from_iter(damage.map(|it| it.start.segment)) {
            ignore_full_disk(segments.keep_unreadable_file(index))?;
        }
        segments.raise_reader_version(recovery.recovered.state.committee().format_version());
        let log = Arc::new(Log::open(
            segments,
            recovery.log_end,
            recovery.catalog,
            space,
            lock,
            is_read_only,
        )?);
        let ledger = Arc::new(Ledger::new(
            log.clone(),
            history,
            recovery.index,
            recovery.index_files,
            recovery.snapshot_bounds,
            recovery.gap,
            options.max_queued_repairs,
        ));
        ledger.resume_pending_repairs()?;
        for damage in &recovery.damage {
            match ledger.contain_damage(damage) {
                // The repairer finds the damage again once the index is readable, or the disk has space.
                Err(StorageError::DamagedIndex { .. } | StorageError::Archive(_)) => {}
                result => ignore_full_disk(result)?,
            }
        }
        let state = recovery.recovered.state.clone();
        Ok(Store {
            recovered: recovery.recovered,
            has_lost_records: recovery.has_lost_records,
            log: LogWriter::start(log, &options, on_durable)?,
            ledger_writer: LedgerWriter::start(
                ledger.clone(),
                state,
                (recovery.snapshot_writer, recovery.replay_cost),
                archive_writer,
                role,
                &options,
            )?,
            ledger,
        })
    }
}
