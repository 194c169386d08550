//! The counter on disk: two slots that are overwritten in turn, so a torn write leaves the other.
//!
//! A slot holds the magic bytes, which name the format version, a write count, the counter, zeros,
//! the counter's owner, and the SHA-256 digest of its first sector's other bytes.

use std::fs::{self, File, OpenOptions, TryLockError};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::encoding::{decode_prefix, encode};
use nuvale_types::{Digest, LedgerId, PublicKey};
use rustix::fs::{OFlags, fcntl_getfl, fcntl_setfl};
use rustix::io::Errno;

use crate::Counter;

pub(crate) const FILE_NAME: &str = "counter";
const MAGIC: [u8; 8] = *b"nuvcnt01";
const SLOT_BYTES: usize = 4096;
/// The checksum follows these bytes and ends the first sector, which a disk writes atomically.
const CONTENT_BYTES: usize = 480;
const OWNER_OFFSET: usize = CONTENT_BYTES - 64;
/// The enclave of a killed host can take a moment to exit and release the lock.
const LOCK_ATTEMPT_COUNT: u32 = 100;
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// The public key and the ledger that a counter belongs to. Each is zero until it is known, which in
/// a file of version 0.1.0 is when the counter next moves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Owner {
    pub key: Digest,
    pub ledger_id: LedgerId,
}

impl Owner {
    pub fn new(key: PublicKey, ledger_id: LedgerId) -> Self {
        Self { key: Digest(*key.as_bytes()), ledger_id }
    }
}

/// Aligned for direct I/O.
#[repr(align(4096))]
struct Slot([u8; SLOT_BYTES]);

impl Slot {
    fn encode(write_count: u64, counter: &Counter, owner: &Owner) -> Self {
        let mut slot = Self([0; SLOT_BYTES]);
        let content = encode(&(MAGIC, write_count, counter));
        assert!(content.len() <= OWNER_OFFSET);
        slot.0[..content.len()].copy_from_slice(&content);
        slot.0[OWNER_OFFSET..CONTENT_BYTES].copy_from_slice(&encode(owner));
        let checksum = Digest::hash_parts(&[&slot.0[..CONTENT_BYTES]]);
        slot.0[CONTENT_BYTES..][..32].copy_from_slice(&checksum.0);
        slot
    }

    fn decode_newest(file: &[u8]) -> Option<(u64, (Counter, Owner))> {
        file.chunks(SLOT_BYTES).filter_map(Self::decode).max_by_key(|(write_count, _)| *write_count)
    }

    fn decode(bytes: &[u8]) -> Option<(u64, (Counter, Owner))> {
        let (mut content, checksum) = bytes.split_at_checked(CONTENT_BYTES)?;
        if !checksum.starts_with(&Digest::hash_parts(&[content]).0) {
            return None;
        }
        let owner = decode_prefix(&mut &content[OWNER_OFFSET..]).ok()?;
        let (magic, write_count, counter): ([u8; 8], _, _) = decode_prefix(&mut content).ok()?;
        (magic == MAGIC).then_some((write_count, (counter, owner)))
    }
}

/// Returns the newest intact counter in `directory`, and neither locks nor changes its file.
pub fn read_counter(directory: &Path) -> io::Result<Option<Counter>> {
    Ok(Slot::decode_newest(&fs::read(directory.join(FILE_NAME))?).map(|(_, (counter, _))| counter))
}

/// Creates the counter of a key that has never signed (R2). Fails if `directory` has a counter.
pub fn create_counter(directory: &Path, key: PublicKey) -> io::Result<()> {
    let (mut file, stored_counter) = CounterFile::open(directory)?;
    if stored_counter.is_some() {
        return Err(io::Error::new(
            io::ErrorKind::AlreadyExists,
            format!("{} already has a counter", directory.display()),
        ));
    }
    file.write(&Counter::default(), &Owner::new(key, LedgerId::ZERO))
}

/// Calls `replace_key`, which durably installs `key`, which has never signed, and then gives it
/// a fresh counter (R2). Fails before the call if an enclave is using `directory`.
pub fn reset_counter(
    directory: &Path,
    key: PublicKey,
    replace_key: impl FnOnce() -> io::Result<()>,
) -> io::Result<()> {
    let (mut file, _) = CounterFile::open(directory)?;
    replace_key()?;
    // A damaged slot must not bring the previous key's counter back.
    file.write(&Counter::default(), &Owner::new(key, LedgerId::ZERO))?;
    file.write(&Counter::default(), &Owner::new(key, LedgerId::ZERO))
}

pub(crate) struct CounterFile {
    writer: File,
    write_count: u64,
    /// Of the counter, and of an unreadable predecessor that another process may be waiting for.
    locks: Vec<File>,
}

