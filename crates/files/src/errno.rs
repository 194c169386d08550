//! What the error of a system call says about a file.

use std::io;

/// Whether the process lacked a descriptor, a thread or memory. Such an error says nothing about a file.
pub fn is_resource_exhaustion(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::OutOfMemory
        || matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE | libc::EAGAIN))
}

/// Whether `error`, from a read, says that the stored bytes are lost. File systems that verify
/// checksums report that as `EBADMSG`, and device drivers as `ENODATA` or `EILSEQ`.
pub fn is_media_error(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EIO | libc::EBADMSG | libc::ENODATA | libc::EILSEQ))
}

/// Whether a write failed with `ENOSPC` or `EDQUOT`.
pub fn is_out_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}
