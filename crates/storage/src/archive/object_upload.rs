//! Writes one object, in parts if it is long. A failed request is repeated without the earlier ones.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use object_store::aws::AmazonS3;
use object_store::local::LocalFileSystem;
use object_store::multipart::{MultipartStore, PartId};
use object_store::path::Path;
use object_store::{
    MultipartId, MultipartUpload, ObjectStoreExt, PutPayload, PutPayloadMut, PutResult,
};
use tokio::task::JoinSet;

use super::bucket::retry_request;
use super::{Archive, ArchiveError, ArchiveFault, Bucket};
use crate::file;

/// A shorter object is uploaded with one request.
const PART_BYTES: usize = 8 << 20;
const MAX_PENDING_PARTS: usize = 4;
/// After a request has failed for this long, the upload is aborted, and the archiver starts again.
const RETRY_DURATION: Duration = Duration::from_secs(60);
const PROGRESS_POLL_INTERVAL: Duration = Duration::from_millis(100);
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
                archive.retry_write(name, &payload, || store.put(&path, payload.clone())).await?
            }
            Some(Multipart::S3(store, id)) => {
                let parts: Vec<_> = self.part_ids.drain(..).flatten().collect();
                let complete = || store.complete_multipart(&path, id, parts.clone());
                archive.retry_write(name, &PutPayload::new(), complete).await?
            }
            Some(Multipart::Directory(_)) => {
                let Some(Multipart::Directory(upload)) = self.multipart.take() else {
                    unreachable!()
                };
                // The task outlasts a timeout, after which the sync may still fail.
                let task = tokio::spawn(complete_directory_upload(upload, path));
                archive.run_write(name, &PutPayload::new(), async { task.await? }).await?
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
                    archive.retry_write(&name, &payload, put_part).await.map(Some)
                })
            }
            Multipart::Directory(upload) => {
                let request = upload.put_part(payload.clone());
                async move { archive.run_write(&name, &payload, request).await.map(|()| None) }
                    .boxed()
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
            let upload =
                self.retry_write(name, &PutPayload::new(), || store.put_multipart(&path)).await?;
            return Ok(Multipart::Directory(upload));
        };
        let id =
            self.retry_write(name, &PutPayload::new(), || store.create_multipart(&path)).await?;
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
        payload: &PutPayload,
        send: impl Fn() -> Request,
    ) -> Result<T, ArchiveError> {
        let report_error = |error: &ArchiveError| {
            self.report_retry(error);
            self.status.lock().is_retrying_write = true;
        };
        let send_write = || self.run_write(name, payload, send());
        let response = retry_request(RETRY_DURATION, send_write, report_error).await?;
        self.status.lock().is_retrying_write = false;
        Ok(response)
    }

    /// The timeout applies to each step of sending `payload`, and then to the response. The buffers of
    /// a socket, a proxy or a directory hide their progress, so it also doubles when it expires.
    async fn run_write<T>(
        &self,
        name: &str,
        payload: &PutPayload,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T, ArchiveError> {
        let raised = self.raised_write_timeout.lock().filter(|(_, end)| Instant::now() < *end);
        let timeout = raised.map_or(self.bucket.timeout, |(timeout, _)| timeout);
        let timer = wait_for_stall(&self.bucket, payload, timeout);
        let result = self.bucket.run_request_until(timer, name, request).await;
        if result.as_ref().is_err_and(|error| error.fault == ArchiveFault::Slow) {
            let doubled = (2 * timeout).min(MAX_TIMEOUT_FACTOR * self.bucket.timeout);
            let end = Instant::now() + RAISED_TIMEOUT_DURATION;
            *self.raised_write_timeout.lock() = Some((doubled, end));
        }
        result.inspect(|_| self.bucket.record_transfer_progress())
    }
}

