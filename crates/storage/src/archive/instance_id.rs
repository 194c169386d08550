//! Distinguishes separate S3 servers that have the same host name, port and bucket name, and separate
//! directories that have a copy of the same prefix.
//!
//! The first node at a URL writes a random object there. Nodes that read different objects at one URL
//! use different servers. Nothing follows for different URLs, which may be prefixes of one bucket.

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use crossbeam_channel::Receiver;
use nuvale_types::{Digest, generate_random_bytes};
use object_store::{ObjectStoreExt, PutMode};

use super::{Archive, ArchiveError, ArchiveWriter};
use crate::envelope::FileKind;
use crate::layout::LogPart;
use crate::{StorageError, file};

pub(super) const INSTANCE_ID_OBJECT: &str = "instance-id";
const SAVED_ID_FILE_NAME: &str = "archive-instance.id";
const SAVED_ID_FILE_KIND: FileKind = FileKind::new(b"NUVALAID", 1);
const INSTANCE_ID_BYTES: u64 = 32;
/// An ID is reported for this long after its read.
const MAX_READ_AGE: Duration = Duration::from_secs(60);
/// The age of the last read at which the ID is read again outside the archiver's round.
const REFRESH_READ_AGE: Duration = Duration::from_secs(10);
/// A younger object may have replaced one that another node still reports, for `MAX_READ_AGE` after the
/// minute for which an NFS client caches it. The rest allows for the clock of the server.
const MIN_FILE_AGE: Duration = Duration::from_secs(180);

/// Notices a replaced object by this node's clock, because the server's may be behind.
#[derive(Default)]
pub(super) struct InstanceIdTracker {
    last_id: Option<Digest>,
    change_time: Option<Instant>,
    /// The path and the content of the file that keeps the last reported ID across restarts.
    saved_id: Option<(PathBuf, Option<(Digest, Digest)>)>,
}

impl InstanceIdTracker {
    /// Returns whether the ID has changed within `MIN_FILE_AGE`.
    fn record_id(&mut self, id: Digest) -> bool {
        if self.last_id.replace(id).is_some_and(|last_id| last_id != id) {
            self.change_time = Some(Instant::now());
        }
        self.change_time.is_some_and(|time| time.elapsed() < MIN_FILE_AGE)
    }
}

impl Archive {
    /// The ID in `bytes`, which were just read, if all nodes that share the bucket report that or none.
    async fn find_reportable_id(&self, bytes: &[u8]) -> Result<Option<Digest>, ArchiveError> {
        let (bucket, id) = (&self.bucket, Digest::hash_parts(&[bytes]));
        if self.instance_id_tracker.lock().record_id(id) {
            return Ok(None);
        }
        let path = bucket.get_path(INSTANCE_ID_OBJECT);
        let metadata =
            bucket.run_request(INSTANCE_ID_OBJECT, bucket.get_store()?.head(&path)).await?;
        let age = SystemTime::from(metadata.last_modified).elapsed();
        Ok(age.is_ok_and(|age| age >= MIN_FILE_AGE).then_some(id))
    }

    async fn read_reportable_id(&self) -> Result<Option<Digest>, ArchiveError> {
        let bytes = self.bucket.find_object(INSTANCE_ID_OBJECT, INSTANCE_ID_BYTES).await?;
        let Some(bytes) = bytes else { return Ok(None) };
        self.find_reportable_id(&bytes).await
    }

    /// The digests of the URL and of the object. `None` after an error, and for a new object.
    pub fn read_instance_id(self: &Arc<Self>) -> Option<(Digest, Digest)> {
        let archive = self.clone();
        let request = async move { archive.read_reportable_id().await };
        let id = self.bucket.spawn_request(request).wait_for_result().ok()??;
        Some((self.compute_url_digest(), id))
    }

    /// Repeats the read of [`ArchiveWriter::refresh_instance_id`] once it is `REFRESH_READ_AGE` old.
    /// Also checks the marker. Creates no object, and skips an archive whose identity the last round could not confirm.
    pub fn refresh_stale_instance_id(&self, stop: &Receiver<Infallible>) {
        let (start, status) = (Instant::now(), *self.status.lock());
        let is_stale = |expiry| start + MAX_READ_AGE >= expiry + REFRESH_READ_AGE;
        if status.unreachable_since.is_none() && status.instance_id_expiry.is_some_and(is_stale) {
            // The object is optional, so an error is not counted as a fault of the archive.
            let request = async { Ok(self.read_reportable_id().await.ok().flatten()) };
            self.set_instance_id(self.run_cancellable_request(stop, request).ok().flatten(), start);
            self.check_marker_during_round(stop);
        }
    }

