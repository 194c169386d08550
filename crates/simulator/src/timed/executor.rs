//! Runs tasks on one thread in simulated time, in an order that depends on nothing but the seed.
//!
//! Tokio's paused clock ticks in milliseconds, and cannot pause or kill a group of tasks.

use std::cell::{Cell, RefCell};
use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use nuvale_flow::Timestamp;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use slab::Slab;

use crate::host::START_TIME;

/// Most timers are shorter than this, and most pending ones are longer.
const SHORT_TIMER_LIMIT: Duration = Duration::from_micros(300);

/// A group of tasks that pause and die together. A task belongs to the process of its parent.
#[derive(Clone, Default)]
pub struct Process(Rc<ProcessState>);

#[derive(Default)]
struct ProcessState {
    is_paused: Cell<bool>,
    /// The tasks that were woken during the pause.
    deferred: RefCell<Vec<TaskKey>>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct TaskKey {
    index: usize,
    /// Tells the task from later ones at the same index.
    serial_number: u64,
}

type TaskFuture = Pin<Box<dyn Future<Output = ()>>>;

struct TaskSlot {
    serial_number: u64,
    process: Process,
    is_queued: bool,
    /// `None` while the task runs.
    future: Option<(TaskFuture, Waker)>,
}

enum Timer {
    Wake(TaskKey),
    Call(Box<dyn FnOnce()>),
}

struct Executor {
    tasks: Slab<TaskSlot>,
    ready: VecDeque<TaskKey>,
    timers: Slab<Timer>,
    /// The time in nanoseconds, the serial number, and the index in `timers`. Short timers have
    /// the first heap, which therefore stays small.
    deadlines: [BinaryHeap<Reverse<(u64, u64, usize)>>; 2],
    serial_number: u64,
    current_task: TaskKey,
    current_process: Process,
    random: Xoshiro256PlusPlus,
}

impl Executor {
    fn new(seed: u64) -> Self {
        Self {
            tasks: Slab::new(),
            ready: VecDeque::new(),
            timers: Slab::new(),
            deadlines: Default::default(),
            serial_number: 0,
            current_task: TaskKey::default(),
            current_process: Process::default(),
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
        }
    }

    fn find_slot(&mut self, key: TaskKey) -> Option<&mut TaskSlot> {
        self.tasks.get_mut(key.index).filter(|slot| slot.serial_number == key.serial_number)
    }

    fn wake_task(&mut self, key: TaskKey) {
        if self.find_slot(key).is_some_and(|slot| !std::mem::replace(&mut slot.is_queued, true)) {
            self.ready.push_back(key);
        }
    }
}

thread_local! {
    static EXECUTOR: RefCell<Executor> = RefCell::new(Executor::new(0));
    static NOW: Cell<Timestamp> = const { Cell::new(START_TIME) };
}

impl Wake for TaskKey {
    fn wake(self: Arc<Self>) {
        wake_task(*self);
    }
}

fn wake_task(key: TaskKey) {
    EXECUTOR.with_borrow_mut(|executor| executor.wake_task(key));
}

pub fn read_time() -> Timestamp {
    NOW.get()
}

/// A uniform value: for `f64`, from 0 to 1.
pub fn draw_random<T>() -> T
where
    rand::distr::StandardUniform: rand::distr::Distribution<T>,
{
    EXECUTOR.with_borrow_mut(|executor| executor.random.random())
}

/// Runs `main` and the tasks that it spawns until `main` completes.
pub fn run_to_completion<T: 'static>(seed: u64, main: impl Future<Output = T> + 'static) -> T {
    /// Drops the tasks while the thread-local values that their destructors use still exist.
    struct Cleanup;
    impl Drop for Cleanup {
        fn drop(&mut self) {
            drop(EXECUTOR.replace(Executor::new(0)));
        }
    }
    let _cleanup = Cleanup;
    drop(EXECUTOR.replace(Executor::new(seed)));
    NOW.set(START_TIME);
    let result = Rc::new(Cell::new(None));
    let sender = result.clone();
    spawn_task(async move { sender.set(Some(main.await)) }).detach();
    loop {
        while let Some(key) = EXECUTOR.with_borrow_mut(|executor| executor.ready.pop_front()) {
            poll_task(key);
        }
        if let Some(result) = result.take() {
            return result;
        }
        fire_next_timer();
    }
}

fn poll_task(key: TaskKey) {
    let taken = EXECUTOR.with_borrow_mut(|executor| {
        let slot = executor.find_slot(key)?;
        if slot.process.0.is_paused.get() {
            slot.process.0.deferred.borrow_mut().push(key);
            return None;
        }
        slot.is_queued = false;
        let future = slot.future.take();
        executor.current_process = slot.process.clone();
        executor.current_task = key;
        future
    });
    let Some((mut future, waker)) = taken else { return };
    if future.as_mut().poll(&mut Context::from_waker(&waker)).is_ready() {
        return drop(Task(key));
    }
    let mut pending = Some((future, waker));
    // A task that has cancelled itself has no slot any more.
    EXECUTOR.with_borrow_mut(|executor| {
        if let Some(slot) = executor.find_slot(key) {
            slot.future = pending.take();
        }
    });
}

fn fire_next_timer() {
    let timer = EXECUTOR.with_borrow_mut(|executor| {
        let [short, long] = &mut executor.deadlines;
        let deadlines = if short.peek() > long.peek() { short } else { long };
        let Reverse((time_ns, _, index)) =
            deadlines.pop().expect("the main task waits, so a timer must exist");
        NOW.set(NOW.get().max(Duration::from_nanos(time_ns)));
        executor.timers.remove(index)
    });
    match timer {
        Timer::Wake(key) => wake_task(key),
        Timer::Call(callback) => callback(),
    }
}

