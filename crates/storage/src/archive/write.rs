//! Uploads files, and records them in the manifest.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use crossbeam_channel::{Receiver, TryRecvError};
use nuvale_types::{LedgerId, generate_random_bytes};

use super::bucket::Bucket;
use super::object_upload::ObjectUpload;
use super::tags::{CHUNK_BYTES, TAG_BYTES};
use super::{Archive, ArchiveError, ArchiveFault, ArchiveOptions, Branch, FileSet, Manifest};
use crate::StorageError;
use crate::file_id::FileId;
use crate::layout::LogPart;
use crate::log::LogId;

pub(crate) const STOP_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long a node that stops waits for the abort of an upload.
const FINAL_ABORT_TIMEOUT: Duration = Duration::from_secs(1);
/// The tags of a file of 4 GiB.
const MAX_TAGS_BYTES: u64 = 2 << 20;
const COMPARED_PART_BYTES: u64 = 64 * CHUNK_BYTES as u64;

/// The only handle that changes an archive or its manifest. It blocks, outside any async task.
pub(crate) struct ArchiveWriter {
    pub archive: Arc<Archive>,
    pub(super) data_directory: PathBuf,
    manifest: Manifest,
    /// The manifest gets it once it is known to name this log's archive.
    pub(super) url: String,
    /// Whether this process has chosen the prefix, which then has no other continuation of the log.
    is_new_prefix: bool,
    /// The last segment that this process has moved to another branch.
    last_moved_segment: Option<u32>,
    /// Closing it cancels the request in progress.
    pub stop: Receiver<Infallible>,
}

impl Drop for ArchiveWriter {
    fn drop(&mut self) {
        if let Err(error) = self.archive.flush_damage_list() {
            tracing::error!(%error, "cannot write the list of damaged objects");
        }
        let archive = self.archive.clone();
        if !archive.unfinished_uploads.lock().is_empty() {
            let abort = async move {
                Ok(tokio::time::timeout(FINAL_ABORT_TIMEOUT, archive.abort_uploads()).await)
            };
            self.archive.bucket.spawn_request(abort).wait_for_result().ok();
        }
    }
}

impl ArchiveWriter {
    /// Sends no request, so a node starts while its archive is down.
    pub fn open(
        data_directory: &Path,
        stored_manifest: Option<Manifest>,
        (ledger_id, log_id): (LedgerId, LogId),
        options: &ArchiveOptions,
    ) -> Result<Self, StorageError> {
        let bucket = Bucket::new(&options.url, options.timeout, options.store.clone())?;
        bucket.get_store()?;
        let (node_name, part) = LogPart::split_node_name(&options.node_name);
        let is_own = |it: &Manifest| LogPart::split_copy_name(&it.copy_name) == (node_name, part);
        // A restart before the first upload is recorded must keep the prefix.
        let stored_manifest = match stored_manifest {
            None => {
                Manifest::read(data_directory, part)?.filter(|it| it.log_id == log_id && is_own(it))
            }
            manifest => manifest,
        };
        let is_new_prefix = stored_manifest.is_none();
        let manifest = stored_manifest.unwrap_or_else(|| {
            // Not the log ID, which a restored backup shares with its original.
            let copy_id = u64::from_le_bytes(generate_random_bytes());
            Manifest {
                ledger_id,
                log_id,
                url: options.url.clone(),
                copy_name: format!("{}-{copy_id:016x}", options.node_name),
                branch: Branch::ROOT,
                tag_secret: generate_random_bytes(),
                files: FileSet::default(),
                archived_bytes: 0,
                first_block_rows: Vec::new(),
            }
        });
        if !is_own(&manifest) {
            let detail = format!("it is not {}'s: use this node's own backup", options.node_name);
            return Err(bucket.build_error(ArchiveFault::Foreign, &manifest.copy_name, detail))?;
        }
        let archive = Archive::from_manifest(bucket, &manifest);
        archive.status.lock().max_local_bytes = options.max_local_bytes;
        archive.status.lock().archived_bytes = manifest.archived_bytes;
        archive.min_voter_size.store(options.min_voter_size, Ordering::Relaxed);
        archive.enable_unlimited_retries();
        let mut writer = Self::from_archive(data_directory, manifest, archive);
        (writer.url, writer.is_new_prefix) = (options.url.clone(), is_new_prefix);
        Ok(writer)
    }