    /// Writes the reported ID, if it has changed since [`ArchiveWriter::load_instance_id`].
    pub(super) fn save_instance_id(&self) -> Result<(), StorageError> {
        let reported_id = self.status.lock().instance_id.map(|(_, id)| (self.hash_url(), id));
        let saved = self.instance_id_tracker.lock().saved_id.clone();
        if let Some(((path, saved_id), id)) = saved.zip(reported_id)
            && saved_id != reported_id
        {
            file::write_atomically(&path, &SAVED_ID_FILE_KIND.encode(&id))?;
            self.instance_id_tracker.lock().saved_id = Some((path, reported_id));
        }
        Ok(())
    }

    fn set_instance_id(&self, instance_id: Option<Digest>, read_start: Instant) {
        let url_digest = self.compute_url_digest();
        let mut status = self.status.lock();
        status.instance_id = instance_id.map(|id| (url_digest, id));
        status.instance_id_expiry = Some(read_start + MAX_READ_AGE);
    }

    fn compute_url_digest(&self) -> Digest {
        match self.bucket.find_directory() {
            // Every path of a directory leads to the same object, so any two are comparable.
            Some(_) => Digest::ZERO,
            None => self.hash_url(),
        }
    }

    fn hash_url(&self) -> Digest {
        Digest::hash_parts(&[self.bucket.get_url("").as_bytes()])
    }
}

impl ArchiveWriter {
    /// Lets this process notice that the object was replaced since an earlier one reported it.
    pub(super) fn load_instance_id(&self) -> Result<(), StorageError> {
        let (_, part) = LogPart::split_copy_name(&self.archive.copy_name);
        let path = part.get_path(&self.data_directory, SAVED_ID_FILE_NAME);
        let bytes = file::find_envelope_file(&path)?.unwrap_or_default();
        let saved_id: Option<(Digest, Digest)> = SAVED_ID_FILE_KIND.decode(&bytes, &path)?;
        let mut tracker = self.archive.instance_id_tracker.lock();
        tracker.last_id = saved_id.filter(|it| it.0 == self.archive.hash_url()).unzip().1;
        tracker.saved_id = Some((path, saved_id));
        Ok(())
    }

    /// Updates [`super::ArchiveStatus::instance_id`]. An error only clears it, so that fewer copies count.
    pub fn refresh_instance_id(&mut self) {
        let start = Instant::now();
        let instance_id = self.read_or_create_instance_id().unwrap_or_else(|error| {
            tracing::debug!(%error, "cannot read or create the archive's instance ID");
            None
        });
        self.archive.set_instance_id(instance_id, start);
    }

    /// Returns `None` after a write, because a concurrent write of another node may replace the object.
    fn read_or_create_instance_id(&mut self) -> Result<Option<Digest>, ArchiveError> {
        let request = self.archive.bucket.find_object(INSTANCE_ID_OBJECT, INSTANCE_ID_BYTES);
        // The object is optional, so the inner error is not counted as a fault of the archive.
        let bytes = self.run_request(async { Ok(request.await) })??;
        if bytes.is_none() && self.may_create_instance_id {
            let text = format!("{:032x}\n", u128::from_le_bytes(generate_random_bytes()));
            if self.archive.bucket.find_directory().is_some() {
                return self.create_instance_id_file(text).map(|()| None);
            }
            self.put_object(INSTANCE_ID_OBJECT.into(), text.into())
                .inspect_err(|error| self.may_create_instance_id = error.fault.is_transient())?;
        }
        let Some(bytes) = bytes else { return Ok(None) };
        let request = async { Ok(self.archive.find_reportable_id(&bytes).await) };
        self.run_request(request)?
    }

    /// Never replaces the file, because another client of a network file system may have cached it.
    fn create_instance_id_file(&self, text: String) -> Result<(), ArchiveError> {
        let bucket = &self.archive.bucket;
        let path = bucket.get_path(INSTANCE_ID_OBJECT);
        let request = bucket.get_store()?.put_opts(&path, text.into(), PutMode::Create.into());
        self.run_request(async { Ok(bucket.run_request(INSTANCE_ID_OBJECT, request).await) })?
            .map(drop)
    }
}
