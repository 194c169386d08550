//! Keeps the list of damaged objects across restarts, so that a node is no complete copy until they
//! are restored.

use std::collections::BTreeMap;
use std::path::PathBuf;

use super::{Archive, ArchiveWriter};
use crate::envelope::FileKind;
use crate::file_id::FileId;
use crate::layout::LogPart;
use crate::{StorageError, file};

const FILE_NAME: &str = "damaged-objects.list";
const LIST_FILE_KIND: FileKind = FileKind::new(b"NUVALDOB", 1);

pub(super) struct StoredDamageList {
    path: PathBuf,
    files: Vec<FileId>,
}

impl ArchiveWriter {
    /// With `is_read_only`, as in an export, no change of the list is written.
    pub fn load_damage_list(&self, is_read_only: bool) -> Result<(), StorageError> {
        let (_, part) = LogPart::split_copy_name(&self.archive.copy_name);
        let path = part.get_path(&self.data_directory, FILE_NAME);
        let mut damaged = match file::find_envelope_file(&path)? {
            None => BTreeMap::new(),
            Some(bytes) => LIST_FILE_KIND.decode(&bytes, &path)?.unwrap_or_else(|| {
                tracing::error!(?path, "the list of damaged objects is damaged: checking all");
                self.manifest().files.iter_files().map(|file| (file, 0)).collect()
            }),
        };
        let files = damaged.keys().copied().collect();
        damaged.retain(|file, _| self.archive.contains(*file));
        self.archive.damaged_files.lock().append(&mut damaged);
        *self.archive.stored_damage_list.lock() =
            (!is_read_only).then_some(StoredDamageList { path, files });
        Ok(())
    }
}

impl Archive {
    /// Writes any change of the list.
    pub fn flush_damage_list(&self) -> Result<(), StorageError> {
        let Some(stored) = &mut *self.stored_damage_list.lock() else { return Ok(()) };
        if self.damaged_files.lock().keys().eq(&stored.files) {
            return Ok(());
        }
        let damaged = self.damaged_files.lock().clone();
        if damaged.is_empty() {
            file::remove_file(&stored.path)?;
        } else {
            file::write_atomically(&stored.path, &LIST_FILE_KIND.encode(&damaged))?;
        }
        stored.files = damaged.into_keys().collect();
        Ok(())
    }
}