    /// `archive` must be that of `manifest`. A node without archiving uses this to change its manifest.
    pub fn from_archive(data_directory: &Path, manifest: Manifest, archive: Arc<Archive>) -> Self {
        Self {
            archive,
            data_directory: data_directory.into(),
            url: manifest.url.clone(),
            manifest,
            is_new_prefix: false,
            last_moved_segment: None,
            stop: crossbeam_channel::never(),
        }
    }

    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Replaces any damaged copy, and enables [`Archive::restore_manifest_files`].
    pub fn rewrite_manifest(&mut self) {
        if let Err(error) = self.update_manifest(|_| {}) {
            tracing::error!(%error, "cannot write the archive's manifest");
            let files = self.manifest.encode_files(&self.data_directory);
            *self.archive.manifest_files.lock() = Some(files);
        }
    }

    /// Readers see the change only once it is durable.
    pub fn update_manifest(
        &mut self,
        change: impl FnOnce(&mut Manifest),
    ) -> Result<(), StorageError> {
        let mut manifest = self.manifest.clone();
        change(&mut manifest);
        self.archive.write_manifest(&manifest, &self.data_directory)?;
        self.archive.set_files(manifest.files.clone());
        self.archive.status.lock().archived_bytes = manifest.archived_bytes;
        self.manifest = manifest;
        Ok(())
    }

    /// Blocks until `request` ends or `stop` is closed, and counts an error.
    pub(super) fn run_request<T>(
        &self,
        request: impl Future<Output = Result<T, ArchiveError>>,
    ) -> Result<T, ArchiveError> {
        self.archive.run_cancellable_request(&self.stop, request)
    }

    /// Completes the upload of a file.
    fn put_tags(&self, tags_name: String, tags: Vec<u8>) -> Result<(), ArchiveError> {
        let mut object = ObjectUpload::new(self.archive.clone(), tags_name);
        self.run_request(object.write(tags.into()))?;
        self.run_request(object.finish())?;
        self.archive.status.lock().uploaded_file_total += 1;
        Ok(())
    }

    /// A branch that continues the segments before `index`, and has no object for that segment.
    pub fn select_new_branch(&self, index: u32) -> Branch {
        let find_branch = |index| self.manifest.files.find_branch(FileId::Segment(index));
        let parent = index.checked_sub(1).and_then(find_branch).unwrap_or(Branch::ROOT);
        match self.last_moved_segment.is_some_and(|last_index| last_index + 1 == index) {
            true if find_branch(index) != Some(parent) => parent,
            _ => parent.create_child(index),
        }
    }

    /// Call it once the archived segment `file` is uploaded to `new_branch`.
    pub fn record_branch_change(
        &mut self,
        file: FileId,
        new_branch: Branch,
    ) -> Result<(), StorageError> {
        self.update_manifest(|manifest| {
            manifest.files.remove_file(file);
            manifest.files.insert(file, new_branch);
            if manifest.files.get_last_branch() == new_branch {
                manifest.branch = new_branch;
            }
        })?;
        self.last_moved_segment = file.as_segment();
        self.archive.chunk_cache.clear();
        Ok(())
    }

    /// An upload replaces an object only to restore a file that is in the manifest.
    /// `new_branch` is from [`Self::select_new_branch`].
    pub fn start_upload(
        &mut self,
        file: FileId,
        new_branch: Option<Branch>,
    ) -> Result<Upload<'_>, ArchiveError> {
        let recorded_branch = new_branch.or(self.manifest.files.find_branch(file));
        let [name, tags_name] =
            self.archive.get_object_names(file, recorded_branch.unwrap_or(self.manifest.branch));
        let target = self.run_request(async {
            self.archive.abort_uploads().await;
            if recorded_branch.is_none() {
                let bucket = &self.archive.bucket;
                if let Some(tags) = bucket.find_object(&tags_name, MAX_TAGS_BYTES).await? {
                    return Ok(Target::ExistingTags(tags));
                }
                if !self.is_new_prefix
                    && let Some(tags) = self.archive.compute_object_tags(file, &name).await?
                {
                    return Ok(Target::UntaggedObject(tags));
                }
            }
            Ok(Target::Object(ObjectUpload::new(self.archive.clone(), name)))
        })?;
        Ok(Upload { writer: self, file, tags_name, target, chunk: Vec::new(), tags: Vec::new() })
    }
}

impl Archive {
    /// Blocks until `request` ends or `stop` is closed, and counts an error.
    pub(super) fn run_cancellable_request<T>(
        &self,
        stop: &Receiver<Infallible>,
        request: impl Future<Output = Result<T, ArchiveError>>,
    ) -> Result<T, ArchiveError> {
        let bucket = &self.bucket;
        let wait_for_stop = async {
            while stop.try_recv() == Err(TryRecvError::Empty) {
                tokio::time::sleep(STOP_POLL_INTERVAL).await;
            }
            Err(bucket.build_error(ArchiveFault::Unavailable, "", "the node is stopping"))
        };
        bucket.get_runtime()?.block_on(async {
            tokio::select! {
                biased;
                result = request => result.inspect_err(|error| self.count_error(error)),
                result = wait_for_stop => result,
            }
        })
    }