fn add_timer(time: Timestamp, timer: Timer) {
    EXECUTOR.with_borrow_mut(|executor| {
        executor.serial_number += 1;
        let index = executor.timers.insert(timer);
        let deadlines = &mut executor.deadlines[usize::from(time > NOW.get() + SHORT_TIMER_LIMIT)];
        deadlines.push(Reverse((time.as_nanos() as u64, executor.serial_number, index)));
    });
}

/// Runs `callback` at `time`, outside of every process.
pub fn call_at(time: Timestamp, callback: impl FnOnce() + 'static) {
    add_timer(time, Timer::Call(Box::new(callback)));
}

/// Dropping it cancels the task.
#[must_use]
pub struct Task(TaskKey);

impl Task {
    pub fn detach(self) {
        std::mem::forget(self);
    }
}

impl Drop for Task {
    fn drop(&mut self) {
        let slot = EXECUTOR.with_borrow_mut(|executor| {
            executor.find_slot(self.0).is_some().then(|| executor.tasks.remove(self.0.index))
        });
        // The future's destructors use the executor.
        drop(slot);
    }
}

pub fn spawn_task(future: impl Future<Output = ()> + 'static) -> Task {
    EXECUTOR.with_borrow(|executor| executor.current_process.clone()).spawn_task(future)
}

impl Process {
    pub fn spawn_task(&self, future: impl Future<Output = ()> + 'static) -> Task {
        EXECUTOR.with_borrow_mut(|executor| {
            executor.serial_number += 1;
            let serial_number = executor.serial_number;
            let key = TaskKey { index: executor.tasks.vacant_key(), serial_number };
            let future: TaskFuture = Box::pin(future);
            let future = Some((future, Waker::from(Arc::new(key))));
            let process = self.clone();
            executor.tasks.insert(TaskSlot { serial_number, process, is_queued: false, future });
            executor.wake_task(key);
            Task(key)
        })
    }

    pub fn set_paused(&self, is_paused: bool) {
        self.0.is_paused.set(is_paused);
        EXECUTOR.with_borrow_mut(|executor| executor.ready.extend(self.0.deferred.take()));
    }

    pub fn kill_tasks(&self) {
        let tasks: Vec<_> = EXECUTOR.with_borrow(|executor| {
            let slots = executor.tasks.iter();
            slots
                .filter(|(_, slot)| Rc::ptr_eq(&slot.process.0, &self.0))
                .map(|(index, slot)| Task(TaskKey { index, serial_number: slot.serial_number }))
                .collect()
        });
        drop(tasks);
    }
}

pub async fn sleep_until(time: Timestamp) {
    Signal::default().wait_until(Some(time)).await;
}

pub async fn sleep_for(duration: Duration) {
    sleep_until(read_time() + duration).await;
}

/// When a Tokio timer for `time` fires: such timers tick once per millisecond.
pub fn round_to_tick(time: Timestamp) -> Timestamp {
    let milliseconds = u64::from(time.subsec_nanos().div_ceil(1_000_000));
    Duration::from_secs(time.as_secs()) + Duration::from_millis(milliseconds)
}

/// Returns `None` if `future` is still pending after `timeout`.
pub async fn run_with_timeout<T>(timeout: Duration, future: impl Future<Output = T>) -> Option<T> {
    tokio::select! {
        biased;
        result = future => Some(result),
        () = sleep_for(timeout) => None,
    }
}

/// Wakes the one task that waits on it. A notification without a waiter ends the next wait.
#[derive(Default)]
pub struct Signal {
    is_notified: Cell<bool>,
    waiter: Cell<Option<TaskKey>>,
    /// The time of the earliest pending timer, which a later deadline reuses.
    timer_time: Cell<Timestamp>,
}

impl Signal {
    pub fn notify(&self) {
        self.is_notified.set(true);
        if let Some(key) = self.waiter.take() {
            wake_task(key);
        }
    }

    /// Returns after a notification, or at `deadline`.
    pub async fn wait_until(&self, deadline: Option<Timestamp>) {
        poll_fn(|_| {
            let now = read_time();
            if self.is_notified.take() || deadline.is_some_and(|deadline| deadline <= now) {
                self.waiter.take();
                return Poll::Ready(());
            }
            let key = EXECUTOR.with_borrow(|executor| executor.current_task);
            if let Some(deadline) = deadline
                && (self.timer_time.get() <= now || deadline < self.timer_time.get())
            {
                self.timer_time.set(deadline);
                add_timer(deadline, Timer::Wake(key));
            }
            self.waiter.set(Some(key));
            Poll::Pending
        })
        .await;
    }
}

/// An unbounded queue with one consumer.
pub struct Queue<T> {
    items: RefCell<VecDeque<T>>,
    signal: Signal,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Self { items: RefCell::default(), signal: Signal::default() }
    }
}

impl<T> Queue<T> {
    pub fn push_item(&self, item: T) {
        self.items.borrow_mut().push_back(item);
        self.signal.notify();
    }

    pub fn pop_item(&self) -> Option<T> {
        self.items.borrow_mut().pop_front()
    }

    pub fn get_length(&self) -> usize {
        self.items.borrow().len()
    }

    /// Returns once there is an item, or at `deadline`.
    pub async fn wait_until(&self, deadline: Option<Timestamp>) {
        while self.get_length() == 0 && deadline.is_none_or(|deadline| deadline > read_time()) {
            self.signal.wait_until(deadline).await;
        }
    }

    pub async fn receive_item(&self) -> T {
        self.wait_until(None).await;
        self.pop_item().expect("the wait ends with an item")
    }
}
