//! J7: splits a part of the log whose replay lacks blocks of a signed loss.
//!
//! The records after the loss are copied to a new part, which continues the loss's `resume`. The copy is written
//! to a staging directory, whose rename decides the split. Only then is the original part ended before the loss.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use nuvale_execution::{
    BlockKey, JoinSnapshot, LogRecord, LostRange, MAX_LOSS_BYTES, SignedLoss, get_next_key,
};
use nuvale_types::EpochChain;
use nuvale_types::encoding::decode;

use super::snapshot_file::{read_join_snapshot, write_join_snapshot};
use crate::error::IoContext;
use crate::file::{self, DirectoryLock};
use crate::file_id::LOG_DIRECTORY;
use crate::layout::LogPart;
use crate::log::{Catalog, Log, SegmentDirectory};
use crate::{
    DiskSpace, LogItem, LogOffset, LogScanner, LogWriter, RawRecord, StorageError, StorageOptions,
};

pub const LOSS_FILE_EXTENSION: &str = "loss";
const INCOMPLETE_EXTENSION: &str = "splitting";
const COMPLETE_EXTENSION: &str = "split";
const TARGET_WRITE_BYTES: usize = 16 << 20;

pub fn list_loss_files(directory: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let paths = entries.map(|entry| entry.path());
    paths.filter(|path| path.extension().is_some_and(|it| it == LOSS_FILE_EXTENSION)).collect()
}

/// Verifies nothing.
pub fn read_loss_file(path: &Path) -> std::io::Result<SignedLoss> {
    let length = fs::metadata(path)?.len();
    if length > MAX_LOSS_BYTES as u64 {
        return Err(std::io::Error::other(format!(
            "it has {length} bytes, above {MAX_LOSS_BYTES}"
        )));
    }
    decode(&fs::read(path)?).map_err(std::io::Error::other)
}

/// A replay that lacks a block.
pub(crate) struct FailedReplay<'replay> {
    pub segments: &'replay SegmentDirectory,
    pub epochs: &'replay EpochChain,
    /// The last committed block.
    pub tip: BlockKey,
    /// No record from here on has been replayed.
    pub failed_offset: LogOffset,
    /// No earlier record has a block after the missing one.
    pub scan_offset: LogOffset,
}

