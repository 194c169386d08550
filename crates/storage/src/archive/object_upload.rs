//! Writes one object, in parts if it is long. A failed request is repeated without the earlier ones.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use object_store::aws::AmazonS3;
use object_store::multipart::{MultipartStore, PartId};
use object_store::{MultipartId, MultipartUpload, ObjectStoreExt, PutPayloadMut};
use tokio::task::JoinSet;

use super::bucket::retry_request;
use super::{Archive, ArchiveError, ArchiveFault};

/// A shorter object is uploaded with one request.
const PART_BYTES: usize = 8 << 20;
const MAX_PENDING_PARTS: usize = 4;
/// After a request has failed for this long, the upload is aborted, and the archiver starts again.
const RETRY_DURATION: Duration = Duration::from_secs(60);
const MAX_TIMEOUT_FACTOR: u32 = 64;
const RAISED_TIMEOUT_DURATION: Duration = Duration::from_secs(3600);

enum Multipart {
    /// Only this interface of the library can send a part again.
    S3(Arc<AmazonS3>, MultipartId),
    Directory(Box<dyn MultipartUpload>),
}

/// Dropping it before [`ObjectUpload::finish`] leaves the parts to [`Archive::abort_uploads`].
pub(super) struct ObjectUpload {
    archive: Arc<Archive>,
    name: String,
    buffer: PutPayloadMut,
    multipart: Option<Multipart>,
    pending_parts: JoinSet<(usize, Result<Option<PartId>, ArchiveError>)>,
    part_ids: Vec<Option<PartId>>,
}

impl ObjectUpload {
    pub fn new(archive: Arc<Archive>, name: String) -> Self {
        let (buffer, multipart, pending_parts, part_ids) = Default::default();
        Self { archive, name, buffer, multipart, pending_parts, part_ids }
    }

    pub async fn write(&mut self, bytes: Bytes) -> Result<(), ArchiveError> {
        if self.buffer.content_length() >= PART_BYTES {
            self.send_part().await?;
        }
        self.buffer.push(bytes);
        Ok(())
    }

    pub async fn finish(mut self) -> Result<(), ArchiveError> {
        if self.multipart.is_some() {
            self.send_part().await?;
            self.wait_for_parts(0).await?;
        }
        let (archive, name) = (&self.archive, &self.name);
        let (store, path) = (archive.bucket.get_store()?, archive.bucket.get_path(name));
        match &mut self.multipart {
            None => {
                let payload = std::mem::take(&mut self.buffer).freeze();
                archive.retry_write(name, || store.put(&path, payload.clone())).await?
            }
            Some(Multipart::S3(store, id)) => {
                let parts: Vec<_> = self.part_ids.drain(..).flatten().collect();
                let complete = || store.complete_multipart(&path, id, parts.clone());
                archive.retry_write(name, complete).await?
            }
            Some(Multipart::Directory(upload)) => {
                archive.run_write(name, upload.complete()).await?
            }
        };
        self.multipart = None;
        Ok(())
    }

    async fn send_part(&mut self) -> Result<(), ArchiveError> {
        self.wait_for_parts(MAX_PENDING_PARTS - 1).await?;
        let (archive, name, index) = (self.archive.clone(), self.name.clone(), self.part_ids.len());
        let payload = std::mem::take(&mut self.buffer).freeze();
        let multipart = match &mut self.multipart {
            Some(multipart) => multipart,
            absent => absent.insert(archive.start_multipart(&name).await?),
        };
        let request = match multipart {
            Multipart::S3(store, id) => {
                let (store, id, path) = (store.clone(), id.clone(), archive.bucket.get_path(&name));
                Box::pin(async move {
                    let put_part = || store.put_part(&path, &id, index, payload.clone());
                    archive.retry_write(&name, put_part).await.map(Some)
                })
            }
            Multipart::Directory(upload) => {
                let request = upload.put_part(payload);
                async move { archive.run_write(&name, request).await.map(|()| None) }.boxed()
            }
        };
        self.pending_parts.spawn(async move { (index, request.await) });
        self.part_ids.push(None);
        Ok(())
    }

    async fn wait_for_parts(&mut self, max_pending_count: usize) -> Result<(), ArchiveError> {
        while self.pending_parts.len() > max_pending_count
            && let Some(result) = self.pending_parts.join_next().await
        {
            let (index, part_id) = result.expect("the upload of a part has panicked");
            self.part_ids[index] = part_id?;
        }
        Ok(())
    }
}

impl Drop for ObjectUpload {
    fn drop(&mut self) {
        if let Some(Multipart::S3(_, id)) = self.multipart.take() {
            self.archive.unfinished_uploads.lock().push((self.name.clone(), id));
        }
    }
}

impl Archive {
    async fn start_multipart(&self, name: &str) -> Result<Multipart, ArchiveError> {
        let (store, path) = (self.bucket.get_store()?, self.bucket.get_path(name));
        let Some(store) = self.bucket.find_s3_store() else {
            let upload = self.retry_write(name, || store.put_multipart(&path)).await?;
            return Ok(Multipart::Directory(upload));
        };
        let id = self.retry_write(name, || store.create_multipart(&path)).await?;
        Ok(Multipart::S3(store.clone(), id))
    }

    /// Discards the parts of failed uploads. While the store fails, they wait for the next call.
    pub(super) async fn abort_uploads(&self) {
        let Some(store) = self.bucket.find_s3_store() else { return };
        let find_last = || self.unfinished_uploads.lock().last().cloned();
        while let Some((name, id)) = find_last() {
            let path = self.bucket.get_path(&name);
            match self.bucket.run_request(&name, store.abort_multipart(&path, &id)).await {
                Err(error) if error.fault.is_transient() => return,
                _ => drop(self.unfinished_uploads.lock().pop()),
            }
        }
    }

    async fn retry_write<T, Request: Future<Output = object_store::Result<T>>>(
        &self,
        name: &str,
        send: impl Fn() -> Request,
    ) -> Result<T, ArchiveError> {
        let report_error = |error: &ArchiveError| {
            self.report_retry(error);
            self.status.lock().is_failing = true;
        };
        retry_request(RETRY_DURATION, || self.run_write(name, send()), report_error).await
    }

    /// The library does not show how much of a request it has sent. So that no link is too slow, the
    /// timeout doubles when it expires.
    async fn run_write<T>(
        &self,
        name: &str,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T, ArchiveError> {
        let raised = self.raised_write_timeout.lock().filter(|(_, end)| Instant::now() < *end);
        let timeout = raised.map_or(self.bucket.timeout, |(timeout, _)| timeout);
        let result = self.bucket.run_request_within(timeout, name, request).await;
        if result.as_ref().is_err_and(|error| error.fault == ArchiveFault::Slow) {
            let doubled = (2 * timeout).min(MAX_TIMEOUT_FACTOR * self.bucket.timeout);
            let end = Instant::now() + RAISED_TIMEOUT_DURATION;
            *self.raised_write_timeout.lock() = Some((doubled, end));
        }
        result
    }
}
