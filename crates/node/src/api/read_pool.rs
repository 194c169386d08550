//! The threads on which clients' reads use the disk. They run nothing else, and at a lower priority
//! than the node's other threads, so no vote, verification or catch-up waits behind a read.

use std::collections::VecDeque;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use nuvale_types::BargingMutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

/// Each has one read of the disk in progress, so this is also the queue depth of reads.
const THREAD_COUNT: usize = 16;
/// For the proofs that appends need, which wait behind no other read.
const APPEND_THREAD_COUNT: usize = 8;
/// Against a thread of the default priority, a read gets a quarter of a contended core. Less
/// would delay commits, which wait for a read that is preempted while it has the index locked.
const NICE_INCREMENT: i32 = 5;
/// One key's reads run outside the pool for at most a fifth of each such period.
pub const INLINE_READ_PERIOD: Duration = Duration::from_millis(50);
/// The same for its lookups of idempotency keys. They are short, and the appends of others wait behind them.
pub const INLINE_LOOKUP_PERIOD: Duration = Duration::from_millis(5);
const INLINE_SHARE_DIVISOR: u32 = 5;

type Job = Box<dyn FnOnce() + Send>;

#[derive(Default)]
struct Queue {
    /// Each job holds a permit of its key, which bounds their number.
    jobs: VecDeque<Job>,
    /// The last gets the next job. Each thread that runs jobs retains several MiB of the allocator's pages.
    idle_threads: Vec<Thread>,
    is_closed: bool,
}

/// Dropping it ends the threads.
pub struct ReadPool(Arc<BargingMutex<Queue>>);

/// How many jobs of one key are queued or running at a time. The others wait outside the pool's
/// queue, so keys take turns, however many reads each has pending.
pub struct ReadShare(Arc<Semaphore>);

/// One job of a [`ReadShare`].
pub type ReadPermit = OwnedSemaphorePermit;

impl ReadShare {
    pub fn new(job_count: usize) -> Self {
        Self(Arc::new(Semaphore::new(job_count)))
    }

    pub fn is_exhausted(&self) -> bool {
        self.0.available_permits() == 0
    }

    pub async fn acquire_permit(&self) -> ReadPermit {
        self.0.clone().acquire_owned().await.expect("the semaphore stays open")
    }
}

/// Bounds the time for which one key's reads occupy the threads that serve all keys' connections.
pub struct InlineReadBudget(BargingMutex<InlinePeriod>);

struct InlinePeriod {
    length: Duration,
    start: Instant,
    used_duration: Duration,
}

impl InlineReadBudget {
    pub fn new(length: Duration, now: Instant) -> Self {
        Self(BargingMutex::new(InlinePeriod { length, start: now, used_duration: Duration::ZERO }))
    }

    /// Runs `read` on this thread, or returns `None` if the current period's budget is exhausted. An excess
    /// is not carried over, because it may be a preemption.
    pub fn try_run_read<T>(
        &self,
        get_time: impl Fn() -> Instant,
        read: impl FnOnce() -> T,
    ) -> Option<T> {
        let start = get_time();
        let mut period = self.0.lock();
        if start >= period.start + period.length {
            (period.start, period.used_duration) = (start, Duration::ZERO);
        }
        if period.used_duration >= period.length / INLINE_SHARE_DIVISOR {
            return None;
        }
        drop(period);
        let value = read();
        let duration = get_time() - start;
        self.0.lock().used_duration += duration;
        Some(value)
    }
}

impl ReadPool {
    pub fn start() -> io::Result<Self> {
        Self::start_threads(THREAD_COUNT)
    }

    pub fn start_for_appends() -> io::Result<Self> {
        Self::start_threads(APPEND_THREAD_COUNT)
    }

    fn start_threads(thread_count: usize) -> io::Result<Self> {
        let pool = Self(Arc::default());
        for _ in 0..thread_count {
            let queue = pool.0.clone();
            thread::Builder::new().name("read".into()).spawn(move || {
                lower_thread_priority();
                while let Some(job) = wait_for_job(&queue) {
                    // The panic hook reports a panic, and the call that waits for the job fails.
                    catch_unwind(AssertUnwindSafe(job)).ok();
                }
            })?;
        }
        Ok(pool)
    }

    fn queue_job(&self, job: Job) {
        let mut queue = self.0.lock();
        queue.jobs.push_back(job);
        let idle_thread = queue.idle_threads.pop();
        drop(queue);
        idle_thread.iter().for_each(Thread::unpark);
    }

    /// Runs `read`, whose argument tells it whether this future is still waiting for the result.
    /// If the future is dropped, a queued `read` never starts, and a running one keeps `permit`
    /// until it returns. Returns `None` if `read` panics.
    pub async fn run_read<T: Send + 'static>(
        &self,
        permit: ReadPermit,
        read: impl FnOnce(&(dyn Fn() -> bool + Sync)) -> T + Send + 'static,
    ) -> Option<T> {
        let (sender, result) = oneshot::channel();
        let job = move || {
            if !sender.is_closed() {
                let value = read(&|| !sender.is_closed());
                sender.send(value).ok();
            }
            drop(permit);
        };
        self.queue_job(Box::new(job));
        result.await.ok()
    }
}

