//! Uploads files, and records them in the manifest.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use nuvale_types::{LedgerId, generate_random_bytes};
use object_store::ObjectStoreExt;
use object_store::buffered::BufWriter;
use tokio::io::AsyncWriteExt;

use super::bucket::Bucket;
use super::tags::{CHUNK_BYTES, TAG_BYTES};
use super::{Archive, ArchiveError, ArchiveFault, ArchiveOptions, Branch, FileSet, Manifest};
use crate::file_id::FileId;
use crate::log::LogId;
use crate::{StorageError, file};

/// Holds the ledger ID as text, directly below the URL.
pub(super) const LEDGER_ID_OBJECT: &str = "ledger-id";
/// A shorter file is uploaded with one request.
const UPLOAD_PART_BYTES: usize = 8 << 20;
const MAX_PENDING_PARTS: usize = 4;
/// The tags of a file of 4 GiB.
const MAX_TAGS_BYTES: u64 = 2 << 20;

/// The only handle that changes an archive or its manifest. It blocks, outside any async task.
pub(crate) struct ArchiveWriter {
    pub archive: Arc<Archive>,
    data_directory: PathBuf,
    manifest: Manifest,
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
        let mut manifest = stored_manifest.unwrap_or_else(|| {
            // Not the log ID, which a restored backup shares with its original.
            let copy_id = u64::from_le_bytes(generate_random_bytes());
            Manifest {
                ledger_id,
                log_id,
                url: String::new(),
                copy_name: format!("{}-{copy_id:016x}", options.node_name),
                branch: Branch::ROOT,
                tag_secret: generate_random_bytes(),
                files: FileSet::default(),
                archived_bytes: 0,
                first_block_rows: Vec::new(),
            }
        });
        if manifest.copy_name.rsplit_once('-').unzip().0 != Some(&options.node_name) {
            let detail = format!("it is not {}'s: use this node's own backup", options.node_name);
            return Err(bucket.build_error(ArchiveFault::Foreign, &manifest.copy_name, detail))?;
        }
        manifest.url.clone_from(&options.url);
        let archive = Archive::from_manifest(bucket, &manifest);
        archive.status.lock().max_local_bytes = options.max_local_bytes;
        archive.status.lock().archived_bytes = manifest.archived_bytes;
        Ok(Self { archive, data_directory: data_directory.into(), manifest })
    }

    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Readers see the change only once it is durable.
    pub fn update_manifest(
        &mut self,
        change: impl FnOnce(&mut Manifest),
    ) -> Result<(), StorageError> {
        let mut manifest = self.manifest.clone();
        change(&mut manifest);
        manifest.write(&self.data_directory)?;
        self.archive.set_files(manifest.files.clone());
        self.archive.status.lock().archived_bytes = manifest.archived_bytes;
        self.manifest = manifest;
        Ok(())
    }

    /// Fails unless the URL names the archive of this ledger. Claims an archive that has no ledger.
    pub fn check_identity(&self) -> Result<(), StorageError> {
        let bucket = &self.archive.bucket;
        if let Some(directory) = bucket.find_directory()
            && self.manifest.archived_bytes == 0
        {
            file::create_directory(&directory)?;
        }
        Ok(self.archive.run_write(self.claim_bucket())?)
    }

    async fn claim_bucket(&self) -> Result<(), ArchiveError> {
        let (bucket, expected) = (&self.archive.bucket, self.manifest.ledger_id.to_string());
        let build_error = |detail: String| bucket.build_error(ArchiveFault::Foreign, "", detail);
        match bucket.read_range(LEDGER_ID_OBJECT, 0..expected.len() as u64).await {
            Ok(part) if part.bytes == expected => return Ok(()),
            Ok(part) if part.bytes.len() == expected.len() && is_hexadecimal(&part.bytes) => {
                let actual = part.bytes.escape_ascii();
                return Err(build_error(format!("it holds ledger {actual}, expected {expected}")));
            }
            Err(error) if error.fault != ArchiveFault::Missing => return Err(error),
            _ => {}
        }
        // An unmounted directory or a mistyped prefix must not be taken for lost objects.
        let copy_name = &self.manifest.copy_name;
        if self.manifest.archived_bytes > 0 && bucket.list_children(copy_name).await?.is_empty() {
            return Err(build_error(format!(
                "it has no {copy_name}/, to which this node has archived {} bytes",
                self.manifest.archived_bytes
            )));
        }
        self.archive.put_object(LEDGER_ID_OBJECT, format!("{expected}\n").into()).await
    }

    /// An upload replaces an object only to restore a file that is in the manifest.
    pub fn start_upload(&self, file: FileId) -> Result<Upload, ArchiveError> {
        let (archive, bucket) = (self.archive.clone(), &self.archive.bucket);
        let recorded_branch = self.manifest.files.find_branch(file);
        let [name, tags_name] =
            archive.get_object_names(file, recorded_branch.unwrap_or(self.manifest.branch));
        let existing_tags = match recorded_branch {
            Some(_) => None,
            None => archive.run_write(archive.find_tags(&tags_name))?,
        };
        let (store, path) = (bucket.get_store()?.clone(), bucket.get_path(&name));
        let writer = existing_tags.is_none().then(|| {
            BufWriter::with_capacity(store, path, UPLOAD_PART_BYTES)
                .with_max_concurrency(MAX_PENDING_PARTS)
        });
        let (chunk, tags) = (Vec::new(), Vec::new());
        Ok(Upload { archive, file, name, tags_name, existing_tags, writer, chunk, tags })
    }

    /// Returns the length of the file. If an object of its name has other content, this starts a
    /// branch for the next upload instead, and returns `None`.
    pub fn finish_upload(&mut self, upload: Upload) -> Result<Option<u64>, StorageError> {
        let (name, file_bytes) = (upload.name.clone(), upload.finish()?);
        if file_bytes.is_none() {
            let files = &self.manifest.files;
            let branch = files.get_last_branch().create_child(files.get_segment_end());
            tracing::warn!(name, %branch, "the archive is newer than this log: starting a branch");
            self.update_manifest(|manifest| manifest.branch = branch)?;
        }
        Ok(file_bytes)
    }
}

