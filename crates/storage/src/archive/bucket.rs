//! Requests to the object store at one URL, with timeouts and classified errors.

use std::fmt::{self, Display};
use std::io::{Read, Seek, SeekFrom};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use crossbeam_channel::{Receiver, RecvTimeoutError};
use futures::{FutureExt, TryFutureExt, TryStreamExt};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{
    GetOptions, GetResult, GetResultPayload, ListResult, ObjectStore, ObjectStoreExt,
};
use parking_lot::Mutex;
use tokio::runtime::Runtime;
use tokio::task::AbortHandle;
use url::Url;

use super::classification::{classify_error, describe_error, may_be_range_error};
use super::s3::{build_s3_store, normalize_endpoint};
use super::{ArchiveError, ArchiveFault};

const RUNTIME_THREAD_COUNT: usize = 4;
/// Idle ones never end, so this bounds them. Each serves one file operation of a directory.
const MAX_BLOCKING_THREAD_COUNT: usize = 64;
/// A directory's file is read in steps of this length, each of which counts as progress.
const FILE_READ_BYTES: u64 = 1 << 20;
pub(super) const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);

/// A store, and its S3 interface if it has one.
type Stores = (Arc<dyn ObjectStore>, Option<Arc<AmazonS3>>);

/// Consecutive bytes of an object.
pub(crate) struct ObjectPart {
    pub bytes: Bytes,
    pub object_bytes: u64,
}

pub(crate) struct Bucket {
    url: Url,
    prefix: Path,
    /// The longest wait for a response, or for its next bytes.
    pub timeout: Duration,
    /// Built on first use, so that reading local files needs no credentials.
    store: OnceLock<Result<Stores, String>>,
    runtime: Arc<LazyRuntime>,
}

#[derive(Default)]
struct LazyRuntime {
    runtime: OnceLock<Runtime>,
    /// Held while `runtime` is built.
    build_lock: Mutex<()>,
    /// When a transfer of any bucket on this runtime last advanced. They share one link.
    last_progress_time: Mutex<Option<Instant>>,
}

/// Each part of a joined log has a bucket. They share one runtime, which ends with the last of them.
fn get_shared_runtime() -> Arc<LazyRuntime> {
    static SHARED_RUNTIME: Mutex<Weak<LazyRuntime>> = Mutex::new(Weak::new());
    let mut shared = SHARED_RUNTIME.lock();
    let runtime = shared.upgrade().unwrap_or_default();
    *shared = Arc::downgrade(&runtime);
    runtime
}

impl Bucket {
    pub fn new(
        url: &str,
        timeout: Duration,
        store: Option<Arc<dyn ObjectStore>>,
    ) -> Result<Arc<Self>, ArchiveError> {
        // The message omits the URL, which may contain a password.
        let (url, prefix) = parse_url(url).ok_or_else(|| ArchiveError {
            fault: ArchiveFault::Misconfigured,
            url: "URL".into(),
            detail: "expected s3://bucket/prefix or file:///directory, without credentials".into(),
        })?;
        // An injected store may block the runtime's threads.
        let runtime = if store.is_some() { Arc::default() } else { get_shared_runtime() };
        let store = store.map_or_else(OnceLock::new, |store| Ok((store, None)).into());
        Ok(Arc::new(Self { url, prefix, timeout, store, runtime }))
    }

    pub fn get_url(&self, name: &str) -> String {
        format!("{}/{name}", self.url.as_str().trim_end_matches('/')).trim_end_matches('/').into()
    }

    pub fn find_directory(&self) -> Option<PathBuf> {
        self.url.to_file_path().ok().filter(|_| self.url.scheme() == "file")
    }

    /// The endpoint and the bucket, without the prefix.
    pub fn describe_s3_bucket(&self) -> String {
        format!("{}/{}", normalize_endpoint(&AmazonS3Builder::from_env()), self.url.authority())
    }

    pub fn get_path(&self, name: &str) -> Path {
        self.prefix.parts().chain(Path::from(name).parts()).collect()
    }

