//! Restores a damaged object: its file becomes local again, is repaired like any damaged local
//! file, and is uploaded again.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use super::{Archiver, Evictor};
use crate::archive::{CHUNK_BYTES, SequentialReader};
use crate::error::IoContext;
use crate::file_id::FileId;
use crate::ledger::pacer::Interruption;
use crate::{ArchiveFault, StorageError, file};

/// Bounds the disk space of the files that are being restored.
const MAX_CONCURRENT_RESTORES: usize = 4;
/// A download skips this much after an altered chunk, and ends after `MAX_SKIPPED_PARTS`.
const PART_BYTES: usize = 16 * CHUNK_BYTES;
const MAX_SKIPPED_PARTS: usize = 8;

impl Archiver {
    /// Advances the restoration of the first damaged files. Returns whether one is complete.
    pub(super) fn restore_files(&mut self, evictor: &mut Evictor) -> Result<bool, Interruption> {
        // Repairing a segment needs the table of blocks, and rebuilding a table needs segments.
        let (segments, others): (Vec<_>, Vec<_>) = (self.archive.damaged_files.lock().iter())
            .partition(|file| file.as_segment().is_some());
        let mut has_restored_file = false;
        for files in [others, segments] {
            for file in files.into_iter().take(MAX_CONCURRENT_RESTORES) {
                if self.restore_file(file, evictor)? {
                    self.archive.damaged_files.lock().remove(&file);
                    has_restored_file = true;
                }
            }
        }
        Ok(has_restored_file)
    }

    fn restore_file(&mut self, file: FileId, evictor: &mut Evictor) -> Result<bool, Interruption> {
        if self.ledger.tiers().find_local_bytes(file).is_none() {
            // The fault may have been in one response, or the operator has restored the object.
            if evictor.verify_archived_file(file)? {
                return Ok(true);
            }
            if let FileId::Snapshot(_) = file {
                // A rebuild starts at the snapshot before it instead.
                return Ok(self.forget_file(file).map(|()| true)?);
            }
            self.download_intact_parts(file)?;
        }
        let is_restored = self.upload_file(file)? && evictor.verify_archived_file(file)?;
        if is_restored {
            tracing::info!(%file, "restored an archived file");
            self.archive.status.lock().restored_file_total += 1;
        }
        Ok(is_restored)
    }

    fn forget_file(&mut self, file: FileId) -> Result<(), StorageError> {
        self.writer.update_manifest(|manifest| {
            manifest.files = manifest.files.filter_files(|other| *other != file);
        })
    }

    /// Creates the local file, with holes where the object is damaged.
    fn download_intact_parts(&mut self, file: FileId) -> Result<(), Interruption> {
        let tiers = self.ledger.tiers();
        let (path, temporary) = (tiers.get_path(file), tiers.get_path("restore.tmp"));
        let target = File::create(&temporary).context("create", &temporary)?;
        let mut reader = SequentialReader::new(self.archive.clone(), file, PART_BYTES);
        let (mut offset, mut skipped_count) = (0, 0);
        while skipped_count < MAX_SKIPPED_PARTS {
            match reader.read(offset, PART_BYTES) {
                Ok(bytes) if bytes.is_empty() => break,
                Ok(bytes) => target.write_all_at(&bytes, offset).context("write", &temporary)?,
                Err(error) if error.fault == ArchiveFault::Altered => skipped_count += 1,
                Err(error) if error.fault.is_damage() => break,
                Err(error) => return Err(error.into()),
            }
            // One sync of the whole file would delay the log's writes.
            target.sync_data().context("sync", &temporary)?;
            offset += PART_BYTES as u64;
            self.pacer.limit_rate(PART_BYTES, &self.stop)?;
        }
        fs::rename(&temporary, &path).context("rename", &temporary)?;
        Ok(file::sync_parent(&path)?)
    }
}
