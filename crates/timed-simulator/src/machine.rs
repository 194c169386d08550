//! The cores and the disk of one machine, and the threads that share them.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use nuvale_bench::faults::Slowdown;
use nuvale_flow::Timestamp;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::executor::{draw_random, read_time, sleep_for, sleep_until};
use crate::profile::Profile;

/// A thread's share of a core is determined anew after this much CPU time.
const TIME_SLICE_NS: f64 = 500_000.0;

pub struct Machine {
    pub profile: Rc<Profile>,
    pub slowdown: Cell<Slowdown>,
    /// From the profile. `slowdown` multiplies it.
    cpu_factor: f64,
    runnable_count: Cell<usize>,
    /// The CPU time so far, by the name of the threads.
    busy_ns: RefCell<BTreeMap<&'static str, Rc<Cell<f64>>>>,
    /// When the disk has transferred everything that was started.
    transfer_end: Cell<Timestamp>,
}

impl Machine {
    pub fn new(profile: Rc<Profile>) -> Self {
        Self {
            cpu_factor: profile.cpu.slowdown.get_quantile(draw_random()),
            profile,
            slowdown: Cell::default(),
            runnable_count: Cell::new(0),
            busy_ns: RefCell::default(),
            transfer_end: Cell::default(),
        }
    }

    pub fn get_busy_ns(&self) -> BTreeMap<&'static str, f64> {
        self.busy_ns.borrow().iter().map(|(name, busy_ns)| (*name, busy_ns.get())).collect()
    }

    /// Waits for a synchronous write or an uncached read. Accesses overlap, except for the transfer.
    pub async fn access_disk(&self, bytes: usize) {
        let (disk, factor) = (&self.profile.disk, self.slowdown.get().disk_factor);
        let transfer_time = Duration::from_secs_f64(factor * bytes as f64 / disk.bytes_per_s);
        self.transfer_end.set(self.transfer_end.get().max(read_time()) + transfer_time);
        sleep_until(self.transfer_end.get() + disk.access_ms.draw_duration().mul_f64(factor)).await;
    }
}

/// Counts a thread as runnable until it is dropped.
struct Runnable<'machine>(&'machine Cell<usize>);

impl Drop for Runnable<'_> {
    fn drop(&mut self) {
        self.0.update(|count| count - 1);
    }
}

/// One thread, or a pool that takes work from one queue in order.
pub struct Threads {
    machine: Rc<Machine>,
    idle_threads: Semaphore,
    /// When a thread last finished its work, and how many did then. They need no wake-up yet.
    last_release: Cell<(Timestamp, usize)>,
    busy_ns: Rc<Cell<f64>>,
}

impl Threads {
    pub fn new(machine: &Rc<Machine>, name: &'static str, thread_count: usize) -> Self {
        Self {
            machine: machine.clone(),
            idle_threads: Semaphore::new(thread_count),
            last_release: Cell::default(),
            busy_ns: machine.busy_ns.borrow_mut().entry(name).or_default().clone(),
        }
    }

    /// Waits until a thread is idle and awake.
    pub async fn acquire_thread(&self) -> Thread<'_> {
        let permit = self.idle_threads.acquire().await.expect("the semaphore stays open");
        let mut thread = Thread { threads: self, pending_ns: 0.0, _permit: permit };
        match self.last_release.get() {
            (time, count @ 1..) if time == read_time() => self.last_release.set((time, count - 1)),
            _ => thread.wake_up().await,
        }
        thread
    }

    pub async fn spend_time(&self, cost_ns: f64) {
        self.acquire_thread().await.spend_time(cost_ns).await;
    }

    /// Spends CPU time at once, as an interrupt handler does. Runnable threads share the cores
    /// equally.
    pub async fn occupy_core(&self, cost_ns: f64) {
        let machine = &*self.machine;
        let mut remaining_ns = cost_ns * machine.cpu_factor * machine.slowdown.get().cpu_factor;
        machine.runnable_count.update(|count| count + 1);
        let runnable = Runnable(&machine.runnable_count);
        while remaining_ns > 0.0 {
            let slice_ns = remaining_ns.min(TIME_SLICE_NS);
            let load = runnable.0.get() as f64 / machine.profile.cpu.core_count as f64;
            sleep_for(Duration::from_nanos((slice_ns * load.max(1.0)) as u64)).await;
            self.busy_ns.update(|busy_ns| busy_ns + slice_ns);
            remaining_ns -= slice_ns;
        }
    }
}

/// The exclusive use of one thread.
pub struct Thread<'threads> {
    threads: &'threads Threads,
    pending_ns: f64,
    _permit: SemaphorePermit<'threads>,
}

impl Thread<'_> {
    /// Adds to the next [`Thread::spend_time`], which saves an event if nothing depends on the time.
    pub fn defer_cost(&mut self, cost_ns: f64) {
        self.pending_ns += cost_ns;
    }

    pub async fn spend_time(&mut self, cost_ns: f64) {
        self.threads.occupy_core(std::mem::take(&mut self.pending_ns) + cost_ns).await;
    }

    /// The time at which the deferred work would end on an idle core.
    pub fn estimate_time(&self) -> Timestamp {
        read_time() + Duration::from_nanos(self.pending_ns as u64)
    }

    /// Blocks this thread on the disk.
    pub async fn access_disk(&mut self, bytes: usize) {
        let machine = &self.threads.machine;
        self.spend_time(machine.profile.costs.get_disk_ns(bytes)).await;
        machine.access_disk(bytes).await;
        // The access time includes the delay of the wake-up.
        self.defer_cost(machine.profile.costs.wakeup_ns);
    }

    async fn wake_up(&mut self) {
        let profile = &self.threads.machine.profile;
        sleep_for(profile.cpu.wakeup_ms.draw_duration()).await;
        self.defer_cost(profile.costs.wakeup_ns);
    }
}

impl Drop for Thread<'_> {
    fn drop(&mut self) {
        let now = read_time();
        let count_release = |(time, count)| (now, if time == now { count + 1 } else { 1 });
        self.threads.last_release.update(count_release);
    }
}