    /// The tags that the object `name` would have as `file`, if it exists.
    async fn compute_object_tags(
        &self,
        file: FileId,
        name: &str,
    ) -> Result<Option<Vec<u8>>, ArchiveError> {
        let (key, mut tags) = (self.tag_key.as_ref().expect("a manifest has a key"), Vec::new());
        // The 404 of a HEAD request has no error code, so it could be a proxy's.
        let object_bytes = match self.bucket.read_range(name, 0..1).await {
            Err(error) if error.fault == ArchiveFault::Missing => return Ok(None),
            part => part?.object_bytes.min(u32::MAX.into()),
        };
        let chunk_count = object_bytes.div_ceil(CHUNK_BYTES as u64);
        for start in (0..object_bytes).step_by(COMPARED_PART_BYTES as usize) {
            let part = self.bucket.read_range(name, start..start + COMPARED_PART_BYTES).await?;
            for (index, chunk) in (start / CHUNK_BYTES as u64..).zip(part.bytes.chunks(CHUNK_BYTES))
            {
                tags.extend(key.compute_tag(file, index, index + 1 == chunk_count, chunk).as_ref());
            }
        }
        Ok(Some(tags))
    }
}

enum Target {
    Object(ObjectUpload),
    /// Of an object that has this name and is not in the manifest. The file is only compared.
    ExistingTags(Bytes),
    /// The same for an object whose tags are lost or were not yet written, with those of its content.
    UntaggedObject(Vec<u8>),
}

/// Writes a file's object and its tags.
pub(crate) struct Upload<'writer> {
    writer: &'writer mut ArchiveWriter,
    file: FileId,
    tags_name: String,
    target: Target,
    /// A full chunk stays here until a further byte shows that it is not the last.
    chunk: Vec<u8>,
    tags: Vec<u8>,
}

impl Upload<'_> {
    pub fn write(&mut self, mut bytes: &[u8]) -> Result<(), ArchiveError> {
        while !bytes.is_empty() {
            if self.chunk.len() == CHUNK_BYTES {
                self.send_chunk(false)?;
            }
            let (first, rest) = bytes.split_at(bytes.len().min(CHUNK_BYTES - self.chunk.len()));
            self.chunk.extend_from_slice(first);
            bytes = rest;
        }
        Ok(())
    }

    fn get_sent_chunk_count(&self) -> u64 {
        (self.tags.len() / TAG_BYTES) as u64
    }

    fn send_chunk(&mut self, is_last: bool) -> Result<(), ArchiveError> {
        let chunk = std::mem::replace(&mut self.chunk, Vec::with_capacity(CHUNK_BYTES));
        let key = self.writer.archive.tag_key.as_ref().expect("a manifest has a key");
        let tag = key.compute_tag(self.file, self.get_sent_chunk_count(), is_last, &chunk);
        self.tags.extend_from_slice(tag.as_ref());
        let Target::Object(object) = &mut self.target else { return Ok(()) };
        self.writer.run_request(object.write(chunk.into()))
    }

    /// Returns the length of the file, which is then in this log's own archive. If an object of its
    /// name has other content, this starts a branch for the next upload instead, and returns `None`.
    pub fn finish(mut self) -> Result<Option<u64>, StorageError> {
        let file_bytes = self.get_sent_chunk_count() * CHUNK_BYTES as u64 + self.chunk.len() as u64;
        self.send_chunk(true)?;
        let Self { writer, file, tags_name, target, tags, .. } = self;
        let is_stored = match target {
            Target::ExistingTags(existing_tags) => existing_tags == tags,
            Target::UntaggedObject(object_tags) if object_tags != tags => false,
            Target::UntaggedObject(_) => writer.put_tags(tags_name, tags).map(|()| true)?,
            Target::Object(object) => {
                writer.run_request(object.finish())?;
                writer.put_tags(tags_name, tags).map(|()| true)?
            }
        };
        writer.archive.check_owner()?;
        if !is_stored {
            let files = &writer.manifest.files;
            let branch = files.get_last_branch().create_child(files.get_segment_end());
            tracing::warn!(%file, %branch, "the archive is newer than this log: starting a branch");
            writer.update_manifest(|manifest| manifest.branch = branch)?;
        }
        Ok(is_stored.then_some(file_bytes))
    }
}
