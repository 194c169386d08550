//! Spreads a workload over machines and threads, and offers its entries and reads on schedule.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use nuvale_bench::schedule::{
    ConnectionPlan, Purpose, Schedule, SizeSampler, convert_to_ns, estimate_cost,
    get_max_queued_bytes, plan_connections, seed_random, split_connections,
};
use nuvale_bench::workload::Workload;
use nuvale_flow::ClusterHealth;
use nuvale_types::{MemberId, StreamId, StreamKey};
use rand::RngExt;
use rand_distr::Exp1;

use super::channel::Client;
use super::hostile::start_hostile_member;
use super::reads::{ReadKind, follow_tail, read_page, spawn_read};
use super::session::{ClientProcess, Recorder, Session};
use super::writer::StreamWriter;
use crate::timed::cluster::Cluster;
use crate::timed::executor::{read_time, run_with_timeout, sleep_until, spawn_task};
use crate::timed::machine::{Machine, Threads};
use crate::timed::network::Interface;
use crate::timed::protocol::Caller;

/// The shortest time between two timer expirations. Arrivals within it share one wake-up.
const MIN_DISPATCH_INTERVAL: Duration = Duration::from_micros(100);
/// A thread that is behind schedule lets the other tasks run after this many entries.
const MAX_ENTRIES_PER_DISPATCH: u32 = 1024;
const MAX_CONCURRENT_OPENS: usize = 16;
/// The SDK's default.
const MAX_QUEUED_BYTES: usize = 256 << 20;

/// One thread and its connections.
struct Worker {
    workload: Rc<Workload>,
    process: Rc<ClientProcess>,
    thread: Rc<Threads>,
    plans: Vec<ConnectionPlan>,
    /// In the order of `plans`, once they are open.
    writers: RefCell<Vec<Option<Rc<StreamWriter>>>>,
}

pub struct Generator {
    workload: Rc<Workload>,
    processes: Vec<Rc<ClientProcess>>,
    workers: Vec<Rc<Worker>>,
}

impl Generator {
    /// Starts to open the streams. Each counts as pending in `recorder` until it is open.
    pub fn start(
        cluster: &Rc<Cluster>,
        recorder: &Rc<Recorder>,
        workload: Rc<Workload>,
        has_process_per_member: bool,
    ) -> Self {
        let member_indexes = (0..workload.member_count).filter(|_| has_process_per_member);
        let member_healths: Rc<[_]> =
            member_indexes.map(|_| ClusterHealth::new(cluster.committee.clone())).collect();
        let (profile, plans) = (&cluster.profile, plan_connections(&workload));
        let (machine_count, thread_count) =
            (profile.clients.machine_count, profile.clients.thread_count);
        let split_plans = |plans: &[ConnectionPlan], count: usize| {
            split_connections(plans, count.min(plans.len()), |plan| estimate_cost(&workload, plan))
        };
        let (mut processes, mut workers) = (Vec::new(), Vec::new());
        for (index, plans) in split_plans(&plans, machine_count).into_iter().enumerate() {
            let machine = Rc::new(Machine::new(profile.clone()));
            let process = Rc::new(ClientProcess {
                cluster: cluster.clone(),
                recorder: recorder.clone(),
                interface: Interface::start(
                    machine.clone(),
                    profile.find_site(index, machine_count),
                ),
                health: ClusterHealth::new(cluster.committee.clone()),
                member_healths: member_healths.clone(),
                verified_certificates: RefCell::default(),
            });
            workers.extend(split_plans(&plans, thread_count).into_iter().map(|plans| {
                let thread = Rc::new(Threads::new(&machine, "generator", 1));
                let writers = RefCell::new(vec![None; plans.len()]);
                let (workload, process) = (workload.clone(), process.clone());
                Rc::new(Worker { workload, process, thread, plans, writers })
            }));
            processes.push(process);
        }
        recorder.pending_count.set(plans.len() as u64);
        for worker in &workers {
            for first_index in 0..MAX_CONCURRENT_OPENS {
                spawn_task(worker.clone().open_streams(first_index)).detach();
            }
        }
        Self { workload, processes, workers }
    }

