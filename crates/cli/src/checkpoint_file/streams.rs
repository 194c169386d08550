//! The newest entry that a command or a pinned gateway has appended to each stream, which a pinned node must not hide (P3).
//!
//! Each is a file named `entry-MEMBER-STREAM-SEQUENCE-POSITION`, so saving one needs no lock. Its optional content is
//! the sequence number, the position and the leaf hash. Gateways before version 0.7.0 rename it without a write.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;

use anyhow::Context;
use nuvale_client::EntryLocation;
use nuvale_types::{Digest, MemberId, Position, StreamId, StreamKey};

use super::{CheckpointFile, create_directory};

impl CheckpointFile {
    fn get_stream_directory(&self) -> PathBuf {
        self.get_ledger_file("streams").with_extension("")
    }

    fn get_entry_file(&self, stream: StreamKey, location: EntryLocation) -> PathBuf {
        let (StreamKey { member_id, stream_id }, EntryLocation { sequence, position }) =
            (stream, location);
        self.get_stream_directory()
            .join(format!("entry-{member_id}-{stream_id}-{sequence}-{position}"))
    }

    /// Call it before [`CheckpointFile::load`], whose checkpoint then includes the entries.
    pub fn list_own_entries(&self) -> anyhow::Result<Vec<(StreamKey, EntryLocation)>> {
        let directory = self.get_stream_directory();
        let files: Vec<_> = match fs::read_dir(&directory).and_then(Iterator::collect) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            result => result.with_context(|| format!("cannot read {directory:?}"))?,
        };
        let names = files.iter().map(fs::DirEntry::file_name);
        Ok(names.filter_map(|name| parse_file_name(name.to_str()?)).collect())
    }

    /// Returns those of `entries` that the loaded checkpoint of `size` includes. The others are from before the
    /// checkpoint file was deleted or restored, and the ledger may have lost them. Their files are removed
    /// now, because any later checkpoint would seem to include them.
    pub fn remove_stale_entries(
        &self,
        entries: Vec<(StreamKey, EntryLocation)>,
        size: u64,
    ) -> Vec<(StreamKey, EntryLocation)> {
        let (included, stale): (Vec<_>, Vec<_>) =
            entries.into_iter().partition(|(_, location)| location.position.0 < size);
        self.remove_own_entries(&stale);
        included
    }

    /// Ignores failures, because a command that saves no checkpoint needs no writable directory.
    pub fn remove_own_entries(&self, entries: &[(StreamKey, EntryLocation)]) {
        let paths = entries.iter().map(|&(stream, location)| self.get_entry_file(stream, location));
        if paths.flat_map(fs::remove_file).count() > 0 {
            self.sync_own_entries().ok();
        }
    }

    pub fn read_own_leaf_hash(&self, stream: StreamKey, location: EntryLocation) -> Option<Digest> {
        let content = fs::read(self.get_entry_file(stream, location)).ok()?;
        Some(Digest(content.strip_prefix(&encode_location(location)[..])?.try_into().ok()?))
    }

    /// Ignores failures, because the file's name alone protects the entry.
    pub fn write_own_leaf_hash(
        &self,
        stream: StreamKey,
        location: EntryLocation,
        leaf_hash: Digest,
    ) {
        let path = self.get_entry_file(stream, location);
        if let Ok(mut file) = File::options().write(true).custom_flags(libc::O_NOFOLLOW).open(path)
        {
            file.write_all(&[&encode_location(location)[..], &leaf_hash.0].concat()).ok();
        }
    }

    /// A saved checkpoint must include the entry.
    pub fn save_own_entry(
        &self,
        stream: StreamKey,
        location: EntryLocation,
        leaf_hash: Digest,
    ) -> anyhow::Result<()> {
        self.write_own_entry(stream, location, None)?;
        self.write_own_leaf_hash(stream, location, leaf_hash);
        self.remove_superseded_entries(stream)?;
        self.sync_own_entries()
    }

    pub fn sync_own_entries(&self) -> anyhow::Result<()> {
        let directory = self.get_stream_directory();
        match File::open(&directory).and_then(|file| file.sync_all()) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result.with_context(|| format!("cannot sync {directory:?}")),
        }
    }

    /// Does not wait for the disk. `previous` is an earlier entry of `stream` that may have a file.
    pub fn write_own_entry(
        &self,
        stream: StreamKey,
        location: EntryLocation,
        previous: Option<EntryLocation>,
    ) -> anyhow::Result<()> {
        let (directory, path) =
            (self.get_stream_directory(), self.get_entry_file(stream, location));
        if previous.is_some_and(|it| fs::rename(self.get_entry_file(stream, it), &path).is_ok()) {
            return Ok(());
        }
        let create_file = || -> io::Result<()> {
            if !directory.try_exists()? {
                create_directory(&directory)?;
            }
            match File::create_new(&path) {
                Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
                _ => Ok(()),
            }
        };
        create_file().with_context(|| format!("cannot create {path:?}"))?;
        // That lists the directory, so it runs only if another process has replaced `previous`.
        previous.map_or(Ok(()), |_| self.remove_superseded_entries(stream))
    }

    fn remove_superseded_entries(&self, stream: StreamKey) -> anyhow::Result<()> {
        let mut entries = self.list_own_entries()?;
        entries.retain(|(other_stream, _)| *other_stream == stream);
        entries.sort_unstable_by_key(|(_, location)| *location);
        // An entry with a higher sequence number and no higher position is from before a rollback.
        let mut max_position = None;
        for (_, location) in entries.into_iter().rev() {
            if Some(location.position) < max_position {
                fs::remove_file(self.get_entry_file(stream, location)).ok();
            }
            max_position = max_position.max(Some(location.position));
        }
        Ok(())
    }

    /// A user who deletes the checkpoint file, as after a recovery that dropped entries, forgets these too.
    pub(super) fn clear_own_entries(&self) -> io::Result<()> {
        match fs::remove_dir_all(self.get_stream_directory()) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }
}

fn encode_location(location: EntryLocation) -> Vec<u8> {
    [location.sequence, location.position.0].map(u64::to_be_bytes).concat()
}

fn parse_file_name(name: &str) -> Option<(StreamKey, EntryLocation)> {
    let ["entry", member_id, stream_id, sequence, position] = Vec::from_iter(name.split('-'))[..]
    else {
        return None;
    };
    let (member_id, stream_id) =
        (MemberId(member_id.parse().ok()?), StreamId(stream_id.parse().ok()?));
    let (sequence, position) = (sequence.parse().ok()?, Position(position.parse().ok()?));
    Some((StreamKey { member_id, stream_id }, EntryLocation { sequence, position }))
}