impl FailedReplay<'_> {
    /// Returns false unless the missing block is in a signed loss. Otherwise another part has the records after
    /// that loss on return, and the caller may remove them from this one.
    pub fn copy_records_after_loss(&self, options: &StorageOptions) -> Result<bool, StorageError> {
        let Some((range, snapshot)) = self.find_next_loss(options) else { return Ok(false) };
        let mut headers = self
            .scan_records(self.failed_offset)
            .filter_map(|record| record.map(|it| LogItem::Record(it).decode_header()).transpose());
        let next_block = headers.next().transpose()?.map(|(_, it)| (it.epoch, it.height));
        if next_block.is_some_and(|key| key <= get_next_key(range.get_before_key())) {
            return Ok(false);
        }
        let (data_directory, part) = self.segments.tiers.get_part_location();
        let (epoch, height) = snapshot.state().get_epoch_and_height();
        let new_part = LogPart::Inserted { join_number: part.get_join_number(), epoch, height };
        let next_part = LogPart::list_joined(data_directory)?.into_iter().find(|it| *it > part);
        let next_snapshot = next_part.map(|it| read_join_snapshot(data_directory, it, self.epochs));
        let is_in_later_part = (next_snapshot.transpose()?.flatten())
            .is_some_and(|it| it.state().get_epoch_and_height() <= (epoch, height));
        if !is_in_later_part {
            tracing::warn!(%epoch, %height, "copying the records after a signed loss to a new part of the log");
            self.stage_part(new_part, &snapshot, options)?;
        }
        Ok(true)
    }

    /// The range that ends first after the tip. The signatures are not checked here, because only the later
    /// records may prove their epoch: certificates cover those records, and no node votes from a `resume`.
    fn find_next_loss(&self, options: &StorageOptions) -> Option<(LostRange, JoinSnapshot)> {
        let log_directory = self.segments.tiers.get_path(LOG_DIRECTORY);
        let directories = options.installed_loss_directory.iter().chain([&log_directory]);
        let paths = directories.flat_map(|directory| list_loss_files(directory));
        let losses = Vec::from_iter(paths.filter_map(|path| read_loss_file(&path).ok()));
        let mut candidates = Vec::new();
        for loss in
            losses.iter().filter(|loss| loss.declaration.ranges.len() == loss.snapshots.len())
        {
            let ranges = loss.declaration.ranges.iter().enumerate();
            let ranges = ranges.filter(|(_, it)| self.tip < (it.resume.epoch, it.resume.height));
            candidates.extend(ranges.map(|(index, range)| (range, loss, index)));
        }
        candidates.retain(|(_, loss, _)| loss.declaration.ledger_id == self.epochs.ledger_id());
        candidates.sort_by_key(|(range, ..)| range.resume);
        candidates.into_iter().find_map(|(range, loss, index)| {
            let snapshot = loss.decode_snapshot(index, self.epochs).ok()?;
            let tip = snapshot.state().get_branch_tip(loss.declaration.epoch);
            let mut known_epochs = options.known_epochs.iter().chain([self.epochs]);
            (!known_epochs.any(|epochs| tip.is_dropped(epochs))).then(|| (range.clone(), snapshot))
        })
    }

    /// The intact records from `start` on. It skips damaged objects too.
    fn scan_records(
        &self,
        start: LogOffset,
    ) -> impl Iterator<Item = Result<RawRecord, StorageError>> {
        let mut scanner = LogScanner::new(self.segments.clone(), start);
        std::iter::from_fn(move || {
            loop {
                match scanner.next()? {
                    Ok(LogItem::Record(record)) => return Some(Ok(record)),
                    Ok(_) => {}
                    Err(error) if error.is_archive_damage() => {
                        let next = LogOffset::from_segment(scanner.offset().segment + 1);
                        scanner = LogScanner::new(self.segments.clone(), next);
                    }
                    Err(error) => return Some(Err(error)),
                }
            }
        })
    }

    fn stage_part(
        &self,
        part: LogPart,
        snapshot: &JoinSnapshot,
        options: &StorageOptions,
    ) -> Result<(), StorageError> {
        let path = self.segments.tiers.get_path(LOG_DIRECTORY).join(part.get_snapshot_name());
        let [staging_path, complete_path] =
            [INCOMPLETE_EXTENSION, COMPLETE_EXTENSION].map(|it| path.with_extension(it));
        if file::is_present(&complete_path)? {
            return Ok(());
        }
        file::remove_directory(&staging_path)?;
        file::create_directory(&staging_path)?;
        write_join_snapshot(&staging_path, part, snapshot)?;
        let options = StorageOptions { archive: None, ..options.clone() };
        let ledger_id = self.epochs.ledger_id();
        let (segments, _) = SegmentDirectory::open(&staging_path, part, ledger_id, &options)?;
        let (space, lock) =
            (DiskSpace::new(&staging_path, &options), DirectoryLock::acquire(&staging_path)?);
        let catalog = Catalog::new(Default::default());
        let log = Log::open(segments, LogOffset::START, catalog, space, lock.into(), false)?;
        self.copy_records(Arc::new(log), snapshot.state().get_epoch_and_height(), &options)?;
        fs::rename(&staging_path, &complete_path).context("rename", &staging_path)?;
        file::sync_parent(&complete_path)
    }

    /// Appends the records from the first block after `resume_key` on to `log`, and waits until they are durable.
    fn copy_records(
        &self,
        log: Arc<Log>,
        resume_key: BlockKey,
        options: &StorageOptions,
    ) -> Result<(), StorageError> {
        let (sender, durable_counts) = crossbeam_channel::unbounded();
        let mut writer = LogWriter::start(log.clone(), options, move |it| drop(sender.send(it)))?;
        let (mut record_count, mut durable_count) = (0, 0);
        let mut records = self.scan_records(self.scan_offset).peekable();
        while records.peek().is_some() {
            let (mut pending, mut pending_bytes) = (Vec::new(), 0);
            while pending_bytes < TARGET_WRITE_BYTES
                && let Some(raw_record) = records.next().transpose()?
            {
                let Ok(Some(record)) = raw_record.decode() else { continue };
                let is_copied = match &record {
                    LogRecord::Block(it) => (it.block.header.epoch, it.id.height) > resume_key,
                    _ => record_count > 0,
                };
                if is_copied {
                    (record_count, pending_bytes) =
                        (record_count + 1, pending_bytes + raw_record.body.len());
                    pending.push(record);
                }
            }
            writer.append(pending);
            while durable_count < record_count {
                durable_count = durable_counts.recv().expect("the log's thread reports its end")?;
            }
            // No commit prunes it.
            *log.catalog.lock() = Catalog::new(Default::default());
        }
        Ok(())
    }
}

/// Moves the files of each completely staged part into the log. Returns whether there was any.
pub(super) fn finish_splits(data_directory: &Path) -> Result<bool, StorageError> {
    let log_directory = data_directory.join(LOG_DIRECTORY);
    if !file::is_directory(&log_directory)? {
        return Ok(false);
    }
    let mut has_finished = false;
    for path in file::list_directory(&log_directory)? {
        let has_extension = |extension| path.extension().is_some_and(|it| it == extension);
        let staged_directory = path.join(LOG_DIRECTORY);
        if has_extension(COMPLETE_EXTENSION) && file::is_directory(&staged_directory)? {
            for source in file::list_directory(&staged_directory)? {
                let target = log_directory.join(source.file_name().expect("an entry has a name"));
                fs::rename(&source, target).context("rename", &source)?;
            }
            file::sync_directory(&log_directory)?;
            has_finished = true;
        }
        if has_extension(COMPLETE_EXTENSION) || has_extension(INCOMPLETE_EXTENSION) {
            file::remove_directory(&path)?;
        }
    }
    Ok(has_finished)
}
