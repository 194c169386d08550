//! Frees the blocks of a deleted file in steps. A file system that discards a whole segment at once
//! blocks the log's writes meanwhile: see `journal/archive.md`.

use std::fs::File;
use std::os::unix::fs::MetadataExt;

const STEP_BYTES: u64 = 4 << 20;

/// Shortens `file` while `wait_for_step` returns true, and leaves the rest to its closing. It changes
/// no file that anyone can still read, such as a backup with a descriptor or a hard link.
pub(super) fn free_in_steps(file: &File, mut wait_for_step: impl FnMut() -> bool) {
    while let Ok(metadata) = file.metadata()
        && metadata.len() > STEP_BYTES
        && metadata.nlink() == 0
        && wait_for_step()
        && is_only_descriptor(file)
        && file.set_len(metadata.len() - STEP_BYTES).is_ok()
    {}
}

/// The kernel grants a write lease only if no other descriptor of the file is open: see `fcntl(2)`.
#[cfg(target_os = "linux")]
fn is_only_descriptor(file: &File) -> bool {
    use std::os::fd::AsRawFd;
    /// The `libc` crate lacks it.
    const F_SETSIG: i32 = 10;
    // SAFETY: the descriptor is open, and each of these commands takes an integer.
    #[expect(unsafe_code)]
    let run_command =
        |command, value: i32| unsafe { libc::fcntl(file.as_raw_fd(), command, value) == 0 };
    // An open during the lease sends a signal. Unlike the default one, this does not end the process.
    run_command(F_SETSIG, libc::SIGURG)
        && run_command(libc::F_SETLEASE, libc::F_WRLCK)
        && run_command(libc::F_SETLEASE, libc::F_UNLCK)
}

#[cfg(not(target_os = "linux"))]
fn is_only_descriptor(_: &File) -> bool {
    false
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::fs;
    use std::path::Path;

    use super::*;

    /// Returns how many of three steps remain of a deleted file, while the result of `share` exists.
    fn count_remaining_steps<T>(share: impl FnOnce(&Path) -> T) -> u64 {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("segment");
        let file = File::create(&path).unwrap();
        file.set_len(3 * STEP_BYTES).unwrap();
        let _shared = share(&path);
        fs::remove_file(&path).unwrap();
        free_in_steps(&file, || true);
        file.metadata().unwrap().len() / STEP_BYTES
    }

    #[test]
    fn only_a_file_that_nobody_can_read_is_shortened() {
        assert_eq!(count_remaining_steps(|_| ()), 1);
        assert_eq!(count_remaining_steps(|path| File::open(path).unwrap()), 3);
        let link_file = |path: &Path| fs::hard_link(path, path.with_extension("backup")).unwrap();
        assert_eq!(count_remaining_steps(link_file), 3);
    }
}
