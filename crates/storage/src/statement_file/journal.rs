//! The newest entries of the map: in memory, and as one checksummed record per transaction on disk.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use std::ops::{Bound, Range};
use std::os::unix::fs::FileExt;
use std::path::Path;

use nuvale_types::encoding::{decode, decode_prefix, encode};

use super::{End, KeyValue};
use crate::file;

/// `None` removes the key from the journal's entries.
type Changes = BTreeMap<Vec<u8>, Option<Vec<u8>>>;
pub(super) type Entries = BTreeMap<Vec<u8>, Vec<u8>>;

pub(super) struct Journal {
    file: File,
    length: u64,
    entries: Entries,
    uncommitted_changes: Changes,
}

/// Returns `None` at the end of `bytes`, and for a torn or damaged record.
fn decode_record(bytes: &mut &[u8]) -> Option<Changes> {
    let (content, checksum): (Vec<u8>, u32) = decode_prefix(bytes).ok()?;
    decode(&content).ok().filter(|_| checksum == file::compute_checksum(&content))
}

impl Journal {
    /// Discards the first invalid or unreadable record and all that follow it.
    pub fn open(path: &Path) -> io::Result<Self> {
        let mut file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        let mut bytes = Vec::new();
        // The second attempt continues where the first has failed.
        if let Err(error) = file.read_to_end(&mut bytes).or_else(|_| file.read_to_end(&mut bytes)) {
            if !nuvale_files::is_media_error(&error) {
                return Err(error);
            }
            tracing::error!(?path, %error, "the end of the statement journal is unreadable");
        }
        let mut journal =
            Self { file, length: 0, entries: Entries::new(), uncommitted_changes: Changes::new() };
        let mut remaining = &bytes[..];
        while let Some(changes) = decode_record(&mut remaining) {
            changes.into_iter().for_each(|(key, value)| journal.apply_change(key, value));
            journal.length = (bytes.len() - remaining.len()) as u64;
        }
        let discarded = &bytes[journal.length as usize..];
        if !discarded.is_empty() {
            // A full disk must not prevent the start.
            let copy_path = path.with_added_extension("damaged");
            let (copy_error, byte_count) =
                (std::fs::write(&copy_path, discarded).err(), discarded.len());
            tracing::warn!(
                ?copy_path,
                ?copy_error,
                byte_count,
                "discarding the statement journal from a torn or damaged record on"
            );
        }
        journal.truncate_file()?;
        Ok(journal)
    }

    pub fn get_length(&self) -> u64 {
        self.length
    }

    pub fn get_entries(&self) -> &Entries {
        &self.entries
    }

    pub fn find_entry(&self, keys: Range<&[u8]>, end: End) -> Option<KeyValue> {
        let bounds = (Bound::Included(keys.start), Bound::Excluded(keys.end));
        let (key, value) = end.take_item(self.entries.range::<[u8], _>(bounds))?;
        Some((key.clone(), value.clone()))
    }

    pub fn set_value(&mut self, key: Vec<u8>, value: Option<Vec<u8>>) {
        self.uncommitted_changes.insert(key.clone(), value.clone());
        self.apply_change(key, value);
    }

    fn apply_change(&mut self, key: Vec<u8>, value: Option<Vec<u8>>) {
        match value {
            Some(value) => self.entries.insert(key, value),
            None => self.entries.remove(&key),
        };
    }

    /// After an error the caller must open the journal again.
    pub fn commit_changes(&mut self) -> io::Result<()> {
        if self.uncommitted_changes.is_empty() {
            return Ok(());
        }
        let content = encode(&std::mem::take(&mut self.uncommitted_changes));
        let record = encode(&(&content, file::compute_checksum(&content)));
        let written = self.file.write_all_at(&record, self.length);
        // The caller repeats a failed transaction, and must not find that one's changes.
        written.and_then(|()| self.file.sync_data()).inspect_err(|_| drop(self.truncate_file()))?;
        self.length += record.len() as u64;
        Ok(())
    }

    pub fn remove_entries(&mut self) -> io::Result<()> {
        (self.length, self.entries) = (0, Entries::new());
        self.truncate_file()
    }

    fn truncate_file(&self) -> io::Result<()> {
        self.file.set_len(self.length)?;
        self.file.sync_data()
    }
}