impl CounterFile {
    /// Locks the file, creating it if needed, and returns the newest intact counter in it.
    pub(crate) fn open(directory: &Path) -> io::Result<(Self, Option<(Counter, Owner)>)> {
        fs::create_dir_all(directory)?;
        let path = directory.join(FILE_NAME);
        let mut lock = OpenOptions::new()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .mode(0o600)
            .open(&path)?;
        acquire_lock(&lock, &path)?;
        let mut bytes = Vec::new();
        if let Err(error) = lock.read_to_end(&mut bytes).or_else(|_| lock.read_to_end(&mut bytes)) {
            return Self::replace_unreadable(directory, lock, error);
        }
        // A killed predecessor may have left its last write in the page cache.
        lock.sync_all()?;
        for directory in path.canonicalize()?.ancestors().skip(1).take(2) {
            File::open(directory)?.sync_all()?;
        }
        let newest = Slot::decode_newest(&bytes);

        let open = |flags: OFlags| {
            OpenOptions::new().write(true).custom_flags(flags.bits() as i32).open(&path)
        };
        // Some file systems refuse O_DIRECT. O_DSYNC alone is as durable, and slower.
        let writer = open(OFlags::DSYNC | OFlags::DIRECT).or_else(|_| open(OFlags::DSYNC))?;
        let file = Self {
            writer,
            write_count: newest.map_or(0, |(write_count, _)| write_count),
            locks: vec![lock],
        };
        Ok((file, newest.map(|(_, stored)| stored)))
    }

    /// R2: the unreadable slot may be the newer one, so the counter is lost as a whole.
    fn replace_unreadable(
        directory: &Path,
        lock: File,
        error: io::Error,
    ) -> io::Result<(Self, Option<(Counter, Owner)>)> {
        if !matches!(Errno::from_io_error(&error), Some(Errno::IO | Errno::BADMSG)) {
            return Err(error);
        }
        let path = directory.join(FILE_NAME);
        fs::rename(&path, path.with_extension("damaged"))?;
        // The new file is empty, and opening it makes the renaming durable.
        let (mut file, stored) = Self::open(directory)?;
        file.locks.push(lock);
        Ok((file, stored))
    }

    /// Later writes go through the page cache, and stay synchronous.
    pub(crate) fn disable_direct_io(&self) -> io::Result<()> {
        Ok(fcntl_setfl(&self.writer, fcntl_getfl(&self.writer)? - OFlags::DIRECT)?)
    }

    /// A file system that needs more alignment than a slot has fails a direct write with `EINVAL`.
    fn write_slot(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        match self.writer.write_all_at(bytes, offset) {
            Err(error) if Errno::from_io_error(&error) == Some(Errno::INVAL) => {
                self.disable_direct_io()?;
                self.writer.write_all_at(bytes, offset)
            }
            result => result,
        }
    }

    /// Returns once `counter` is durable.
    pub(crate) fn write(&mut self, counter: &Counter, owner: &Owner) -> io::Result<()> {
        let offset = self.write_count % 2 * SLOT_BYTES as u64;
        self.write_count += 1;
        self.write_slot(&Slot::encode(self.write_count, counter, owner).0, offset)
    }
}

fn acquire_lock(file: &File, path: &Path) -> io::Result<()> {
    for _ in 0..LOCK_ATTEMPT_COUNT {
        match file.try_lock() {
            Ok(()) => return Ok(()),
            Err(TryLockError::WouldBlock) => std::thread::sleep(LOCK_RETRY_INTERVAL),
            Err(TryLockError::Error(error)) => return Err(error),
        }
    }
    Err(io::Error::other(format!("another enclave process is using {}", path.display())))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_that_direct_io_refuses_goes_through_the_page_cache_and_stays_synchronous() {
        let directory = tempfile::tempdir().unwrap();
        let (file, _) = CounterFile::open(directory.path()).unwrap();
        file.write_slot(b"shorter than a sector", 0).unwrap();
        assert_eq!(fs::read(directory.path().join(FILE_NAME)).unwrap(), b"shorter than a sector");
        assert!(fcntl_getfl(&file.writer).unwrap().contains(OFlags::DSYNC));
    }

    /// Address 0 of a process is not mapped, so a read of that file fails with a real `EIO`.
    #[test]
    fn an_unreadable_counter_is_set_aside_and_counts_as_lost() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(FILE_NAME);
        std::os::unix::fs::symlink("/proc/self/mem", &path).unwrap();
        assert!(CounterFile::open(directory.path()).unwrap().1.is_none());
        assert!(path.with_extension("damaged").is_symlink() && !path.is_symlink());
    }
}
