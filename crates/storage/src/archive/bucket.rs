//! Requests to the object store at one URL, with timeouts and classified errors.

use std::fmt::{self, Display};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use crossbeam_channel::Receiver;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{GetOptions, ObjectStore, ObjectStoreExt, RetryConfig};
use tokio::runtime::Runtime;
use tokio::task::AbortHandle;
use url::Url;

use super::{ArchiveError, ArchiveFault};

const RUNTIME_THREAD_COUNT: usize = 4;
/// The callers retry too: a client on another node, and the archiver in its next round.
const MAX_RETRIES: usize = 3;

/// One of these must be set. Without any, the library would query the instance metadata service,
/// which outside a cloud turns a forgotten variable into timeouts.
const CREDENTIAL_SOURCES: [AmazonS3ConfigKey; 5] = [
    AmazonS3ConfigKey::AccessKeyId,
    AmazonS3ConfigKey::WebIdentityTokenFile,
    AmazonS3ConfigKey::ContainerCredentialsRelativeUri,
    AmazonS3ConfigKey::ContainerCredentialsFullUri,
    AmazonS3ConfigKey::MetadataEndpoint,
];

/// Consecutive bytes of an object.
pub(crate) struct ObjectPart {
    pub bytes: Bytes,
    pub object_bytes: u64,
}

pub(crate) struct Bucket {
    url: Url,
    prefix: Path,
    timeout: Duration,
    /// Built on first use, so that reading local files needs no credentials.
    store: OnceLock<Result<Arc<dyn ObjectStore>, String>>,
    runtime: OnceLock<Runtime>,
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
        let store = store.map_or_else(OnceLock::new, |store| Ok(store).into());
        Ok(Arc::new(Self { url, prefix, timeout, store, runtime: OnceLock::new() }))
    }

    pub fn get_url(&self, name: &str) -> String {
        format!("{}/{name}", self.url.as_str().trim_end_matches('/')).trim_end_matches('/').into()
    }

    pub fn find_directory(&self) -> Option<PathBuf> {
        self.url.to_file_path().ok().filter(|_| self.url.scheme() == "file")
    }

    /// The endpoint and the bucket, without the prefix.
    pub fn describe_s3_bucket(&self) -> String {
        let endpoint = AmazonS3Builder::from_env().get_config_value(&AmazonS3ConfigKey::Endpoint);
        format!("{}/{}", endpoint.unwrap_or_default(), self.url.authority())
    }

    pub fn get_path(&self, name: &str) -> Path {
        self.prefix.parts().chain(Path::from(name).parts()).collect()
    }

    pub fn get_store(&self) -> Result<&Arc<dyn ObjectStore>, ArchiveError> {
        let store = self.store.get_or_init(|| match self.find_directory() {
            Some(_) => Ok(Arc::new(LocalFileSystem::new().with_fsync(true))),
            None => build_s3_store(AmazonS3Builder::from_env().with_url(self.url.as_str())),
        });
        store.as_ref().map_err(|detail| self.build_error(ArchiveFault::Misconfigured, "", detail))
    }

    pub fn build_error(
        &self,
        fault: ArchiveFault,
        name: &str,
        detail: impl Display,
    ) -> ArchiveError {
        ArchiveError { fault, url: self.get_url(name), detail: detail.to_string() }
    }

    pub fn get_runtime(&self) -> &Runtime {
        self.runtime.get_or_init(|| {
            let mut builder = tokio::runtime::Builder::new_multi_thread();
            builder.worker_threads(RUNTIME_THREAD_COUNT).thread_name("archive-io").enable_all();
            builder.on_thread_start(crate::worker::lower_thread_priority);
            builder.build().expect("cannot start the archive's threads")
        })
    }

    pub fn spawn_request<T: Send + 'static>(
        &self,
        request: impl Future<Output = T> + Send + 'static,
    ) -> PendingRequest<T> {
        let (sender, result) = crossbeam_channel::bounded(1);
        let task = self.get_runtime().spawn(async move { drop(sender.send(request.await)) });
        PendingRequest { result, task: task.abort_handle() }
    }

    /// Awaits `request`, which concerns the object `name`, until the timeout.
    pub async fn run_request<T>(
        &self,
        name: &str,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T, ArchiveError> {
        let Ok(result) = tokio::time::timeout(self.timeout, request).await else {
            let detail = format!("no complete response within {:?}", self.timeout);
            return Err(self.build_error(ArchiveFault::Slow, name, detail));
        };
        result.map_err(|error| {
            let detail = describe_error(&error);
            self.build_error(classify_error(&error, &detail), name, detail)
        })
    }

    /// The bytes are short or empty if the object ends before `range.end`.
    pub async fn read_range(
        &self,
        name: &str,
        range: Range<u64>,
    ) -> Result<ObjectPart, ArchiveError> {
        let (store, path, start) = (self.get_store()?, self.get_path(name), range.start);
        let request = async {
            match store.get_opts(&path, GetOptions::new().with_range(Some(range))).await {
                Ok(response) => {
                    let object_bytes = response.meta.size;
                    Ok(ObjectPart { bytes: response.bytes().await?, object_bytes })
                }
                // The library has no error variant for a range that starts beyond the object.
                Err(error) if error.to_string().to_lowercase().contains("range") => {
                    let object_bytes = store.head(&path).await?.size;
                    let part = ObjectPart { bytes: Bytes::new(), object_bytes };
                    if object_bytes <= start { Ok(part) } else { Err(error) }
                }
                Err(error) => Err(error),
            }
        };
        self.run_request(name, request).await
    }

    /// The names of the objects and prefixes directly below the prefix `name`.
    pub async fn list_children(&self, name: &str) -> Result<Vec<String>, ArchiveError> {
        // A listing takes one request per 1,000 objects, and the library limits the time of each.
        let listing = self.get_store()?.list_with_delimiter(Some(&self.get_path(name))).await;
        let listing = self.run_request(name, async { listing }).await?;
        let objects = listing.objects.iter().map(|object| &object.location);
        let paths = objects.chain(&listing.common_prefixes);
        Ok(paths.filter_map(|path| path.filename().map(String::from)).collect())
    }
}

