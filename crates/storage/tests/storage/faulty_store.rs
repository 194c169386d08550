//! A directory as an object store, with a hook before each request.

use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use futures::stream::BoxStream;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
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
    Error(&'static str),
    Hang,
}

type Hook = Box<dyn FnMut(Request, &str) -> Response + Send>;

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
    pub fn set_hook(&self, hook: impl FnMut(Request, &str) -> Response + Send + 'static) {
        *self.hook.lock() = Some(Box::new(hook));
    }

    async fn run_hook(&self, request: Request, path: &Path) -> Result<&LocalFileSystem> {
        let response = self.hook.lock().as_mut().map(|hook| hook(request, &format!("/{path}")));
        match response.unwrap_or(Response::Normal) {
            Response::Normal => Ok(&self.files),
            Response::Error(text) => {
                Err(object_store::Error::Generic { store: "test", source: text.into() })
            }
            Response::Hang => std::future::pending().await,
        }
    }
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
        self.run_hook(Request::Write, path).await?.put_opts(path, payload, options).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.run_hook(Request::Write, path).await?.put_multipart_opts(path, options).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.run_hook(Request::Read, path).await?.get_opts(path, options).await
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
