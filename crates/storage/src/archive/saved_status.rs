//! Keeps the archive's ID and the start of its outage across restarts, so that a restart during an outage
//! does not raise the number of complete copies.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use borsh::{BorshDeserialize, BorshSerialize};
use crossbeam_channel::TryRecvError;
use nuvale_types::encoding::decode;
use nuvale_types::{ArchiveId, Digest};

use super::{Archive, ArchiveFault, ArchiveWriter, Manifest};
use crate::envelope::FileKind;
use crate::layout::LogPart;
use crate::{StorageError, file};

const FILE_NAME: &str = "archive.status";
const STATUS_FILE_KIND: FileKind = FileKind::new(b"NUVALAST", 2);

#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct SavedStatus {
    pub archive_id: Option<ArchiveId>,
    outage_start_unix_s: Option<u64>,
}

impl SavedStatus {
    /// A missing or damaged file gives the default.
    pub fn read(data_directory: &Path, part: LogPart) -> Result<Self, StorageError> {
        let path = part.get_path(data_directory, FILE_NAME);
        let bytes = file::find_envelope_file(&path)?.unwrap_or_default();
        Ok(match STATUS_FILE_KIND.decode_any_version(&bytes, &path)? {
            None => Self::default(),
            // The ID of version 1 is not comparable with an instance ID.
            Some((1, content)) => {
                let (_, outage_start_unix_s): (Option<Digest>, _) =
                    decode(content).unwrap_or_default();
                Self { archive_id: None, outage_start_unix_s }
            }
            Some((_, content)) => decode(content).unwrap_or_default(),
        })
    }
}

fn read_unix_time_s() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs()
}

impl ArchiveWriter {
    /// For a node that only reads `archive`. The result is used only for [`Self::update_outage_status`].
    pub fn open_for_status(
        data_directory: &Path,
        archive: &Arc<Archive>,
    ) -> Result<Option<Self>, StorageError> {
        let (_, part) = LogPart::split_copy_name(&archive.copy_name);
        let Some(manifest) = Manifest::read(data_directory, part)? else { return Ok(None) };
        let mut writer = Self::from_archive(data_directory, manifest, archive.clone());
        writer.rewrite_manifest();
        writer.load_saved_status().map(|()| Some(writer))
    }

    /// Identifies the archive, checks that it serves this log's segments, and saves the result.
    pub fn update_outage_status(&mut self) -> Result<(), StorageError> {
        if !self.archive.has_segments() {
            return Ok(());
        }
        let start = Instant::now();
        let result = match self.run_request(self.archive.fetch_archive_id()) {
            Err(error) if error.fault == ArchiveFault::Slow => Err(error),
            id_result => {
                if let Err(error) = id_result {
                    tracing::warn!(%error, "cannot identify the archive");
                }
                self.run_request(self.archive.check_any_segment_readable())
            }
        };
        if self.stop.try_recv() != Err(TryRecvError::Empty) {
            return Ok(());
        }
        if let Err(error) = &result {
            tracing::error!(%error, "cannot read the archive");
        }
        let mut status = self.archive.status.lock();
        status.is_failing = result.is_err();
        status.unreachable_since =
            result.is_err().then(|| status.unreachable_since.unwrap_or(start));
        drop(status);
        self.archive.save_status()
    }

    pub fn load_saved_status(&self) -> Result<(), StorageError> {
        let (_, part) = LogPart::split_copy_name(&self.archive.copy_name);
        let saved = match self.archive.has_segments() {
            true => SavedStatus::read(&self.data_directory, part)?,
            false => SavedStatus::default(),
        };
        let path = part.get_path(&self.data_directory, FILE_NAME);
        *self.archive.saved_status.lock() = Some((path, saved));
        let mut status = self.archive.status.lock();
        status.archive_id = saved.archive_id;
        status.unreachable_since = saved.outage_start_unix_s.and_then(|start_s| {
            Instant::now()
                .checked_sub(Duration::from_secs(read_unix_time_s().saturating_sub(start_s)))
        });
        Ok(())
    }
}

impl Archive {
    /// Writes any change since [`ArchiveWriter::load_saved_status`]. After an error, the next call tries again.
    pub fn save_status(&self) -> Result<(), StorageError> {
        let Some((path, saved)) = &mut *self.saved_status.lock() else { return Ok(()) };
        let status = self.get_status();
        let outage_start_unix_s = status.unreachable_since.map(|start| {
            let start_s = read_unix_time_s().saturating_sub(start.elapsed().as_secs());
            saved.outage_start_unix_s.unwrap_or(start_s)
        });
        let current = SavedStatus { archive_id: status.archive_id, outage_start_unix_s };
        if current != *saved {
            file::write_atomically(path, &STATUS_FILE_KIND.encode(&current))?;
            *saved = current;
        }
        Ok(())
    }
}
