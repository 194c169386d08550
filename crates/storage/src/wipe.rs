//! J5: erases the copy of the ledger in a data directory, atomically.
//!
//! The creation of a marker file commits a wipe. Whoever locks the directory next finishes it, so no process
//! opens a partly erased copy.

use std::fs;
use std::path::{Path, PathBuf};

use nuvale_types::LedgerId;

use crate::archive::Manifest;
use crate::disk::Disk;
use crate::error::IoContext;
use crate::file::{self, DirectoryLock};
use crate::file_id::LOG_DIRECTORY;
use crate::join::LOSS_FILE_EXTENSION;
use crate::layout::LogPart;
use crate::log::{SegmentDirectory, read_end_file};
use crate::tiers::Tiers;
use crate::{StorageError, StorageOptions};

const MARKER_NAME: &str = "wiping";
/// Everything else stays: the evidence, the statement store, `damaged/`, and files that no node has written.
const ERASED_DIRECTORIES: [&str; 4] = ["log", "index", "joined", "placeholder"];
/// Of the files beside those directories that describe their content.
const ERASED_EXTENSIONS: [&str; 10] =
    ["dirty", "end", "id", "list", "manifest", "repairs", "snapshot", "status", "tmp", "trailer"];

/// Of the files without records that a node writes to `log/`.
const METADATA_EXTENSIONS: [&str; 3] = [LOSS_FILE_EXTENSION, "manifest", "snapshot"];

/// A data directory that no node uses, and that none can open until this is dropped.
pub struct LockedDirectory {
    path: PathBuf,
    _lock: DirectoryLock,
}

impl LockedDirectory {
    /// Returns `None` while another process holds the lock.
    pub fn try_lock(path: &Path) -> Result<Option<Self>, StorageError> {
        match DirectoryLock::acquire(path) {
            Err(StorageError::Locked(_)) => Ok(None),
            lock => Ok(Some(Self { path: path.into(), _lock: lock? })),
        }
    }

    /// The file that the holder of the lock has open.
    pub fn get_lock_file(path: &Path) -> PathBuf {
        path.join(file::LOCK_NAME)
    }

    /// Returns whether a wipe was interrupted.
    pub fn finish_wipe(&self) -> Result<bool, StorageError> {
        finish_wipe(&self.path)
    }

    /// The caller must have checked, under this lock, that enough other copies remain.
    pub fn erase_copy(&self) -> Result<(), StorageError> {
        file::write_atomically(&self.path.join(MARKER_NAME), &[])?;
        self.finish_wipe().map(drop)
    }
}

/// The ledger that the manifest or the local segments of any part of the log name, or `None` if all are
/// missing or damaged. Fails for a later format version, whose files a wipe does not know.
pub fn find_ledger_id(directory: &Path) -> Result<Option<LedgerId>, StorageError> {
    let disk = Disk::new(&StorageOptions::default());
    let joined_parts = LogPart::list_joined(directory).unwrap_or_default();
    for part in [LogPart::First].into_iter().chain(joined_parts) {
        let tiers = Tiers::new(Some(directory), disk.clone(), None).with_part(part);
        for result in [
            read_end_file(&tiers).map(|_| None),
            Manifest::read(directory, part).map(|it| it.map(|manifest| manifest.ledger_id)),
            SegmentDirectory::open_existing(tiers, None).map(|it| it.map(|log| log.ledger_id)),
        ] {
            if let Ok(Some(_)) | Err(StorageError::UnsupportedVersion { .. }) = result {
                return result;
            }
        }
    }
    Ok(None)
}

/// The files that a wipe of `directory` would erase and that may have records: at any depth, every file in `log/`
/// but the node's metadata, and the others with `.segment` in their names. Its node may be running or unable to start.
pub fn list_local_segments(directory: &Path) -> Result<Vec<PathBuf>, StorageError> {
    let mut directories = Vec::from(ERASED_DIRECTORIES.map(|name| directory.join(name)));
    let (log_directory, mut segment_paths) = (directory.join(LOG_DIRECTORY), Vec::new());
    while let Some(directory) = directories.pop() {
        if !file::is_directory(&directory)? {
            continue;
        }
        let paths = match file::list_directory(&directory) {
            Err(error) if error.is_not_found() => continue,
            paths => paths?,
        };
        for path in paths {
            let Some(metadata) = file::find_metadata(&path)? else { continue };
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            let is_metadata = path
                .extension()
                .is_some_and(|it| METADATA_EXTENSIONS.iter().any(|name| it == *name));
            let is_in_log = path.starts_with(&log_directory) && !is_metadata;
            if metadata.is_file() && (is_in_log || name.contains(".segment")) {
                segment_paths.push(path);
            } else if metadata.is_dir() && !path.is_symlink() && name != "lost+found" {
                directories.push(path);
            }
        }
    }
    Ok(segment_paths)
}

/// The caller holds the lock of `directory`. Returns whether there was a wipe to finish.
pub(crate) fn finish_wipe(directory: &Path) -> Result<bool, StorageError> {
    let marker_path = directory.join(MARKER_NAME);
    if !file::is_present(&marker_path)? {
        return Ok(false);
    }
    tracing::info!("erasing the copy of the ledger in {}", directory.display());
    for path in file::list_directory(directory)? {
        if ERASED_DIRECTORIES.iter().any(|name| path.ends_with(name)) {
            remove_content(&path)?;
        } else if path
            .extension()
            .is_some_and(|it| ERASED_EXTENSIONS.iter().any(|name| it == *name))
            && !file::is_directory(&path)?
        {
            file::remove_file(&path)?;
        }
    }
    file::remove_file(&marker_path).map(|()| true)
}

/// Keeps `directory`, which may be a mount point or a symbolic link.
fn remove_content(directory: &Path) -> Result<(), StorageError> {
    if !file::is_directory(directory)? {
        return file::remove_file(directory);
    }
    for path in file::list_directory(directory)? {
        match path.symlink_metadata().context("inspect", &path)?.is_dir() {
            true if path.ends_with("lost+found") => Ok(()),
            true => fs::remove_dir_all(&path),
            false => fs::remove_file(&path),
        }
        .context("remove", &path)?;
    }
    file::sync_directory(directory)
}
