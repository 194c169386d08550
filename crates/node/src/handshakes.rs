//! Bounds the connections that are not authenticated yet, so that they cannot lock out one with a key.
//!
//! At the limit, a new connection replaces one whose client has stalled, and otherwise waits. Once many
//! have occupied a slot without a result, new connections stop waiting and replace any handshake.

use std::cmp::Reverse;
use std::net::IpAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::task::{AbortHandle, Id, JoinSet};
use tokio::time::timeout;

/// A client has stalled if its `ClientHello` takes this long...
const HELLO_STALL_TIME: Duration = Duration::from_millis(250);
/// ...or the rest of its handshake this long.
const FINISH_STALL_TIME: Duration = Duration::from_secs(2);
/// A quicker failure, such as a client's measurement of the round trip, delays no other connection.
const MIN_COUNTED_DURATION: Duration = Duration::from_millis(100);
/// How long new connections replace any handshake.
const FLOOD_DURATION: Duration = Duration::from_secs(30);

/// What a handshake's task reports. It detects a stall itself, so a busy node takes no client for stalled.
#[derive(Default)]
pub struct HandshakeProgress {
    is_stalled: AtomicBool,
    on_stall: Arc<Notify>,
}

impl HandshakeProgress {
    pub async fn await_hello<T>(&self, step: impl Future<Output = T>) -> T {
        self.await_step(step, HELLO_STALL_TIME).await
    }

    pub async fn await_finish<T>(&self, step: impl Future<Output = T>) -> T {
        self.await_step(step, FINISH_STALL_TIME).await
    }

    async fn await_step<T>(&self, step: impl Future<Output = T>, stall_time: Duration) -> T {
        let mut step = pin!(step);
        if let Ok(output) = timeout(stall_time, &mut step).await {
            return output;
        }
        self.is_stalled.store(true, Relaxed);
        self.on_stall.notify_one();
        let output = step.await;
        self.is_stalled.store(false, Relaxed);
        output
    }
}

struct Slot {
    source: Option<IpAddr>,
    started_at: Instant,
    progress: Arc<HandshakeProgress>,
    task: AbortHandle,
}

pub struct Handshakes<T> {
    max_count: usize,
    tasks: JoinSet<Option<T>>,
    slots: HashMap<Id, Slot>,
    on_stall: Arc<Notify>,
    /// Its socket is still open.
    aborted_task_id: Option<Id>,
    /// The slow failures for which another connection has waited, since the last flood.
    failure_count: usize,
    flood_end_time: Instant,
}

impl<T: Send + 'static> Handshakes<T> {
    pub fn new(max_count: usize) -> Self {
        Self {
            max_count,
            tasks: JoinSet::new(),
            slots: HashMap::default(),
            on_stall: Arc::default(),
            aborted_task_id: None,
            failure_count: 0,
            flood_end_time: Instant::now(),
        }
    }

    pub fn has_free_slot(&self) -> bool {
        self.slots.len() < self.max_count
    }

    pub fn start_handshake<F: Future<Output = Option<T>> + Send + 'static>(
        &mut self,
        source: Option<IpAddr>,
        runtime: &Handle,
        handshake: impl FnOnce(Arc<HandshakeProgress>) -> F,
    ) {
        let on_stall = self.on_stall.clone();
        let progress = Arc::new(HandshakeProgress { on_stall, ..Default::default() });
        let task = self.tasks.spawn_on(handshake(progress.clone()), runtime);
        self.slots.insert(task.id(), Slot { source, started_at: Instant::now(), progress, task });
    }

    /// Ends one handshake, if any may be replaced. It prefers the address that has the most.
    pub fn evict_handshake(&mut self) {
        if self.aborted_task_id.is_some() {
            return;
        }
        let is_flooded = Instant::now() < self.flood_end_time;
        let candidates =
            self.slots.values().filter(|slot| is_flooded || slot.progress.is_stalled.load(Relaxed));
        let mut counts = HashMap::<_, usize>::default();
        candidates.clone().for_each(|slot| *counts.entry(slot.source).or_default() += 1);
        let selected = candidates.max_by_key(|Slot { source, started_at, progress, .. }| {
            let is_stalled = progress.is_stalled.load(Relaxed);
            (counts[source], is_stalled, Reverse(*started_at))
        });
        self.aborted_task_id =
            selected.inspect(|slot| slot.task.abort()).map(|slot| slot.task.id());
    }

    /// Waits until a handshake ends or stalls, and returns its result if it has succeeded. Cancel safe.
    pub async fn wait_for_change(&mut self, is_slot_awaited: bool) -> Option<T> {
        let outcome = tokio::select! {
            Some(outcome) = self.tasks.join_next_with_id() => outcome,
            () = self.on_stall.notified() => return None,
        };
        let (task_id, result) = outcome.unwrap_or_else(|error| (error.id(), None));
        self.aborted_task_id.take_if(|aborted| *aborted == task_id);
        let slot = self.slots.remove(&task_id)?;
        if is_slot_awaited && result.is_none() && slot.started_at.elapsed() >= MIN_COUNTED_DURATION
        {
            self.failure_count += 1;
        }
        if self.failure_count > self.max_count / 2 {
            (self.failure_count, self.flood_end_time) = (0, Instant::now() + FLOOD_DURATION);
        }
        result
    }
}
