//! C6: shows without the counter that a stopped node's log has every block that the node has voted for.
//!
//! A log that has lost its last writes equals that of an earlier crash, so only a clean stop can show this.

use std::path::{Path, PathBuf};

use crate::{StorageError, file};

pub fn get_clean_marker_file(data_directory: &Path) -> PathBuf {
    data_directory.join("log.clean")
}

/// The log must be closed, so that `log.end` has its end.
pub fn create_clean_marker(data_directory: &Path) -> Result<(), StorageError> {
    file::write_atomically(&get_clean_marker_file(data_directory), &[])
}

/// Must precede the first vote of a run. Returns whether the marker existed.
pub fn remove_clean_marker(data_directory: &Path) -> Result<bool, StorageError> {
    let path = get_clean_marker_file(data_directory);
    let was_present = file::is_present(&path)?;
    file::remove_file(&path).map(|()| was_present)
}
