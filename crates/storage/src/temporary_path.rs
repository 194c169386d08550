//! Names of temporary files that no two writers share.
//!
//! One process holds the lock of a data directory, so a name needs to be unique only within it. A random
//! name would leave another file after each crash, whereas the next writer overwrites one of these.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;

use crate::directory_guard::check_data_directory;

static RESERVED_PATHS: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());

/// Reserved until it is dropped, which also removes a file that was not renamed.
pub(crate) struct TemporaryPath(PathBuf);

impl TemporaryPath {
    /// The first of `STEM.tmp`, `STEM.1.tmp` and so on that is not reserved, beside `target`.
    pub fn reserve(target: &Path) -> Self {
        check_data_directory();
        let mut reserved = RESERVED_PATHS.lock();
        let extensions = std::iter::once("tmp".into()).chain((1..).map(|it| format!("{it}.tmp")));
        let mut paths = extensions.map(|extension| target.with_extension(extension));
        Self(paths.find(|path| reserved.insert(path.clone())).expect("the names are unbounded"))
    }

    pub fn path(&self) -> &Path {
        &self.0
    }
}

impl Drop for TemporaryPath {
    fn drop(&mut self) {
        check_data_directory();
        std::fs::remove_file(&self.0).ok();
        RESERVED_PATHS.lock().remove(&self.0);
    }
}

#[cfg(test)]
mod tests {
    use crate::file::write_atomically;

    #[test]
    fn concurrent_replacements_of_files_with_one_stem_install_their_own_content() {
        let directory = tempfile::tempdir().unwrap();
        std::thread::scope(|scope| {
            for name in ["archive.manifest", "archive.status", "archive.status"] {
                let path = directory.path().join(name);
                scope.spawn(move || {
                    for _ in 0..50 {
                        write_atomically(&path, name.as_bytes()).unwrap();
                        assert_eq!(std::fs::read(&path).unwrap(), name.as_bytes());
                    }
                });
            }
        });
        assert_eq!(std::fs::read_dir(directory.path()).unwrap().count(), 2);
    }
}
