//! Reads a source ahead of the replay, and checks its records on a thread pool, in bounded memory.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::{io, thread, vec};

use nuvale_types::{EpochChain, VerifyError};
use parking_lot::Mutex;
use rayon::ThreadPool;

use crate::AuditError;
use crate::source::{Content, Item, Items};
use crate::throttle::Throttle;
use crate::verify::{CheckedItem, check_items};

/// The records of one job. At peak load that is about 1,500 signatures to verify together.
const CHUNK_BYTES: usize = 2 << 20;
/// What a record costs besides its batches, as bytes.
const RECORD_OVERHEAD_BYTES: usize = 2048;
/// How many jobs per thread may be waiting, running or finished.
const CHUNKS_PER_THREAD: usize = 3;
/// The lowest scheduling priority: a node on the same machine gets the processors first.
const WORKER_NICENESS: i32 = 19;

type ChunkResult = Result<Receiver<Vec<CheckedItem>>, AuditError>;

pub(crate) fn build_thread_pool() -> Result<Arc<ThreadPool>, AuditError> {
    let builder = rayon::ThreadPoolBuilder::new().thread_name(|_| "audit-worker".into());
    // Linux applies this to the calling thread alone. A failure only leaves the priority as it is.
    let lower_priority = |_| _ = rustix::process::setpriority_process(None, WORKER_NICENESS);
    let pool = builder.start_handler(lower_priority).build();
    pool.map(Arc::new).map_err(|error| AuditError::Thread(io::Error::other(error)))
}

pub(crate) fn get_item_bytes(item: &Item) -> usize {
    let batches =
        if let Content::Block(stored) = &item.content { &stored.batches[..] } else { &[] };
    RECORD_OVERHEAD_BYTES + batches.iter().map(|batch| batch.len()).sum::<usize>()
}

/// Yields the items of one source in order. Dropping it ends the reader thread.
pub(crate) struct Pipeline {
    chunks: Receiver<ChunkResult>,
    current_chunk: vec::IntoIter<CheckedItem>,
    /// The epochs that the replay has proven, which lag behind the records that workers check.
    epochs: Arc<Mutex<EpochChain>>,
    pool: Arc<ThreadPool>,
    source_count: usize,
    throttle: Arc<Mutex<Throttle>>,
}

impl Pipeline {
    pub fn start(
        items: Items,
        epochs: EpochChain,
        pool: Arc<ThreadPool>,
        source_count: usize,
        throttle: Arc<Mutex<Throttle>>,
    ) -> Result<Self, AuditError> {
        let thread_count = pool.current_num_threads().div_ceil(source_count);
        let (sender, chunks) = sync_channel(CHUNKS_PER_THREAD * thread_count);
        let epochs = Arc::new(Mutex::new(epochs));
        let reader = Reader {
            items,
            epochs: epochs.clone(),
            pool: pool.clone(),
            throttle: throttle.clone(),
            sender,
        };
        let thread = thread::Builder::new().name("audit-reader".into());
        thread.spawn(move || reader.run()).map_err(AuditError::Thread)?;
        Ok(Self {
            chunks,
            current_chunk: vec::IntoIter::default(),
            epochs,
            pool,
            source_count,
            throttle,
        })
    }

    /// Discards what is read so far, and continues with `items`.
    pub fn restart(&mut self, items: Items, epochs: EpochChain) -> Result<(), AuditError> {
        let (pool, throttle) = (self.pool.clone(), self.throttle.clone());
        *self = Self::start(items, epochs, pool, self.source_count, throttle)?;
        Ok(())
    }

    /// `epochs` are those that the items before this one prove.
    pub fn read_item(&mut self, epochs: &EpochChain) -> Result<Option<CheckedItem>, AuditError> {
        while self.current_chunk.len() == 0 {
            // Only the explicit end counts, so that a reader's panic cannot pass for a short ledger.
            let chunk = self.chunks.recv().expect("the reader thread has panicked")?;
            let items = chunk.recv().expect("a worker thread has panicked");
            if items.is_empty() {
                return Ok(None);
            }
            self.current_chunk = items.into_iter();
        }
        if let Some(Err(VerifyError::UnknownEpoch(_))) = self.current_chunk.as_slice()[0].record {
            *self.epochs.lock() = epochs.clone();
            let items = self.current_chunk.by_ref().map(|checked| checked.item).collect();
            self.current_chunk = check_items(items, epochs).into_iter();
        }
        Ok(self.current_chunk.next())
    }
}

struct Reader {
    items: Items,
    epochs: Arc<Mutex<EpochChain>>,
    pool: Arc<ThreadPool>,
    throttle: Arc<Mutex<Throttle>>,
    sender: SyncSender<ChunkResult>,
}

impl Reader {
    /// Sends chunks up to an error or an empty chunk, which marks the end.
    fn run(mut self) {
        let (mut chunk, mut chunk_bytes) = (Vec::new(), 0);
        let end = loop {
            match self.items.next() {
                Some(Ok(item)) => {
                    chunk_bytes += get_item_bytes(&item);
                    chunk.push(item);
                }
                Some(Err(error)) => break Err(error),
                None => break Ok(self.spawn_job(Vec::new())),
            }
            if chunk_bytes >= CHUNK_BYTES {
                if self.sender.send(Ok(self.spawn_job(std::mem::take(&mut chunk)))).is_err() {
                    return;
                }
                self.throttle.lock().wait_after_read(std::mem::take(&mut chunk_bytes));
            }
        };
        let last_chunk = (!chunk.is_empty()).then(|| Ok(self.spawn_job(chunk)));
        // The receiver is gone if the audit has ended early.
        let _ = last_chunk.into_iter().chain([end]).try_for_each(|chunk| self.sender.send(chunk));
    }

    fn spawn_job(&self, items: Vec<Item>) -> Receiver<Vec<CheckedItem>> {
        let (epochs, (sender, receiver)) = (self.epochs.clone(), sync_channel(1));
        self.pool.spawn_fifo(move || {
            let epochs = epochs.lock().clone();
            drop(sender.send(check_items(items, &epochs)));
        });
        receiver
    }
}
