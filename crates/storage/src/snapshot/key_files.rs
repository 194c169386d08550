//! The records of the key window (I3), in one append-only file per generation. A snapshot has only their counts
//! and the window's digest, so it writes each record once.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_execution::{KeyGeneration, KeyRecord, KeyWindow};
use nuvale_types::encoding::{decode, encode_into};
use nuvale_types::{Digest, Epoch, MemberId, Position};

use crate::directory_guard::check_data_directory;
use crate::error::IoContext;
use crate::index::IndexFiles;
use crate::{StorageError, file};

const FILE_NAME_PREFIX: &str = "window-";
const RECORD_BYTES: usize = size_of::<KeyRecord>();
/// Only a start reads the files, and their damage then costs a replay of the log. So no record gets very old.
const MAX_SNAPSHOTS_PER_REWRITE: usize = 1024;

/// The first `record_count` records of a generation's file.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct StoredGeneration {
    epoch: Epoch,
    start: u64,
    record_count: u64,
}

impl StoredGeneration {
    fn get_path(self, files: &IndexFiles) -> PathBuf {
        files.directory.join(format!("{FILE_NAME_PREFIX}{}-{}", self.epoch, self.start))
    }

    /// Returns `None` if the file is missing or short.
    fn read_records(self, files: &IndexFiles) -> Result<Option<KeyGeneration>, StorageError> {
        let bytes = file::find_envelope_file(&self.get_path(files))?.unwrap_or_default();
        let mut generation = KeyGeneration::new(self.start);
        let records = bytes.chunks_exact(RECORD_BYTES).take(self.record_count as usize);
        records.map_while(|record| decode(record).ok()).for_each(|record| generation.push(record));
        Ok(Some(generation).filter(|it| it.count_keys() as u64 == self.record_count))
    }
}

/// What a snapshot says about its window.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct StoredWindow {
    generations: [StoredGeneration; 2],
    last_positions: Vec<(MemberId, Position)>,
    digest: Digest,
}

impl StoredWindow {
    /// Returns `None` if a file is missing, damaged or of another chain.
    pub fn read_window(&self, files: &IndexFiles) -> Result<Option<KeyWindow>, StorageError> {
        let [previous, current] = self.generations.map(|it| it.read_records(files));
        let Some(generations) = previous?.zip(current?) else { return Ok(None) };
        let window = KeyWindow::from_parts(generations.into(), self.last_positions.clone());
        Ok(window.ok().filter(|window| window.compute_digest() == self.digest))
    }
}

/// The records that the stored snapshot refers to.
#[derive(Clone, Default)]
pub(super) struct KeyFiles {
    generations: Vec<StoredGeneration>,
    snapshot_count: usize,
}

impl KeyFiles {
    pub fn from_stored_window(stored: Option<&StoredWindow>) -> Self {
        Self {
            generations: stored.map_or(Vec::new(), |it| it.generations.into()),
            snapshot_count: 0,
        }
    }

    /// Makes the records of `window` durable, and changes none that the stored snapshot refers to.
    pub fn write_window(
        &self,
        files: &IndexFiles,
        epoch: Epoch,
        window: &KeyWindow,
    ) -> Result<StoredWindow, StorageError> {
        let [previous, current] =
            window.generations().map(|generation| self.write_generation(files, epoch, generation));
        Ok(StoredWindow {
            generations: [previous?, current?],
            last_positions: window.list_last_positions(),
            digest: window.compute_digest(),
        })
    }

    fn write_generation(
        &self,
        files: &IndexFiles,
        epoch: Epoch,
        generation: &KeyGeneration,
    ) -> Result<StoredGeneration, StorageError> {
        let (start, record_count) = (generation.start(), generation.count_keys() as u64);
        let stored = StoredGeneration { epoch, start, record_count };
        let path = stored.get_path(files);
        let file_bytes = file::find_metadata(&path)?.map_or(0, |metadata| metadata.len());
        let is_rewrite_due = (self.snapshot_count + 1).is_multiple_of(MAX_SNAPSHOTS_PER_REWRITE);
        let is_reusable = |it: &&StoredGeneration| {
            (it.epoch, it.start) == (epoch, start)
                && it.record_count * RECORD_BYTES as u64 <= file_bytes
                && !is_rewrite_due
        };
        let counts = self.generations.iter().filter(is_reusable).map(|it| it.record_count);
        let written_count = counts.max().unwrap_or(0) as usize;
        if written_count < generation.count_keys() {
            let mut bytes = Vec::new();
            generation.iter_records(written_count).for_each(|it| encode_into(&mut bytes, &it));
            check_data_directory();
            let file = File::options().write(true).create(true).truncate(false).open(&path);
            let file = file.context("create", &path)?;
            (file.write_all_at(&bytes, (written_count * RECORD_BYTES) as u64))
                .and_then(|()| file.sync_data())
                .context("write", &path)?;
        }
        if written_count == 0 && record_count > 0 {
            file::sync_parent(&path)?;
        }
        Ok(stored)
    }

    /// Removes the files that the snapshot with `stored`, which is durable, does not refer to.
    pub fn record_snapshot(
        &mut self,
        files: &IndexFiles,
        stored: Option<&StoredWindow>,
    ) -> Result<(), StorageError> {
        let list_paths =
            |it: &Self| Vec::from_iter(it.generations.iter().map(|it| it.get_path(files)));
        let next =
            Self { snapshot_count: self.snapshot_count + 1, ..Self::from_stored_window(stored) };
        let used_paths = list_paths(&next);
        let may_have_unused_files = self.snapshot_count == 0 || list_paths(self) != used_paths;
        *self = next;
        if !may_have_unused_files {
            return Ok(());
        }
        let is_unused = |path: &&PathBuf| {
            path.file_name().is_some_and(|it| it.to_string_lossy().starts_with(FILE_NAME_PREFIX))
                && !used_paths.contains(path)
        };
        let paths = file::list_directory(&files.directory)?;
        paths.iter().filter(is_unused).try_for_each(|path| file::remove_file(path))
    }
}