fn is_hexadecimal(bytes: &[u8]) -> bool {
    bytes.iter().all(u8::is_ascii_hexdigit)
}

impl Archive {
    fn run_write<T>(
        &self,
        write: impl Future<Output = Result<T, ArchiveError>>,
    ) -> Result<T, ArchiveError> {
        self.bucket.get_runtime().block_on(write).inspect_err(|error| self.count_error(error))
    }

    /// The tags are written last, so no manifest lists a file whose upload did not get to them.
    async fn find_tags(&self, name: &str) -> Result<Option<Bytes>, ArchiveError> {
        match self.bucket.read_range(name, 0..MAX_TAGS_BYTES).await {
            Err(error) if error.fault == ArchiveFault::Missing => Ok(None),
            part => Ok(Some(part?.bytes)),
        }
    }

    async fn put_object(&self, name: &str, bytes: Vec<u8>) -> Result<(), ArchiveError> {
        let (store, path) = (self.bucket.get_store()?, self.bucket.get_path(name));
        self.bucket.run_request(name, store.put(&path, bytes.into())).await.map(drop)
    }
}

/// Dropping it before [`ArchiveWriter::finish_upload`] discards the uploaded parts.
pub(crate) struct Upload {
    archive: Arc<Archive>,
    file: FileId,
    name: String,
    tags_name: String,
    /// The tags of an object that has this name and is not in the manifest. The file is then only
    /// compared with them, and `writer` is `None`.
    existing_tags: Option<Bytes>,
    writer: Option<BufWriter>,
    /// A full chunk stays here until a further byte shows that it is not the last.
    chunk: Vec<u8>,
    tags: Vec<u8>,
}

impl Upload {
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
        let key = self.archive.tag_key.as_ref().expect("a manifest has a key");
        let tag = key.compute_tag(self.file, self.get_sent_chunk_count(), is_last, &chunk);
        self.tags.extend_from_slice(tag.as_ref());
        let Some(writer) = &mut self.writer else { return Ok(()) };
        self.archive
            .run_write(self.archive.bucket.run_request(&self.name, writer.put(chunk.into())))
    }

    /// Returns the length of the file, or `None` if it differs from the existing object.
    fn finish(mut self) -> Result<Option<u64>, ArchiveError> {
        let file_bytes = self.get_sent_chunk_count() * CHUNK_BYTES as u64 + self.chunk.len() as u64;
        self.send_chunk(true)?;
        let Some(mut writer) = self.writer.take() else {
            return Ok((self.existing_tags.as_deref() == Some(&self.tags)).then_some(file_bytes));
        };
        let (archive, tags) = (&self.archive, std::mem::take(&mut self.tags));
        archive.run_write(archive.bucket.run_request(&self.name, async {
            writer.shutdown().await.map_err(|error| object_store::Error::Generic {
                store: "upload",
                source: error.into(),
            })
        }))?;
        archive.run_write(archive.put_object(&self.tags_name, tags))?;
        archive.status.lock().uploaded_file_total += 1;
        Ok(Some(file_bytes))
    }
}

impl Drop for Upload {
    fn drop(&mut self) {
        let Some(mut writer) = self.writer.take() else { return };
        let bucket = &self.archive.bucket;
        // After a failure the parts remain until the bucket's lifecycle rule removes them.
        bucket.get_runtime().block_on(bucket.run_request(&self.name, writer.abort())).ok();
    }
}