/// The library leaves its staging file, `PATH#N`, if the sync or the rename of that file fails.
async fn complete_directory_upload(
    mut upload: Box<dyn MultipartUpload>,
    path: Path,
) -> object_store::Result<PutResult> {
    let result = upload.complete().await;
    if result.is_err() {
        let path = LocalFileSystem::new().path_to_filesystem(&path)?;
        let remove_staging_files = move || {
            let prefix = format!("{}#", path.display());
            let mut paths = file::list_directory(path.parent().expect("an object has a prefix"))?;
            paths.retain(|it| it.to_string_lossy().starts_with(&prefix));
            paths.iter().try_for_each(|it| file::remove_file(it))
        };
        if let Err(error) = tokio::task::spawn_blocking(remove_staging_files).await? {
            tracing::warn!(%error, "cannot remove the staging file of a failed upload");
        }
    }
    result
}

/// Returns `timeout` once the upload of `payload` has not advanced for that long. The library has no
/// callback for progress, but its connection holds a reference to just the chunks that it is sending.
async fn wait_for_stall(bucket: &Bucket, payload: &PutPayload, timeout: Duration) -> Duration {
    let (mut last_index, mut last_progress_time) = (None, tokio::time::Instant::now());
    while last_progress_time.elapsed() < timeout {
        tokio::time::sleep(PROGRESS_POLL_INTERVAL.min(timeout)).await;
        let index = payload.iter().position(|chunk| !chunk.is_unique());
        if index != last_index {
            // The first step only fills the socket's buffer, which a hung server permits too.
            if last_index.is_some() {
                bucket.record_transfer_progress();
            }
            (last_index, last_progress_time) = (index, tokio::time::Instant::now());
        }
    }
    timeout
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;
    use crate::archive::{CHUNK_BYTES, FileSet, s3};

    /// Much more than the buffers of two sockets hold.
    const CHUNK_COUNT: usize = 1500;
    const READ_INTERVAL: Duration = Duration::from_millis(3);
    const TIMEOUT: Duration = Duration::from_secs(3);

    /// Sends one request to a server that reads `read_chunk_count` chunks, and responds if that is all.
    /// The paused clock advances by `READ_INTERVAL` per chunk, and runs freely once the server stalls.
    async fn upload_to_slow_server(read_chunk_count: usize) -> Result<(), ArchiveFault> {
        // While a blocking task runs, waiting for a socket does not advance the paused clock.
        let (clock_guard, receiver) = mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || receiver.recv());
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        let _server = tokio::spawn(async move {
            let (mut socket, _) = listener.accept().await.unwrap();
            let mut chunk = vec![0; CHUNK_BYTES];
            for _ in 0..read_chunk_count {
                tokio::time::advance(READ_INTERVAL).await;
                socket.read_exact(&mut chunk).await.unwrap();
            }
            let is_complete = read_chunk_count == CHUNK_COUNT;
            if is_complete {
                let response = b"HTTP/1.1 200 OK\r\netag: 1\r\ncontent-length: 0\r\n\r\n";
                socket.write_all(response).await.unwrap();
            }
            (socket, is_complete.then_some(clock_guard))
        });
        let variables = ["AWS_ENDPOINT_URL", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"];
        let store = s3::build_s3_store("s3://b", variables.map(|it| (it.into(), endpoint.clone())));
        let (store, bucket) = (store.unwrap(), Bucket::new("s3://b", TIMEOUT, None).unwrap());
        let archive = Archive::new(bucket.clone(), String::new(), FileSet::default());
        let payload =
            PutPayload::from_iter((0..CHUNK_COUNT).map(|_| Bytes::from(vec![0; CHUNK_BYTES])));
        let path = bucket.get_path("object");
        let request = archive.run_write("object", &payload, store.put(&path, payload.clone()));
        let (started_at, result) = (tokio::time::Instant::now(), request.await);
        assert!(started_at.elapsed() >= TIMEOUT, "{result:?} after {:?}", started_at.elapsed());
        result.map(drop).map_err(|error| error.fault)
    }

    #[tokio::test(start_paused = true)]
    async fn an_upload_that_advances_outlasts_the_timeout() {
        assert_eq!(upload_to_slow_server(CHUNK_COUNT).await, Ok(()));
    }

    #[tokio::test(start_paused = true)]
    async fn an_upload_that_stalls_times_out() {
        assert_eq!(upload_to_slow_server(10).await, Err(ArchiveFault::Slow));
    }
}
