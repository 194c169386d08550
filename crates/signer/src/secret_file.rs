//! The permissions of files with a key or a PIN.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;

/// Logs a warning if the group or all users can read the file at `path`.
pub fn report_readable_secret(path: &Path) {
    let metadata = path.metadata().ok().filter(|metadata| metadata.is_file());
    let mode = metadata.map_or(0, |metadata| metadata.permissions().mode() & 0o777);
    if mode & 0o044 != 0 {
        tracing::warn!(
            "other users can read the secret {path:?}, whose mode is {mode:o}; run `chmod 600` on it"
        );
    }
}
