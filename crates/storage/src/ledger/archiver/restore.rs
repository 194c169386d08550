//! Restores a damaged object: its file becomes local again, is repaired like any damaged local
//! file, and is uploaded again.
//!
//! A local file hides its object. So whenever a local file is damaged and its object is intact, as
//! when the object returns during a restoration, the local file is removed.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use bytes::Bytes;
use nuvale_types::{Epoch, Height};

use super::verify::read_with_retries;
use super::{Archiver, Evictor, MAX_FILES_PER_ROUND};
use crate::archive::{CHUNK_BYTES, SequentialReader};
use crate::error::IoContext;
use crate::file_id::FileId;
use crate::index::{BlockRow, TableId};
use crate::ledger::PendingRepair;
use crate::ledger::pacer::Interruption;
use crate::temporary_path::TemporaryPath;
use crate::{ArchiveFault, LogOffset, StorageError, file};

/// Of segments, and of table files. Bounds the disk space of the files that are being restored.
const MAX_CONCURRENT_RESTORES: usize = 4;
/// A download ends after `MAX_SKIPPED_PARTS` parts of this length without an intact chunk.
const PART_BYTES: usize = 16 * CHUNK_BYTES;
const MAX_SKIPPED_PARTS: usize = 8;
/// After this, a round checks no further listed object. One that hangs delays uploads once, by three timeouts.
const MAX_CHECK_DURATION: Duration = Duration::from_secs(10);

/// Archived files whose local copies are empty or damaged, with their damaged blocks.
type IncompleteFiles = BTreeMap<FileId, Vec<(Epoch, Height)>>;

impl Archiver {
    /// Advances the restoration of some files. Returns whether one is complete. `archived` has the
    /// local files that are in the archive, with their lengths.
    pub(super) fn restore_files(
        &mut self,
        evictor: &mut Evictor,
        archived: &[(FileId, u64)],
    ) -> Result<bool, Interruption> {
        let mut incomplete = self.list_incomplete_files(archived);
        let mut files: Vec<_> = self.archive.damaged_files.lock().keys().copied().collect();
        self.slow_objects.advance_probe(&self.archive);
        files.retain(|it| !incomplete.contains_key(it) && !self.slow_objects.contains_file(*it));
        files.sort_by_key(|file| Some(*file) <= self.last_checked_file);
        files.truncate(MAX_FILES_PER_ROUND);
        files.extend(incomplete.keys());
        let (mut result, start) = (Ok(false), Instant::now());
        for file in files {
            if !incomplete.contains_key(&file) {
                if start.elapsed() > MAX_CHECK_DURATION {
                    continue;
                }
                self.last_checked_file = Some(file);
            }
            match self.restore_file(file, evictor, &mut incomplete) {
                Ok(false) => {}
                Ok(true) => {
                    self.archive.damaged_files.lock().remove(&file);
                    result = result.and(Ok(true));
                }
                Err(Interruption::Failed(error)) if self.archive.check_owner().is_ok() => {
                    result = Err(error.into());
                }
                Err(interruption) => return Err(interruption),
            }
        }
        let recheck_result = self.recheck_evicted_blocks();
        result.and_then(|has_restored| recheck_result.map(|()| has_restored))
    }

    /// Dequeues the damaged blocks that are intact in the archive. A check or a read of a local file
    /// may report them after that file's removal.
    fn recheck_evicted_blocks(&self) -> Result<(), Interruption> {
        let ledger = &self.ledger;
        for (file, blocks) in self.group_damaged_blocks() {
            for (epoch, height) in blocks {
                self.stop.sleep(Duration::ZERO)?;
                if !ledger.tiers().is_evicted(file)
                    || self.archive.damaged_files.lock().contains_key(&file)
                {
                    break;
                }
                if ledger.recheck_damage(PendingRepair::Block(epoch, height))? {
                    // The tags are valid, so the object is foreign.
                    self.archive.damaged_files.lock().insert(file, 0);
                    break;
                }
                ledger.damaged_blocks.lock().remove(&(epoch, height));
            }
        }
        Ok(())
    }

