//! Where the files of a log's two parts are. All primary data is in `log/`, whose segment names sort
//! in the order of their blocks, so that a copy of that one directory omits nothing.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use crate::error::IoContext;
use crate::file_id::{INDEX_DIRECTORY, LOG_DIRECTORY};
use crate::{StorageError, file};

const JOINED_NAME: &str = "joined";
/// Ends the node's name in the archive's prefix for the joined part.
pub(crate) const JOINED_NAME_SUFFIX: &str = "-joined";
pub(crate) const JOIN_SNAPSHOT_NAME: &str = "join.snapshot";

/// Each part has its own segment numbers, index and archive manifest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LogPart {
    /// Starts at genesis. It is the whole log unless the node has joined from a snapshot.
    First,
    /// The blocks after that snapshot.
    Joined,
}

impl LogPart {
    /// `copy_name` is the prefix of a part's objects in an archive.
    pub fn from_copy_name(copy_name: &str) -> Self {
        Self::from_node_name(copy_name.rsplit_once('-').unwrap_or_default().0)
    }

    pub fn from_node_name(node_name: &str) -> Self {
        if node_name.ends_with(JOINED_NAME_SUFFIX) { Self::Joined } else { Self::First }
    }

    /// Starts the names of this part's files in the subdirectory `directory`.
    pub fn get_name_prefix(self, directory: &str) -> &'static str {
        if self == Self::Joined && directory != INDEX_DIRECTORY { "joined-" } else { "" }
    }

    /// `name` is the path that a file or subdirectory of the first part has in the data directory.
    pub fn get_path(self, data_directory: &Path, name: &str) -> PathBuf {
        let (directory, file_name) = name.split_once('/').unwrap_or(("", name));
        data_directory.join(match (self, name.strip_prefix(INDEX_DIRECTORY)) {
            (Self::Joined, Some(rest)) => format!("{INDEX_DIRECTORY}/{JOINED_NAME}{rest}").into(),
            _ if name == LOG_DIRECTORY => name.into(),
            _ => Path::new(directory).join([self.get_name_prefix(directory), file_name].concat()),
        })
    }
}

/// Version 0.2.0 stored the joined part here, as the first part of a data directory of its own.
pub(crate) fn get_nested_directory(data_directory: &Path) -> PathBuf {
    data_directory.join(JOINED_NAME)
}

/// Moves the files of the nested directory to their paths. It copies no bytes, and continues after a
/// crash.
pub(crate) fn flatten_nested_directory(data_directory: &Path) -> Result<(), StorageError> {
    let nested = get_nested_directory(data_directory);
    if !nested.is_dir() {
        return Ok(());
    }
    file::remove_file(&nested.join(file::LOCK_NAME))?;
    let mut sources = Vec::new();
    for path in file::list_directory(&nested)? {
        let is_merged = path.is_dir() && !path.ends_with(INDEX_DIRECTORY);
        sources.extend(if is_merged { file::list_directory(&path)? } else { vec![path] });
    }
    let get_target = |source: &PathBuf| {
        let name = source.strip_prefix(&nested).expect("the source is nested");
        let is_shared = name.ends_with(JOIN_SNAPSHOT_NAME);
        let part = if is_shared { LogPart::First } else { LogPart::Joined };
        part.get_path(data_directory, &name.to_string_lossy())
    };
    let targets: Vec<_> = sources.iter().map(get_target).collect();
    if targets.iter().any(|target| target.exists()) {
        return Err(StorageError::DuplicateJoinedLog(nested));
    }
    tracing::info!("moving the files of {} to log/ and index/", nested.display());
    let directories: BTreeSet<_> = targets.iter().filter_map(|target| target.parent()).collect();
    directories.iter().try_for_each(|directory| file::create_directory(directory))?;
    for (source, target) in sources.iter().zip(&targets) {
        fs::rename(source, target).context("rename", source)?;
    }
    directories.iter().try_for_each(|directory| file::sync_directory(directory))?;
    file::remove_directory(&nested)
}