    pub fn get_store(&self) -> Result<&Arc<dyn ObjectStore>, ArchiveError> {
        let stores = self.store.get_or_init(|| {
            if self.find_directory().is_some() {
                return Ok((Arc::new(LocalFileSystem::new().with_fsync(true)), None));
            }
            let variables = std::env::vars_os()
                .filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()));
            let store = Arc::new(build_s3_store(self.url.as_str(), variables)?);
            Ok((store.clone(), Some(store)))
        });
        let build_error = |detail| self.build_error(ArchiveFault::Misconfigured, "", detail);
        Ok(&stores.as_ref().map_err(build_error)?.0)
    }

    pub fn find_s3_store(&self) -> Option<&Arc<AmazonS3>> {
        self.store.get()?.as_ref().ok()?.1.as_ref()
    }

    pub fn build_error(
        &self,
        fault: ArchiveFault,
        name: &str,
        detail: impl Display,
    ) -> ArchiveError {
        ArchiveError { fault, url: self.get_url(name), detail: detail.to_string() }
    }

    /// Fails if the process lacks threads or descriptors. The next call tries again.
    pub fn get_runtime(&self) -> Result<&Runtime, ArchiveError> {
        let LazyRuntime { runtime: cell, build_lock, .. } = &*self.runtime;
        let _guard = build_lock.lock();
        if let Some(runtime) = cell.get() {
            return Ok(runtime);
        }
        let runtime = build_runtime().map_err(|error| {
            let detail = format!("cannot start the archive's threads: {error}");
            self.build_error(ArchiveFault::Unavailable, "", detail)
        })?;
        Ok(cell.get_or_init(|| runtime))
    }

    pub fn spawn_request<T: Send + 'static>(
        &self,
        request: impl Future<Output = Result<T, ArchiveError>> + Send + 'static,
    ) -> PendingRequest<T> {
        let (sender, result) = crossbeam_channel::bounded(1);
        let task = match self.get_runtime() {
            Ok(runtime) => Some(runtime.spawn(async move { drop(sender.send(request.await)) })),
            Err(error) => {
                drop(sender.send(Err(error)));
                None
            }
        };
        PendingRequest { result, task: task.map(|task| task.abort_handle()) }
    }

    pub fn record_transfer_progress(&self) {
        *self.runtime.last_progress_time.lock() = Some(Instant::now());
    }

    pub fn has_transfer_progress_since(&self, time: Instant) -> bool {
        *self.runtime.last_progress_time.lock() >= Some(time)
    }

    /// Awaits `request`, which concerns the object `name`, until the timeout.
    pub async fn run_request<T>(
        &self,
        name: &str,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T, ArchiveError> {
        let timer = tokio::time::sleep(self.timeout).map(|()| self.timeout);
        self.run_request_until(timer, name, request).await
    }

    /// `timer` yields how long `request` has made no progress.
    pub async fn run_request_until<T>(
        &self,
        timer: impl Future<Output = Duration>,
        name: &str,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T, ArchiveError> {
        let result = tokio::select! {
            biased;
            result = request => result,
            timeout = timer => {
                let detail = format!("no progress within {timeout:?}");
                return Err(self.build_error(ArchiveFault::Slow, name, detail));
            }
        };
        result
            .map_err(|error| self.build_error(classify_error(&error), name, describe_error(&error)))
    }

    /// The bytes are short or empty if the object ends before `range.end`.
    pub async fn read_range(
        &self,
        name: &str,
        range: Range<u64>,
    ) -> Result<ObjectPart, ArchiveError> {
        let (store, path) = (self.get_store()?, self.get_path(name));
        let request = store.get_opts(&path, GetOptions::new().with_range(Some(range.clone())));
        let mut may_be_past_end = false;
        let request = request.inspect_err(|error| may_be_past_end = may_be_range_error(error));
        match self.run_request(name, request).await {
            Err(error) if may_be_past_end => {
                let object_bytes = self.run_request(name, store.head(&path)).await?.size;
                let part = ObjectPart { bytes: Bytes::new(), object_bytes };
                if object_bytes <= range.start { Ok(part) } else { Err(error) }
            }
            Err(error) => Err(error),
            Ok(response) => {
                let object_bytes = response.meta.size;
                Ok(ObjectPart { bytes: self.read_body(name, response).await?, object_bytes })
            }
        }
    }

    /// Applies the timeout to each step, so that it does not limit the length.
    async fn read_body(&self, name: &str, response: GetResult) -> Result<Bytes, ArchiveError> {
        let Range { start, end } = response.range;
        let length = (end - start) as usize;
        let mut body = Vec::with_capacity(length);
        match response.payload {
            GetResultPayload::Stream(mut stream) => {
                while body.len() <= length
                    && let Some(bytes) = self.run_request(name, stream.try_next()).await?
                {
                    body.extend_from_slice(&bytes);
                    self.record_transfer_progress();
                }
            }
            // The library's stream of a file has steps of only 8 KiB.
            GetResultPayload::File(mut file, _) => {
                for offset in (start..end).step_by(FILE_READ_BYTES as usize) {
                    let step = tokio::task::spawn_blocking(move || {
                        file.seek(SeekFrom::Start(offset))?;
                        (&file).take(FILE_READ_BYTES.min(end - offset)).read_to_end(&mut body)?;
                        Ok((file, body))
                    });
                    let to_error = |source| object_store::Error::Generic { store: "file", source };
                    let step = async { step.await?.map_err(to_error) };
                    (file, body) = self.run_request(name, step).await?;
                    self.record_transfer_progress();
                }
            }
        }
        if body.len() != length {
            let detail = format!("the response has {} bytes, expected {length}", body.len());
            return Err(self.build_error(ArchiveFault::Unavailable, name, detail));
        }
        Ok(body.into())
    }

    /// The first `max_bytes` of the object, if it exists.
    pub async fn find_object(
        &self,
        name: &str,
        max_bytes: u64,
    ) -> Result<Option<Bytes>, ArchiveError> {
        match self.read_range(name, 0..max_bytes).await {
            Err(error) if error.fault == ArchiveFault::Missing => Ok(None),
            part => Ok(Some(part?.bytes)),
        }
    }

    /// The names of the objects and prefixes directly below the prefix `name`.
    pub async fn list_children(
        &self,
        name: &str,
        retry_duration: Duration,
    ) -> Result<Vec<String>, ArchiveError> {
        let (store, path) = (self.get_store()?, self.get_path(name));
        let list_names = |listing: ListResult| {
            let objects = listing.objects.into_iter().map(|object| object.location);
            objects.chain(listing.common_prefixes).filter_map(|it| it.filename().map(String::from))
        };
        let Some(store) = self.find_s3_store() else {
            // A directory is listed in one step of any length, which therefore has no timeout.
            let listing = store.list_with_delimiter(Some(&path)).await;
            return Ok(list_names(self.run_request(name, async { listing }).await?).collect());
        };
        let prefix = Some(format!("{path}/")).filter(|prefix| prefix != "/");
        let (mut names, mut page_token) = (Vec::new(), None);
        loop {
            let options = PaginatedListOptions {
                delimiter: Some("/".into()),
                page_token,
                ..Default::default()
            };
            let list_page =
                || self.run_request(name, store.list_paginated(prefix.as_deref(), options.clone()));
            let page = retry_request(retry_duration, list_page, |_| {}).await?;
            names.extend(list_names(page.result));
            // Some stores send an empty token with the last page.
            page_token = page.page_token.filter(|token| !token.is_empty());
            if page_token.is_none() {
                return Ok(names);
            }
        }
    }
}

fn build_runtime() -> std::io::Result<Runtime> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.thread_name("archive-io").max_blocking_threads(MAX_BLOCKING_THREAD_COUNT);
    builder.on_thread_start(crate::worker::lower_thread_priority);
    crate::build_runtime_with_blocking_thread(&mut builder, RUNTIME_THREAD_COUNT)
}