    fn list_incomplete_files(&self, archived: &[(FileId, u64)]) -> IncompleteFiles {
        let (ledger, mut files) = (&self.ledger, self.group_damaged_blocks());
        for (file, _) in archived.iter().filter(|(_, bytes)| *bytes <= LogOffset::START.byte.into())
        {
            files.entry(*file).or_default();
        }
        for &(id, page) in ledger.damaged_pages.lock().iter() {
            files.entry(FileId::from_page(id, page)).or_default();
        }
        files.retain(|file, _| self.archive.contains(*file) && !ledger.tiers().is_evicted(*file));
        files
    }

    fn group_damaged_blocks(&self) -> IncompleteFiles {
        let (ledger, mut files) = (&self.ledger, IncompleteFiles::new());
        let blocks = ledger.damaged_blocks.lock().clone();
        for (epoch, height) in blocks {
            let row = ledger.index.read().first_block_rows[epoch.0 as usize] + height.0 - 1;
            // A later round continues once the blocks table is readable.
            let Ok(BlockRow { extent, .. }) = ledger.get_reader().read_row(TableId::Blocks, row)
            else {
                break;
            };
            files.entry(FileId::Segment(extent.offset.segment)).or_default().push((epoch, height));
        }
        files
    }

    /// Returns whether nothing more is to be done for `file`.
    fn restore_file(
        &mut self,
        file: FileId,
        evictor: &mut Evictor,
        incomplete: &mut IncompleteFiles,
    ) -> Result<bool, Interruption> {
        let is_local = self.ledger.tiers().find_local_bytes(file)?.is_some();
        // The fault may have been in one response, or the operator has restored the object.
        let Some(fault) = evictor.find_fault(&self.ledger, file)? else {
            let is_intact = || matches!(self.ledger.check_file(file, &mut |_| Ok(())), Ok(true));
            if is_local && (incomplete.contains_key(&file) || !is_intact()) {
                evictor.remove_local_file(&self.ledger, file)?;
                self.withdraw_damage(file, &incomplete.remove(&file).unwrap_or_default());
            }
            return Ok(true);
        };
        if fault == ArchiveFault::Foreign && matches!(file, FileId::Table { .. }) && is_local {
            // Its next upload finds that the object differs, and starts a branch.
            return Ok(self.forget_file(file).map(|()| true)?);
        }
        let foreign_index = file.as_segment().filter(|_| fault == ArchiveFault::Foreign);
        // A new branch inherits the earlier segments, so a foreign one among them moves first.
        if let Some(previous) = foreign_index.and_then(|it| it.checked_sub(1)).map(FileId::Segment)
            && evictor.find_fault(&self.ledger, previous)? == Some(ArchiveFault::Foreign)
        {
            return Ok(false);
        }
        if !is_local {
            if !fault.is_damage() && fault != ArchiveFault::Unavailable && foreign_index.is_none() {
                // The object is likely intact, as in a storage class that needs a restore step, so it
                // is not replaced. J5: it stays listed until it is readable, unless it is optional.
                self.slow_objects.record_fault(file, Some(fault));
                return Ok(matches!(file, FileId::Snapshot(_)));
            }
            if let FileId::Snapshot(_) = file {
                // A rebuild starts at the snapshot before it instead.
                return Ok(self.forget_file(file).map(|()| true)?);
            }
            // Repairing a segment needs the blocks table, and rebuilding a table needs segments.
            let is_alike = |it: &&FileId| it.as_segment().is_some() == file.as_segment().is_some();
            if incomplete.keys().filter(is_alike).count() >= MAX_CONCURRENT_RESTORES {
                return Ok(false);
            }
            let damaged_offset = self.archive.damaged_files.lock().get(&file).copied();
            let is_complete = self.download_intact_parts(file);
            // Its last failed read may be beyond the end of the file, and would fail for an intact object too.
            self.archive.damaged_files.lock().insert(file, damaged_offset.unwrap_or(0));
            let is_complete = is_complete?;
            incomplete.insert(file, Vec::new());
            if is_complete && foreign_index.is_none() {
                // A read beyond the end of a foreign object fails too, so the next round reads all of it.
                self.archive.damaged_files.lock().insert(file, 0);
                return Ok(false);
            }
        }
        let new_branch = foreign_index.map(|index| self.writer.select_new_branch(index));
        if !self.upload_file(file, new_branch)? {
            return Ok(false);
        }
        self.archive.damaged_files.lock().insert(file, 0);
        let fault = evictor.find_fault(&self.ledger, file)?;
        self.slow_objects.record_fault(file, fault);
        let is_restored = fault.is_none();
        if is_restored {
            tracing::info!(%file, "restored an archived file");
            self.archive.status.lock().restored_file_total += 1;
        }
        Ok(is_restored)
    }