    /// Every stream must be open.
    pub fn start_load(&self) {
        for worker in &self.workers {
            spawn_task(worker.clone().offer_entries()).detach();
            spawn_task(worker.clone().offer_reads()).detach();
        }
        for (member_index, settings) in
            (self.workload.member_count..).zip(&self.workload.hostile_members)
        {
            start_hostile_member(&self.processes[0], MemberId(member_index), *settings);
        }
        let subscriber_count = self.workload.reads.tail_subscriber_count as usize;
        for process in self.processes.iter().cycle().take(subscriber_count) {
            let thread = Rc::new(Threads::new(&process.interface.machine, "subscriber", 1));
            let subscription =
                follow_tail(Client::new(Session::new(process, &thread, Caller::Auditor)));
            let duration = Duration::from_secs_f64(self.workload.get_duration_s());
            spawn_task(async move {
                run_with_timeout(duration, subscription).await;
            })
            .detach();
        }
    }

    pub fn get_thread_count(&self) -> usize {
        self.workers.len()
    }

    pub fn get_busy_ns(&self) -> f64 {
        let machines = self.processes.iter().map(|process| &process.interface.machine);
        machines.flat_map(|machine| machine.get_busy_ns().into_values()).sum()
    }
}

impl Worker {
    /// Like the SDK, each client first reads from a node, which opens a connection for reads.
    async fn open_streams(self: Rc<Self>, first_index: usize) {
        for (index, plan) in
            self.plans.iter().enumerate().skip(first_index).step_by(MAX_CONCURRENT_OPENS)
        {
            let (member_id, stream_id) =
                (MemberId(plan.member_index), StreamId(plan.stream_index + 1));
            let client =
                Client::new(Session::new(&self.process, &self.thread, Caller::Member(member_id)));
            while read_page(&client, 0, 0, 0).await.is_none() {}
            let max_queued_bytes = get_max_queued_bytes(&self.workload, plan).min(MAX_QUEUED_BYTES);
            let stream = StreamKey { member_id, stream_id };
            let writer = StreamWriter::start(client, stream, &self.workload, max_queued_bytes);
            self.writers.borrow_mut()[index] = Some(writer);
            self.process.recorder.pending_count.update(|count| count - 1);
        }
    }

    fn get_writer(&self, index: usize) -> Rc<StreamWriter> {
        self.writers.borrow()[index].clone().expect("the load starts when all streams are open")
    }

    async fn offer_entries(self: Rc<Self>) {
        let (recorder, costs) = (&self.process.recorder, &self.process.cluster.profile.costs);
        let mut schedule = Schedule::new(&self.workload, &self.plans).peekable();
        let (mut sizes, mut earliest_time) =
            (SizeSampler::new(&self.workload, &self.plans), read_time());
        recorder.pending_count.update(|count| count + 1);
        while let Some(next) = schedule.peek() {
            let due_time = recorder.start_time.get() + Duration::from_nanos(next.time_ns);
            sleep_until(due_time.max(earliest_time)).await;
            let (mut thread, mut entry_count) = (self.thread.acquire_thread().await, 0);
            let now_ns = recorder.get_elapsed_ns();
            earliest_time = read_time() + MIN_DISPATCH_INTERVAL;
            while entry_count < MAX_ENTRIES_PER_DISPATCH
                && let Some(arrival) = schedule.next_if(|arrival| arrival.time_ns <= now_ns)
            {
                let writer = self.get_writer(arrival.local_index);
                for _ in 0..arrival.entry_count {
                    writer.offer_entry(arrival.time_ns, sizes.draw_length());
                }
                let lag = &mut recorder.measurements.borrow_mut().observed.schedule_lag;
                lag.record_ns(now_ns - arrival.time_ns, arrival.entry_count.into());
                entry_count += arrival.entry_count;
            }
            thread.spend_time(costs.client_entry_ns * f64::from(entry_count)).await;
        }
        recorder.pending_count.update(|count| count - 1);
    }

    async fn offer_reads(self: Rc<Self>) {
        let Workload { reads, member_count, connections_per_member, .. } = *self.workload;
        let share = self.plans.len() as f64 / f64::from(member_count * connections_per_member);
        let (mut random, mut time_s) =
            (seed_random(&self.workload, &self.plans, Purpose::Reads), 0.0);
        loop {
            time_s += random.sample::<f64, _>(Exp1) / (reads.random_read_rate * share);
            if time_s >= self.workload.get_duration_s() {
                return;
            }
            let start_time = self.process.recorder.start_time.get();
            sleep_until(start_time + Duration::from_nanos(convert_to_ns(time_s))).await;
            let client = &self.get_writer(random.random_range(..self.plans.len())).client;
            let last_position = client.session.known_size.get().saturating_sub(reads.range_length);
            let from_position = random.random_range(..=last_position);
            spawn_read(client, ReadKind::Random, from_position, reads.range_length);
        }
    }
}
