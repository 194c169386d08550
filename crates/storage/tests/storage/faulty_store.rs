//! A directory as an object store, with a hook before each request.

use std::fmt;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use async_trait::async_trait;
use futures::stream::{self, BoxStream, StreamExt};
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{
    CopyOptions, GetOptions, GetRange, GetResult, GetResultPayload, ListResult, MultipartUpload,
    ObjectMeta, ObjectStore, ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload,
    PutResult, Result, RetryConfig,
};
use parking_lot::Mutex;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Request {
    Read,
    Write,
}

#[derive(Clone, Copy)]
pub enum Response {
    Normal,
    /// A text that starts with an HTTP status gives the S3 client's error for that status.
    Error(&'static str),
    Hang,
    /// The transfer takes this long. A download makes steady progress meanwhile.
    Slow(Duration),
}

type Hook = Box<dyn FnMut(Request, &str, u64) -> Response + Send>;

#[derive(Default)]
pub struct FaultyStore {
    files: LocalFileSystem,
    hook: Mutex<Option<Hook>>,
}

impl FaultyStore {
    pub fn new() -> Arc<Self> {
        Arc::default()
    }

    /// `hook` takes the object's path in the file system.
    pub fn set_hook(&self, mut hook: impl FnMut(Request, &str) -> Response + Send + 'static) {
        self.set_offset_hook(move |request, path, _| hook(request, path));
    }

    /// Like [`Self::set_hook`]. `hook` also takes the offset at which a read starts.
    pub fn set_offset_hook(
        &self,
        hook: impl FnMut(Request, &str, u64) -> Response + Send + 'static,
    ) {
        *self.hook.lock() = Some(Box::new(hook));
    }

    async fn start_write(&self, path: &Path) -> Result<&LocalFileSystem> {
        if let Some(duration) = self.run_hook(Request::Write, path, 0).await? {
            tokio::time::sleep(duration).await;
        }
        Ok(&self.files)
    }

    /// Returns the duration of a slow transfer.
    async fn run_hook(
        &self,
        request: Request,
        path: &Path,
        offset: u64,
    ) -> Result<Option<Duration>> {
        let response =
            self.hook.lock().as_mut().map(|hook| hook(request, &format!("/{path}"), offset));
        match response.unwrap_or(Response::Normal) {
            Response::Normal => Ok(None),
            Response::Slow(duration) => Ok(Some(duration)),
            Response::Error(text) => Err(match text[..3].parse::<u16>() {
                Ok(status) => fetch_status_error(status).await,
                Err(_) => object_store::Error::Generic { store: "test", source: text.into() },
            }),
            Response::Hang => std::future::pending().await,
        }
    }
}

/// Only the library constructs its error type, so a server on loopback responds with `status`.
async fn fetch_status_error(status: u16) -> object_store::Error {
    static CLIENT: LazyLock<AmazonS3> = LazyLock::new(|| {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        std::thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                let lines = BufReader::new(&stream).lines().map_while(std::io::Result::ok);
                let request: String = lines.take_while(|line| !line.is_empty()).collect();
                let status = request.strip_prefix("GET /bucket/").and_then(|it| it.get(..3));
                let headers = "Content-Length: 0\r\nConnection: close";
                write!(stream, "HTTP/1.1 {} Error\r\n{headers}\r\n\r\n", status.unwrap_or("400"))
                    .ok();
            }
        });
        let builder = AmazonS3Builder::new().with_endpoint(endpoint).with_allow_http(true);
        let builder = builder.with_access_key_id("key").with_secret_access_key("secret");
        let retry = RetryConfig { max_retries: 0, ..RetryConfig::default() };
        builder.with_bucket_name("bucket").with_retry(retry).build().unwrap()
    });
    CLIENT.get(&status.to_string().into()).await.unwrap_err()
}

impl fmt::Debug for FaultyStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("FaultyStore")
    }
}

impl fmt::Display for FaultyStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, formatter)
    }
}

#[async_trait]
impl ObjectStore for FaultyStore {
    async fn put_opts(
        &self,
        path: &Path,
        payload: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        self.start_write(path).await?.put_opts(path, payload, options).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.start_write(path).await?.put_multipart_opts(path, options).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let offset =
            if let Some(GetRange::Bounded(range)) = &options.range { range.start } else { 0 };
        let duration = self.run_hook(Request::Read, path, offset).await?;
        let mut response = self.files.get_opts(path, options).await?;
        if let Some(duration) = duration {
            let bytes = self.files.get_range(path, response.range.clone()).await?;
            let steps: Vec<_> = bytes.chunks(1024).map(|step| bytes.slice_ref(step)).collect();
            let delay = duration / steps.len() as u32;
            let delay_step = move |step| async move {
                tokio::time::sleep(delay).await;
                Ok(step)
            };
            response.payload =
                GetResultPayload::Stream(stream::iter(steps).then(delay_step).boxed());
        }
        Ok(response)
    }

    fn delete_stream(
        &self,
        _: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        panic!("a node never deletes an object")
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.files.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.files.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.files.copy_opts(from, to, options).await
    }
}