impl Drop for Bucket {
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
    result: Receiver<T>,
    task: AbortHandle,
}

impl<T> PendingRequest<T> {
    /// Unlike `Runtime::block_on`, this may be called on a thread of another runtime.
    pub fn wait_for_result(self) -> T {
        self.result.recv().expect("a request to the archive has panicked")
    }
}

impl<T> Drop for PendingRequest<T> {
    fn drop(&mut self) {
        self.task.abort();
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

/// Sends no request.
fn build_s3_store(builder: AmazonS3Builder) -> Result<Arc<dyn ObjectStore>, String> {
    if CREDENTIAL_SOURCES.iter().all(|key| builder.get_config_value(key).is_none()) {
        return Err("no credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, \
                    or AWS_METADATA_ENDPOINT for an instance role"
            .into());
    }
    let retry = RetryConfig { max_retries: MAX_RETRIES, ..RetryConfig::default() };
    // Only an endpoint that the operator sets can be HTTP. The tags authenticate the payload.
    let builder = builder.with_retry(retry).with_allow_http(true).with_unsigned_payload(true);
    Ok(Arc::new(builder.build().map_err(|error| error.to_string())?))
}

/// Keeps only the code of an XML response, whose other fields can repeat the request's credentials.
fn describe_error(error: &(dyn std::error::Error + 'static)) -> String {
    let text = error.to_string();
    let Some((summary, body)) = text.split_once('<') else {
        let causes = std::iter::successors(error.source(), |cause| cause.source());
        let cause = causes.last().map(ToString::to_string).filter(|cause| !text.contains(cause));
        return cause.map_or(text.clone(), |cause| format!("{text}: {cause}"));
    };
    let code = body.split_once("<Code>").and_then(|(_, rest)| rest.split('<').next());
    format!("{summary}{}", code.unwrap_or_default())
}

fn classify_error(error: &object_store::Error, detail: &str) -> ArchiveFault {
    use object_store::Error::{NotFound, PermissionDenied, Unauthenticated};
    // The library exposes an HTTP status only as text.
    let is_throttled = ["429 Too Many", "503 Service"].iter().any(|text| detail.contains(text));
    match error {
        _ if detail.contains("NoSuchBucket") => ArchiveFault::Misconfigured,
        NotFound { .. } => ArchiveFault::Missing,
        PermissionDenied { .. } | Unauthenticated { .. } => ArchiveFault::Denied,
        _ if detail.contains("403 Forbidden") => ArchiveFault::Denied,
        _ if is_throttled => ArchiveFault::Throttled,
        _ => ArchiveFault::Unavailable,
    }
}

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

    #[test]
    fn missing_credentials_are_an_error_before_any_request() {
        let builder = AmazonS3Builder::new().with_url("s3://b").with_endpoint("http://127.0.0.1");
        assert!(build_s3_store(builder).unwrap_err().contains("AWS_ACCESS_KEY_ID"));
    }

    #[test]
    fn an_error_response_is_reduced_to_its_code() {
        let text = "403: <Error><Code>InvalidToken</Code><Token-0>secret</Token-0></Error>";
        assert_eq!(describe_error(&std::io::Error::other(text)), "403: InvalidToken");
    }
}
