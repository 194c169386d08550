//! Inspects a file that gets synchronous writes, without reading its timestamps.
//!
//! After a timestamp is read, Linux 6.13 and later record a new one with the next write, and otherwise only
//! once per clock tick. On ext4 without a journal, each costs that write one more request.

use std::io;
use std::os::fd::AsFd;
use std::path::Path;

use rustix::fs::{AtFlags, statat};

#[derive(Clone, Copy, Debug)]
pub struct FileStatus {
    /// The device and the inode.
    pub id: (u64, u64),
    pub length: u64,
}

impl FileStatus {
    pub fn from_file(file: impl AsFd) -> io::Result<Self> {
        #[cfg(target_os = "linux")]
        if let Some(result) = Self::try_statx(&file, Path::new(""), AtFlags::EMPTY_PATH) {
            return result;
        }
        Ok(Self::from_stat(rustix::fs::fstat(file)?))
    }

    /// Follows symbolic links. A relative `path` starts at `directory`.
    pub fn from_path(directory: impl AsFd, path: &Path) -> io::Result<Self> {
        #[cfg(target_os = "linux")]
        if let Some(result) = Self::try_statx(&directory, path, AtFlags::empty()) {
            return result;
        }
        Ok(Self::from_stat(statat(directory, path, AtFlags::empty())?))
    }

    /// Returns `None` if the kernel lacks the call, or the file system a field.
    #[cfg(target_os = "linux")]
    fn try_statx(directory: impl AsFd, path: &Path, flags: AtFlags) -> Option<io::Result<Self>> {
        use rustix::fs::{StatxFlags, makedev, statx};
        let fields = StatxFlags::INO | StatxFlags::SIZE;
        match statx(directory, path, flags, fields) {
            Err(rustix::io::Errno::NOSYS) => None,
            Err(errno) => Some(Err(errno.into())),
            Ok(status) => {
                StatxFlags::from_bits_retain(status.stx_mask).contains(fields).then(|| {
                    let device = makedev(status.stx_dev_major, status.stx_dev_minor);
                    Ok(Self { id: (device, status.stx_ino), length: status.stx_size })
                })
            }
        }
    }

    #[allow(clippy::unnecessary_cast, reason = "the type of st_dev depends on the system")]
    fn from_stat(status: rustix::fs::Stat) -> Self {
        Self { id: (status.st_dev as u64, status.st_ino), length: status.st_size as u64 }
    }
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File};
    use std::os::unix::fs::MetadataExt;

    use super::*;

    #[test]
    fn the_status_agrees_with_the_standard_library() {
        let directory = tempfile::tempdir().unwrap();
        let (path, parent) = (directory.path().join("file"), File::open(directory.path()).unwrap());
        fs::write(&path, "content").unwrap();
        let metadata = fs::metadata(&path).unwrap();
        let by_file = FileStatus::from_file(File::open(&path).unwrap());
        for status in [by_file, FileStatus::from_path(&parent, "file".as_ref())].map(Result::unwrap)
        {
            assert_eq!((status.id, status.length), ((metadata.dev(), metadata.ino()), 7));
        }
        let error = FileStatus::from_path(&parent, "missing".as_ref()).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::NotFound);
    }
}
