//! Reads a source ahead of the comparison, and checks its records on a thread pool, in bounded memory.
//!
//! | Stage | Runs on |
//! |---|---|
//! | Read and form chunks | `audit-reader` |
//! | Decode, hash and forecast the execution | Workers |
//! | Compute the state before each chunk | `audit-splitter` |
//! | Verify signatures and replay | Workers |

use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::{io, thread};

use nuvale_execution::Replay;
use parking_lot::Mutex;
use rayon::ThreadPool;

use crate::AuditError;
use crate::chunk::{Chunk, HashedChunk};
use crate::source::{Content, Item, Items};
use crate::throttle::Throttle;

/// The records of one job. At peak load that is about 900 signatures to verify together.
const CHUNK_BYTES: usize = 1280 << 10;
/// What a record costs besides its batches, as bytes.
const RECORD_OVERHEAD_BYTES: usize = 2048;
/// How many chunks per thread may be past the splitter. One more may precede it.
const CHUNKS_PER_THREAD: usize = 2;
/// The lowest scheduling priority: a node on the same machine gets the processors first.
const WORKER_NICENESS: i32 = 19;

/// `None` marks the end of the source.
type JobResult<T> = Result<Option<Receiver<T>>, AuditError>;

pub(crate) fn build_thread_pool() -> Result<Arc<ThreadPool>, AuditError> {
    let builder = rayon::ThreadPoolBuilder::new().thread_name(|_| "audit-worker".into());
    // Linux applies this to the calling thread alone. A failure only leaves the priority as it is.
    let lower_priority = |_| _ = rustix::process::setpriority_process(None, WORKER_NICENESS);
    let pool = builder.start_handler(lower_priority).build();
    pool.map(Arc::new).map_err(|error| AuditError::Thread(io::Error::other(error)))
}

pub(crate) fn get_item_bytes(item: &Item) -> usize {
    let content_bytes = match &item.content {
        Content::EncodedBlock(body) => body.len(),
        Content::Block(stored) => stored.batches.iter().map(|batch| batch.len()).sum(),
        _ => 0,
    };
    RECORD_OVERHEAD_BYTES + content_bytes
}

/// Yields the chunks of one source in order. Dropping it ends the reader thread.
pub(crate) struct Pipeline {
    chunks: Receiver<JobResult<Chunk>>,
    pool: Arc<ThreadPool>,
    source_count: usize,
    throttle: Arc<Mutex<Throttle>>,
}

impl Pipeline {
    /// `items` continue `replay`.
    pub fn start(
        items: Items,
        replay: Replay,
        pool: Arc<ThreadPool>,
        source_count: usize,
        throttle: Arc<Mutex<Throttle>>,
    ) -> Result<Self, AuditError> {
        let thread_count = pool.current_num_threads().div_ceil(source_count);
        let (sender, chunks) = sync_channel(CHUNKS_PER_THREAD * thread_count);
        let (hashed_sender, hashed_chunks) = sync_channel(thread_count);
        let reader =
            Reader { items, pool: pool.clone(), throttle: throttle.clone(), sender: hashed_sender };
        spawn_thread("audit-reader", move || reader.run())?;
        let splitter_pool = pool.clone();
        let split = move || split_replay(replay, hashed_chunks, &splitter_pool, &sender);
        spawn_thread("audit-splitter", split)?;
        Ok(Self { chunks, pool, source_count, throttle })
    }

    /// Discards what is read so far, and continues with `items`.
    pub fn restart(&mut self, items: Items, replay: Replay) -> Result<(), AuditError> {
        let (pool, throttle) = (self.pool.clone(), self.throttle.clone());
        *self = Self::start(items, replay, pool, self.source_count, throttle)?;
        Ok(())
    }

    /// Must not be called after a chunk that failed to replay.
    pub fn read_chunk(&mut self) -> Result<Option<Chunk>, AuditError> {
        // Only the explicit end counts, so that a reader's panic cannot pass for a short ledger.
        let job = self.chunks.recv().expect("the reader thread has panicked")?;
        Ok(job.map(|job| job.recv().expect("a worker thread has panicked")))
    }

    /// Freeing short blocks would take the comparing thread longer than comparing them.
    pub fn drop_on_worker(&self, value: impl Send + 'static) {
        self.pool.spawn(move || drop(value));
    }
}

struct Reader {
    items: Items,
    pool: Arc<ThreadPool>,
    throttle: Arc<Mutex<Throttle>>,
    sender: SyncSender<JobResult<HashedChunk>>,
}

impl Reader {
    /// Sends chunks up to an error or the end.
    fn run(mut self) {
        let (mut chunk, mut chunk_bytes) = (Vec::new(), 0);
        let end = loop {
            match self.items.next() {
                Some(Ok(item)) => {
                    chunk_bytes += get_item_bytes(&item);
                    chunk.push(item);
                }
                Some(Err(error)) => break Err(error),
                None => break Ok(None),
            }
            if chunk_bytes >= CHUNK_BYTES {
                let next_chunk = Vec::with_capacity(2 * chunk.len());
                let job = self.spawn_hashing(std::mem::replace(&mut chunk, next_chunk));
                if self.sender.send(job).is_err() {
                    return;
                }
                self.throttle.lock().wait_after_read(std::mem::take(&mut chunk_bytes));
            }
        };
        let last_chunk = (!chunk.is_empty()).then(|| self.spawn_hashing(chunk));
        // The receiver is gone if the audit has ended early.
        let _ = last_chunk.into_iter().chain([end]).try_for_each(|chunk| self.sender.send(chunk));
    }

    fn spawn_hashing(&self, items: Vec<Item>) -> JobResult<HashedChunk> {
        Ok(Some(spawn_job(&self.pool, || HashedChunk::hash_items(items))))
    }
}

/// Gives each chunk its state before any earlier chunk is verified. That state is right if all of
/// those are valid, and otherwise the audit ends before it uses the chunk's result.
fn split_replay(
    mut replay: Replay,
    hashed_chunks: Receiver<JobResult<HashedChunk>>,
    pool: &ThreadPool,
    sender: &SyncSender<JobResult<Chunk>>,
) {
    for job in hashed_chunks {
        let mut has_failed = false;
        let spawn_verification = |job: Receiver<HashedChunk>| {
            let mut chunk = job.recv().expect("a worker thread has panicked");
            let (part, result) = replay.split_part(&chunk.records, chunk.forecast.take());
            has_failed = result.is_err();
            let epochs = replay.state().epochs().clone();
            spawn_job(pool, move || chunk.verify_items(part, &epochs))
        };
        if sender.send(job.map(|job| job.map(spawn_verification))).is_err() || has_failed {
            return;
        }
    }
}

fn spawn_job<T: Send + 'static>(
    pool: &ThreadPool,
    job: impl FnOnce() -> T + Send + 'static,
) -> Receiver<T> {
    let (sender, receiver) = sync_channel(1);
    pool.spawn_fifo(move || drop(sender.send(job())));
    receiver
}

fn spawn_thread(name: &str, run: impl FnOnce() + Send + 'static) -> Result<(), AuditError> {
    thread::Builder::new().name(name.into()).spawn(run).map(drop).map_err(AuditError::Thread)
}
