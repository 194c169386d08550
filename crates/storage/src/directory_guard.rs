//! Ends a node whose data directory was moved or replaced, as by a restore that did not stop it.
//!
//! Threads open their files by path, so they would write into the new directory. They check first, and the process
//! ends as in a crash. An error would instead start repairs, and a clean stop writes `log.end`.

use std::fs::File;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::thread;
use std::time::Duration;

use nuvale_files::FileStatus;

/// An idle node opens no file.
const CHECK_INTERVAL: Duration = Duration::from_millis(200);

static GUARD: OnceLock<DirectoryGuard> = OnceLock::new();

struct DirectoryGuard {
    path: PathBuf,
    /// Keeps the inode's number from being reused. Unset until the directory exists.
    directory: OnceLock<File>,
    exit_process: fn(&Path) -> !,
}

/// From now on, the first thread to find that `path` no longer names the same directory calls `exit_process`.
/// A process guards one directory.
pub fn guard_data_directory(path: &Path, exit_process: fn(&Path) -> !) -> std::io::Result<()> {
    GUARD.get_or_init(|| DirectoryGuard {
        path: path.into(),
        directory: OnceLock::new(),
        exit_process,
    });
    check_data_directory();
    let check_periodically = || loop {
        thread::sleep(CHECK_INTERVAL);
        check_data_directory();
    };
    thread::Builder::new().name("directory-guard".into()).spawn(check_periodically).map(drop)
}

/// Returns unless the guarded directory was moved or replaced. Any other failure is left to the caller's own access.
pub fn check_data_directory() {
    let Some(DirectoryGuard { path, directory, exit_process }) = GUARD.get() else { return };
    let Some(directory) = directory.get() else {
        return File::open(path).into_iter().for_each(|it| drop(directory.set(it)));
    };
    let is_replaced = match FileStatus::from_path(rustix::fs::CWD, path) {
        Ok(current) => FileStatus::from_file(directory).is_ok_and(|it| it.id != current.id),
        Err(error) => error.kind() == ErrorKind::NotFound,
    };
    if is_replaced {
        exit_process(path)
    }
}