    fn withdraw_damage(&self, file: FileId, blocks: &[(Epoch, Height)]) {
        tracing::info!(%file, "using the archived copy in place of an incomplete local file");
        self.ledger.damaged_pages.lock().retain(|(id, page)| FileId::from_page(*id, *page) != file);
        self.ledger.damaged_blocks.lock().retain(|block| blocks.binary_search(block).is_err());
    }

    fn forget_file(&mut self, file: FileId) -> Result<(), StorageError> {
        self.writer.update_manifest(|manifest| manifest.files.remove_file(file))
    }

    /// Creates the local file, with holes where the object is damaged. Returns whether it has all bytes.
    fn download_intact_parts(&mut self, file: FileId) -> Result<bool, Interruption> {
        let tiers = self.ledger.tiers();
        let reservation = TemporaryPath::reserve(&tiers.get_path("restore"));
        let (path, temporary) = (tiers.get_path(file), reservation.path());
        let target = File::create(temporary).context("create", temporary)?;
        let mut reader = SequentialReader::new(self.archive.clone(), file, PART_BYTES);
        let (mut offset, mut skipped_count, mut is_complete) = (0, 0, false);
        let mut has_damaged_part = false;
        let write_bytes =
            |bytes: &[u8], offset| target.write_all_at(bytes, offset).context("write", temporary);
        while skipped_count < MAX_SKIPPED_PARTS {
            match read_with_retries(&mut reader, offset, &self.stop) {
                Ok(bytes) if bytes.is_empty() => {
                    is_complete = skipped_count == 0 && !has_damaged_part;
                    break;
                }
                Ok(bytes) => write_bytes(&bytes, offset)?,
                Err(error) if error.fault == ArchiveFault::Missing => break,
                Err(error) if error.fault.is_damage() => {
                    let chunks = self.read_intact_chunks(file, offset)?;
                    chunks.iter().try_for_each(|(offset, bytes)| write_bytes(bytes, *offset))?;
                    if error.fault == ArchiveFault::Truncated {
                        break;
                    }
                    skipped_count += usize::from(chunks.is_empty());
                    has_damaged_part = true;
                }
                Err(error) if error.fault == ArchiveFault::Unavailable => skipped_count += 1,
                Err(error) => return Err(error.into()),
            }
            // One sync of the whole file would delay the log's writes.
            target.sync_data().context("sync", temporary)?;
            offset += PART_BYTES as u64;
            self.pacer.limit_rate(PART_BYTES, &self.stop)?;
        }
        self.archive.check_owner()?;
        fs::rename(temporary, &path).context("rename", temporary)?;
        file::sync_parent(&path)?;
        Ok(is_complete)
    }

    /// The intact chunks of the part of `file` at `start`, with their offsets.
    fn read_intact_chunks(
        &self,
        file: FileId,
        start: u64,
    ) -> Result<Vec<(u64, Bytes)>, Interruption> {
        let mut reader = SequentialReader::new(self.archive.clone(), file, CHUNK_BYTES);
        let mut chunks = Vec::new();
        for offset in (start..start + PART_BYTES as u64).step_by(CHUNK_BYTES) {
            self.stop.sleep(Duration::ZERO)?;
            match read_with_retries(&mut reader, offset, &self.stop) {
                Ok(bytes) if bytes.is_empty() => break,
                Ok(bytes) => chunks.push((offset, bytes)),
                Err(error) if error.fault.is_damage() => {}
                Err(error) if error.fault == ArchiveFault::Unavailable => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(chunks)
    }
}