/// Repeats `send` after a transient fault, until `max_duration` has passed since the first one.
pub(super) async fn retry_request<T, Request: Future<Output = Result<T, ArchiveError>>>(
    max_duration: Duration,
    send: impl Fn() -> Request,
    on_retry: impl Fn(&ArchiveError),
) -> Result<T, ArchiveError> {
    let mut first_failure_time = None;
    loop {
        let error = match send().await {
            Err(error) if error.fault.is_transient() => error,
            result => return result,
        };
        let duration = first_failure_time.get_or_insert_with(Instant::now).elapsed();
        if duration >= max_duration {
            return Err(error);
        }
        on_retry(&error);
        tokio::time::sleep(duration.clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY)).await;
    }
}

impl Drop for LazyRuntime {
    /// A plain drop of the runtime panics within an async task.
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

impl fmt::Debug for Bucket {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.url.as_str())
    }
}

/// A request in progress. Dropping it cancels the request.
pub(crate) struct PendingRequest<T> {
    result: Receiver<Result<T, ArchiveError>>,
    task: Option<AbortHandle>,
}

impl<T> PendingRequest<T> {
    /// Unlike `Runtime::block_on`, this may be called on a thread of another runtime.
    pub fn wait_for_result(self) -> Result<T, ArchiveError> {
        self.result.recv().expect("a request to the archive has panicked")
    }

    /// Returns `None` if the request still runs after `timeout`.
    pub fn poll_result(&self, timeout: Duration) -> Option<Result<T, ArchiveError>> {
        match self.result.recv_timeout(timeout) {
            Err(RecvTimeoutError::Timeout) => None,
            result => Some(result.expect("a request to the archive has panicked")),
        }
    }
}

impl<T> Drop for PendingRequest<T> {
    fn drop(&mut self) {
        self.task.iter().for_each(AbortHandle::abort);
    }
}

fn parse_url(text: &str) -> Option<(Url, Path)> {
    let url = Url::parse(text).ok()?;
    let is_valid = matches!((url.scheme(), url.host_str()), ("s3", Some(_)) | ("file", None))
        && url.authority() == url.host_str().unwrap_or_default()
        && url.query().or(url.fragment()).is_none();
    let prefix = Path::from_url_path(url.path()).ok()?;
    is_valid.then_some((url, prefix))
}

#[cfg(test)]
mod response_tests;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_invalid_url_is_refused_and_not_repeated() {
        let open = |url| Bucket::new(url, Duration::ZERO, None);
        for url in ["s3://key:secret@b/p", "s3://b?secret", "file://secret", "/secret", "s3:///a"] {
            let error = open(url).unwrap_err();
            assert_eq!(error.fault, ArchiveFault::Misconfigured);
            assert!(!error.to_string().contains("secret"), "{error}");
        }
        assert_eq!(open("s3://b/p/").unwrap().get_path("log/1").as_ref(), "p/log/1");
        assert_eq!(open("file:///a%20b").unwrap().find_directory().unwrap().as_os_str(), "/a b");
    }
}
