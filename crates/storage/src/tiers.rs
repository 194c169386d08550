//! Finds a file in the data directory, or else in the archive.

use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use rustix::fs::OFlags;

use crate::StorageError;
use crate::archive::{Archive, FileSet, Manifest};
use crate::directory_guard::check_data_directory;
use crate::disk::{Disk, PagedFile};
use crate::file::find_metadata;
use crate::file_id::FileId;
use crate::layout::LogPart;

/// From where a file is read.
pub(crate) enum Tier<'tiers> {
    /// The archive may have a copy too.
    Local,
    Archived(&'tiers Arc<Archive>),
    Missing,
}

#[derive(Debug)]
pub(crate) struct Tiers {
    /// Absent for a reader of an archive alone.
    data_directory: Option<PathBuf>,
    pub part: LogPart,
    pub disk: Arc<Disk>,
    pub archive: Option<Arc<Archive>>,
    /// Whether another process may archive and evict files meanwhile.
    is_shared: bool,
    /// The URL that the manifest had when a shared reader opened `archive`.
    recorded_url: Option<String>,
    /// Replaces `archive` once the other process has recorded another URL.
    successor: OnceLock<Box<Self>>,
}

impl Tiers {
    pub fn new(directory: Option<&Path>, disk: Arc<Disk>, archive: Option<Arc<Archive>>) -> Self {
        let data_directory = directory.map(Path::to_owned);
        Self {
            data_directory,
            part: LogPart::First,
            disk,
            archive,
            is_shared: false,
            recorded_url: None,
            successor: OnceLock::new(),
        }
    }

    pub fn with_part(self, part: LogPart) -> Self {
        Self { part, ..self }
    }

    /// For a reader that does not hold the directory's lock.
    pub fn into_shared(self, manifest: Option<&Manifest>) -> Self {
        Self { is_shared: true, recorded_url: manifest.map(|it| it.url.clone()), ..self }
    }

    fn get_newest(&self) -> &Self {
        self.successor.get().map_or(self, |successor| successor.get_newest())
    }

    pub fn has_data_directory(&self) -> bool {
        self.data_directory.is_some()
    }

    /// The data directory, which must exist, and the part.
    pub fn get_part_location(&self) -> (&Path, LogPart) {
        (self.data_directory.as_deref().expect("the log has a data directory"), self.part)
    }

    /// Of the join snapshot that this part continues.
    pub fn list_snapshot_paths(&self) -> impl Iterator<Item = PathBuf> {
        self.data_directory.iter().flat_map(|it| crate::join::list_snapshot_paths(it, self.part))
    }

    pub fn get_archived_files(&self) -> Arc<FileSet> {
        self.get_newest().archive.as_ref().map(|archive| archive.get_files()).unwrap_or_default()
    }

    /// The local path of a [`FileId`] or of a subdirectory.
    pub fn get_path(&self, name: impl ToString) -> PathBuf {
        check_data_directory();
        self.disk.io.record_lookups(1);
        self.part.get_path(self.data_directory.as_deref().unwrap_or("".as_ref()), &name.to_string())
    }

    pub fn find_local_bytes(&self, file: FileId) -> Result<Option<u64>, StorageError> {
        if self.data_directory.is_none() {
            return Ok(None);
        }
        Ok(find_metadata(&self.get_path(file))?.map(|metadata| metadata.len()))
    }

    pub fn list_local(&self, directory: &str) -> Result<Vec<FileId>, StorageError> {
        match &self.data_directory {
            Some(path) => FileId::list_local(path, self.part, directory)
                .inspect(|files| self.disk.io.record_lookups(files.len())),
            None => Ok(Vec::new()),
        }
    }

    /// The archive, if `file` was uploaded to it.
    pub fn find_archive(&self, file: FileId) -> Option<&Arc<Archive>> {
        let archive = self.get_newest().archive.as_ref()?;
        self.disk.io.record_lookups(1);
        archive.contains(file).then_some(archive)
    }

    /// Like [`Tiers::find_archive`] for a file that is not local, which another process may have evicted.
    fn refresh_and_find_archive(
        &self,
        file: FileId,
    ) -> Result<Option<&Arc<Archive>>, StorageError> {
        let newest = self.get_newest();
        if self.is_shared
            && let Some(directory) = &self.data_directory
            && let Some(manifest) = Manifest::read(directory, self.part)?
        {
            if newest.recorded_url.as_ref() != Some(&manifest.url) {
                let archive = Some(Archive::open_for_reading(&manifest)?);
                let tiers = Self::new(Some(directory), self.disk.clone(), archive);
                let tiers = tiers.with_part(self.part).into_shared(Some(&manifest));
                if newest.successor.set(tiers.into()).is_err() {
                    return self.refresh_and_find_archive(file);
                }
            } else if let Some(archive) = newest.archive.as_ref().filter(|it| !it.contains(file)) {
                archive.set_files(manifest.files);
            }
        }
        Ok(self.find_archive(file))
    }

    pub fn locate_file(&self, file: FileId) -> Result<Tier<'_>, StorageError> {
        Ok(match self.find_local_bytes(file)? {
            Some(_) => Tier::Local,
            None => self.refresh_and_find_archive(file)?.map_or(Tier::Missing, Tier::Archived),
        })
    }

    /// False if the local path cannot be inspected, so that the caller's access to it reports the error.
    pub fn is_evicted(&self, file: FileId) -> bool {
        self.find_archive(file).is_some() && matches!(self.find_local_bytes(file), Ok(None))
    }

    pub fn open_local(&self, file: FileId, flags: OFlags) -> Result<PagedFile, StorageError> {
        PagedFile::open(self.get_path(file), flags, &self.disk)
    }

    /// Reads `length` bytes, or fewer if the file is shorter or missing.
    pub fn read(&self, file: FileId, offset: u64, length: usize) -> Result<Bytes, StorageError> {
        if self.data_directory.is_some() {
            match self.open_local(file, OFlags::RDONLY) {
                Err(error) if error.is_not_found() => {}
                local => return local?.read(offset, length),
            }
        }
        match self.refresh_and_find_archive(file)? {
            Some(archive) => Ok(archive.read(file, offset, length)?),
            None => Ok(Bytes::new()),
        }
    }
}