impl Drop for ReadPool {
    fn drop(&mut self) {
        let mut queue = self.0.lock();
        queue.is_closed = true;
        queue.idle_threads.iter().for_each(Thread::unpark);
    }
}

/// Returns `None` once the pool is dropped.
fn wait_for_job(queue: &BargingMutex<Queue>) -> Option<Job> {
    let own_thread = thread::current();
    loop {
        let mut queue = queue.lock();
        // `park` can return without a wake-up.
        queue.idle_threads.retain(|thread| thread.id() != own_thread.id());
        if queue.is_closed || !queue.jobs.is_empty() {
            return queue.jobs.pop_front();
        }
        queue.idle_threads.push(own_thread.clone());
        drop(queue);
        thread::park();
    }
}

/// Only Linux gives each thread a nice value of its own.
pub fn lower_thread_priority() {
    if cfg!(target_os = "linux")
        && let Err(error) = rustix::process::nice(NICE_INCREMENT)
    {
        tracing::warn!(%error, "cannot lower the priority of a read thread");
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::sync::mpsc;

    use futures::future::join_all;
    use futures::{FutureExt, poll};
    use parking_lot::Mutex;

    use super::*;

    const MAX_INLINE_DURATION: Duration = Duration::from_millis(10);

    #[test]
    fn inline_reads_stop_at_the_budget_and_resume_in_the_next_period() {
        let now = Cell::new(Instant::now());
        let budget = InlineReadBudget::new(INLINE_READ_PERIOD, now.get());
        let count_reads = |duration| {
            let run_read = |_| budget.try_run_read(|| now.get(), || now.set(now.get() + duration));
            (0..20).map_while(run_read).count()
        };
        assert_eq!(count_reads(MAX_INLINE_DURATION / 4), 4);
        now.set(now.get() + MAX_INLINE_DURATION);
        assert_eq!(count_reads(Duration::ZERO), 0);
        now.set(now.get() + INLINE_READ_PERIOD);
        assert_eq!(count_reads(3 * MAX_INLINE_DURATION), 1);
        now.set(now.get() + INLINE_READ_PERIOD);
        assert_eq!(count_reads(MAX_INLINE_DURATION / 4), 4);
    }

    #[tokio::test]
    async fn a_cancelled_read_is_told_so_and_keeps_its_share_until_it_returns() {
        let (pool, share) = (ReadPool::start_threads(1).unwrap(), ReadShare::new(2));
        let ((started, has_started), (resume, is_resumed)) = (mpsc::channel(), mpsc::channel());
        let read = move |is_awaited: &(dyn Fn() -> bool + Sync)| {
            started.send(is_awaited()).unwrap();
            is_resumed.recv().unwrap();
            started.send(is_awaited()).unwrap();
        };
        let mut running = pool.run_read(share.acquire_permit().await, read).boxed_local();
        assert!(poll!(&mut running).is_pending());
        assert!(has_started.recv().unwrap());
        let (queued_started, has_queued_started) = mpsc::channel();
        let permit = share.acquire_permit().await;
        assert!(pool.run_read(permit, move |_| queued_started.send(())).now_or_never().is_none());

        drop(running);
        assert_eq!(share.0.available_permits(), 0);
        resume.send(()).unwrap();
        assert!(!has_started.recv().unwrap());
        assert!(has_queued_started.recv().is_err());
        assert_eq!(pool.run_read(share.acquire_permit().await, |_| 7).await, Some(7));
    }

    #[tokio::test]
    async fn a_key_with_a_backlog_delays_another_by_its_share_only() {
        let (pool, shares) = (ReadPool::start_threads(1).unwrap(), [2, 2].map(ReadShare::new));
        let order = Arc::new(Mutex::new(Vec::new()));
        let key_indexes = std::iter::repeat_n(0, 20).chain([1]);
        let mut reads = join_all(key_indexes.map(|key_index| {
            let (pool, order) = (&pool, order.clone());
            let read = move |permit| pool.run_read(permit, move |_| order.lock().push(key_index));
            shares[key_index].acquire_permit().then(read)
        }));
        // The lock holds the thread until all reads are pending.
        let guard = order.lock();
        assert!((&mut reads).now_or_never().is_none());
        drop(guard);
        reads.await;
        assert_eq!(order.lock()[..4], [0, 0, 1, 0]);
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn reads_run_at_a_lower_priority_than_their_caller() {
        let get_nice = || rustix::process::getpriority_process(None).unwrap();
        let (before, pool) = (get_nice(), ReadPool::start().unwrap());
        let in_pool = pool
            .run_read(ReadShare::new(1).acquire_permit().await, move |_| get_nice())
            .await
            .unwrap();
        assert_eq!((get_nice(), in_pool), (before, (before + NICE_INCREMENT).min(19)));
    }
}
