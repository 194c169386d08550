//! Downloads and hashes a running node's blocks while the scan replays the earlier ones.

use std::sync::Arc;

use nuvale_client::{BlockPage, Client};
use nuvale_execution::LogRecord;
use nuvale_storage::{MAX_READ_BLOCKS, StoredBlock};
use nuvale_types::{Epoch, Height, VerifyError};
use tokio::runtime::Runtime;
use tokio::sync::mpsc;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio_util::task::AbortOnDropHandle;

pub(super) type SourceError = Box<dyn std::error::Error + Send + Sync>;

/// Each queued page has about 8 MiB at most, and is hashed on its own thread.
const MAX_QUEUED_PAGE_COUNT: usize = 6;

type PendingPage = Result<JoinHandle<Result<Vec<LogRecord>, VerifyError>>, nuvale_client::Error>;

/// Yields the records of each page, from a height up to the node's last block of that epoch.
pub(super) struct Download<'runtime> {
    runtime: &'runtime Runtime,
    pages: mpsc::Receiver<PendingPage>,
    _task: AbortOnDropHandle<()>,
}

impl<'runtime> Download<'runtime> {
    pub fn start(runtime: &'runtime Runtime, client: Client, epoch: Epoch, height: Height) -> Self {
        let (sender, pages) = mpsc::channel(MAX_QUEUED_PAGE_COUNT);
        let task = runtime.spawn(fetch_pages(client, epoch, height, sender));
        Self { runtime, pages, _task: AbortOnDropHandle::new(task) }
    }
}

impl Iterator for Download<'_> {
    type Item = Result<Vec<LogRecord>, SourceError>;

    fn next(&mut self) -> Option<Self::Item> {
        let wait_for_records = |page: PendingPage| Ok(self.runtime.block_on(page?)??);
        self.pages.blocking_recv().map(wait_for_records)
    }
}

async fn fetch_pages(
    client: Client,
    epoch: Epoch,
    mut height: Height,
    sender: mpsc::Sender<PendingPage>,
) {
    let mut is_last = false;
    while !is_last && let Ok(slot) = sender.reserve().await {
        let result = client.read_blocks(epoch, height, MAX_READ_BLOCKS as u32).await;
        let page = result.as_ref().ok();
        is_last = page.is_none_or(|page| page.blocks.is_empty() || page.certificate.is_some());
        height.0 += page.map_or(0, |page| page.blocks.len() as u64);
        slot.send(result.map(|page| spawn_blocking(|| hash_page(page))));
    }
}

fn hash_page(page: BlockPage) -> Result<Vec<LogRecord>, VerifyError> {
    let hash_block = |(block, batches)| {
        Ok(LogRecord::Block(Arc::new(StoredBlock { block, batches }.hash_batches()?)))
    };
    let certificate = page.certificate.map(|it| Ok(LogRecord::Certificate(it.as_shared().clone())));
    page.blocks.into_iter().map(hash_block).chain(certificate).collect()
}
