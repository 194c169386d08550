//! The cores and the disk of one machine, and the threads that share them.

#[cfg(test)]
pub mod tests;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use nuvale_bench::faults::Slowdown;
use nuvale_flow::Timestamp;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::timed::executor::{draw_random, read_time, sleep_for, sleep_until};
use crate::timed::profile::{Contention, Profile};

/// A thread's share of a core is determined anew after this much CPU time.
const TIME_SLICE_NS: f64 = 500_000.0;

#[derive(Clone, Default)]
struct Core {
    runnable_count: Cell<usize>,
    /// The time so far in which interrupts or the host have kept threads from running.
    preempted_time: Cell<Duration>,
    /// Until when the host withholds the core.
    stall_end: Cell<Timestamp>,
}

pub struct Machine {
    pub profile: Rc<Profile>,
    pub slowdown: Cell<Slowdown>,
    /// These three are from the profile. `slowdown` applies in addition.
    cpu_factor: f64,
    disk_factor: f64,
    pub delay_factor: f64,
    /// Per nanosecond of CPU time.
    stall_probability: f64,
    cores: Vec<Core>,
    /// The CPU time so far, by the name of the threads.
    busy_ns: RefCell<BTreeMap<&'static str, Rc<Cell<f64>>>>,
    /// When the disk has transferred everything that was started.
    transfer_end: Cell<Timestamp>,
}

impl Machine {
    pub fn new(profile: Rc<Profile>) -> Self {
        let [disk_factor, delay_factor, stall_probability] =
            profile.contention.as_ref().map_or([1.0, 1.0, 0.0], |contention| {
                let Contention { steal_ratio, stall_ms, disk_factor, delay_factor } = contention;
                let fraction = draw_random();
                let probability =
                    steal_ratio.get_quantile(fraction) / (1e6 * stall_ms.compute_mean());
                [
                    disk_factor.get_quantile(fraction),
                    delay_factor.get_quantile(fraction),
                    probability,
                ]
            });
        Self {
            cpu_factor: profile.cpu.slowdown.get_quantile(draw_random()),
            disk_factor,
            delay_factor,
            stall_probability,
            cores: vec![Core::default(); profile.cpu.core_count],
            profile,
            slowdown: Cell::default(),
            busy_ns: RefCell::default(),
            transfer_end: Cell::default(),
        }
    }

    pub fn get_busy_ns(&self) -> BTreeMap<&'static str, f64> {
        self.busy_ns.borrow().iter().map(|(name, busy_ns)| (*name, busy_ns.get())).collect()
    }

    /// The least busy of the cores that the scheduler considers.
    fn select_core(&self) -> &Core {
        let (first_index, candidate_count) = match self.profile.cpu.candidate_core_count {
            Some(count) => (draw_random::<u32>() as usize % self.cores.len(), count),
            None => (0, self.cores.len()),
        };
        let candidates = self.cores[first_index..].iter().chain(&self.cores).take(candidate_count);
        candidates.min_by_key(|core| core.runnable_count.get()).expect("a machine has a core")
    }

    fn scale_cost_ns(&self, cost_ns: f64) -> f64 {
        cost_ns * self.cpu_factor * self.slowdown.get().cpu_factor
    }

    /// Returns when the host lets `core` start `cpu_ns` of work.
    fn draw_start_time(&self, core: &Core, cpu_ns: f64) -> Timestamp {
        let mut start_time = core.stall_end.get().max(read_time());
        if let Some(contention) = &self.profile.contention
            && draw_random::<f64>() < self.stall_probability * cpu_ns
        {
            let stall = contention.stall_ms.draw_duration();
            start_time += stall;
            core.stall_end.set(start_time);
            core.preempted_time.update(|time| time + stall);
        }
        start_time
    }

    /// Waits for a synchronous write or an uncached read. Accesses overlap, except for the transfer.
    pub async fn access_disk(&self, bytes: usize) {
        let (disk, factor) = (&self.profile.disk, self.slowdown.get().disk_factor);
        let transfer_time = Duration::from_secs_f64(factor * bytes as f64 / disk.bytes_per_s);
        self.transfer_end.set(self.transfer_end.get().max(read_time()) + transfer_time);
        let access_time = disk.access_ms.draw_duration().mul_f64(factor * self.disk_factor);
        sleep_until(self.transfer_end.get() + access_time).await;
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

    /// Spends CPU time ahead of all threads, as an interrupt handler does. Returns when that ends.
    pub fn preempt_core(&self, cost_ns: f64) -> Timestamp {
        let (core, cpu_ns) = (self.machine.select_core(), self.machine.scale_cost_ns(cost_ns));
        let duration = Duration::from_nanos(cpu_ns as u64);
        core.preempted_time.update(|time| time + duration);
        self.busy_ns.update(|busy_ns| busy_ns + cpu_ns);
        self.machine.draw_start_time(core, cpu_ns) + duration
    }

    /// The threads of a core share equally what preemption leaves of it.
    async fn occupy_core(&self, cost_ns: f64) {
        let mut remaining_ns = self.machine.scale_cost_ns(cost_ns);
        while remaining_ns > 0.0 {
            let (core, slice_ns) = (self.machine.select_core(), remaining_ns.min(TIME_SLICE_NS));
            core.runnable_count.update(|count| count + 1);
            let runnable = Runnable(&core.runnable_count);
            let duration = Duration::from_nanos((slice_ns * runnable.0.get() as f64) as u64);
            let mut end_time = self.machine.draw_start_time(core, slice_ns) + duration;
            while end_time > read_time() {
                let preempted_time = core.preempted_time.get();
                sleep_until(end_time).await;
                end_time += core.preempted_time.get() - preempted_time;
            }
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

    /// Runs ahead of other threads, and causes interrupts that take `interrupt_ratio` times as long.
    pub fn preempt_core(&mut self, cost_ns: f64, interrupt_ratio: f64) -> Timestamp {
        let cost_ns = std::mem::take(&mut self.pending_ns) + cost_ns;
        self.threads.preempt_core(interrupt_ratio * cost_ns);
        self.threads.preempt_core(cost_ns)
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
