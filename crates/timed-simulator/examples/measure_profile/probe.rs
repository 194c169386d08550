//! Puts one machine through a sequence of loads, in step with the others.

use std::hint::black_box;
use std::io;
use std::path::PathBuf;
use std::sync::mpsc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, ensure};
use nuvale_types::SigningKey;
use rustix::fs::{FallocateFlags, fallocate};
use serde::{Deserialize, Serialize};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;

use crate::measurement::{SynchronousFile, compute_median, read_thread_cpu_ns};
use crate::network::{
    LARGE_MESSAGE_BYTES, SMALL_MESSAGE_BYTES, exchange_in_parallel, exchange_in_turn,
    open_connections, serve_echoes,
};

const PHASE_DURATION: Duration = Duration::from_secs(3);
/// Covers the difference between the machines' clocks.
const PHASE_GAP: Duration = Duration::from_millis(300);
/// The machines scatter messages in this many turns, so that few of them do so at once.
const TURN_COUNT: u32 = 8;
const PACKET_CONNECTION_COUNT: usize = 256;
const BULK_CONNECTION_COUNT: usize = 32;
/// How many peers share the bulk connections, and the load beside the disk's measurement.
const NEIGHBOR_COUNT: usize = 6;
const COUNTER_BYTES: usize = 4 << 10;
pub const BLOCK_BYTES: usize = 256 << 10;
const BULK_WRITE_BYTES: usize = 16 << 20;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(1);
/// Signing that takes longer than this was interrupted.
const MIN_STALL_MS: f64 = 0.2;
/// The unit of `/proc/stat`.
const TICK_NS: f64 = 1e7;

#[derive(clap::Args)]
pub struct Options {
    /// `HOST:PORT` of every machine, in the same order on all of them.
    #[arg(long, value_delimiter = ',', required = true)]
    addresses: Vec<String>,
    /// This machine's index in `addresses`.
    #[arg(long)]
    index: usize,
    /// The Unix time in seconds at which all machines start, after they have connected.
    #[arg(long)]
    start_at: u32,
    /// A directory on the disk that a node would use.
    #[arg(long)]
    data_dir: PathBuf,
}

/// An exchange of messages at the highest rate.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Traffic {
    /// Sent and received.
    pub messages_per_s: f64,
    /// The machine's CPU load, without the exchanging thread and the load of the idle machine.
    pub stack_cores: f64,
    /// The time that the host has withheld, per unit of the machine's CPU time.
    pub steal_ratio: f64,
}

#[derive(Serialize, Deserialize)]
pub struct Samples {
    pub core_count: usize,
    /// With one small message in flight per machine.
    pub round_trips_ms: Vec<f64>,
    /// One small message in flight to each peer, as from a leader. No two share a transfer.
    pub scattered: Traffic,
    /// Many small messages in flight to one peer.
    pub concentrated: Traffic,
    pub bulk: Traffic,
    /// These three are taken together and beside small messages, as on a working node.
    pub wakeups_ms: Vec<f64>,
    pub counter_writes_ms: Vec<f64>,
    pub block_writes_ms: Vec<f64>,
    pub disk_bytes_per_s: f64,
    /// The median time of one signature, and the interruptions, while every core signs.
    pub signing_ns: f64,
    pub stalls_ms: Vec<f64>,
}

/// Runs the phases at the same times as the other machines. It answers them also between phases.
struct Schedule<'runtime> {
    runtime: &'runtime Runtime,
    next_start_time: Instant,
}

impl<'runtime> Schedule<'runtime> {
    fn new(runtime: &'runtime Runtime, start_at: u32) -> anyhow::Result<Self> {
        let delay =
            (UNIX_EPOCH + Duration::from_secs(start_at.into())).duration_since(SystemTime::now());
        let delay = delay.context("--start-at passed before the machines were connected")?;
        Ok(Self { runtime, next_start_time: Instant::now() + delay })
    }

    fn answer_until(&self, time: Instant) {
        self.runtime.block_on(async { tokio::time::sleep_until(time.into()).await });
    }

    /// Waits for part `turn_index` of the next phase, which has `turn_count` parts. Returns its end.
    fn start_turn(&mut self, turn_index: u32, turn_count: u32) -> Instant {
        let start_time = self.next_start_time + PHASE_DURATION * turn_index / turn_count;
        self.next_start_time += PHASE_DURATION + PHASE_GAP;
        self.answer_until(start_time);
        start_time + PHASE_DURATION / turn_count
    }

    fn start_phase(&mut self) -> Instant {
        self.start_turn(0, 1)
    }
}

/// The machine's CPU time so far, the calling thread's part of it, and what the host has withheld.
fn read_cpu_times_ns() -> anyhow::Result<[f64; 3]> {
    let text = std::fs::read_to_string("/proc/stat")?;
    let ticks: Vec<f64> =
        text.split_whitespace().skip(1).map_while(|word| word.parse().ok()).collect();
    let [user, nice, system, _idle, _io_wait, interrupt, soft_interrupt, steal] =
        ticks.first_chunk().context("/proc/stat has fewer than 8 times")?;
    let busy = user + nice + system + interrupt + soft_interrupt;
    Ok([busy * TICK_NS, read_thread_cpu_ns(), steal * TICK_NS])
}

/// Returns the result of `run_phase`, and the growth of [`read_cpu_times_ns`] as numbers of cores.
fn measure_cores<T>(run_phase: impl FnOnce() -> T) -> anyhow::Result<(T, [f64; 3])> {
    let (start_time, start_ns) = (Instant::now(), read_cpu_times_ns()?);
    let (result, end_ns) = (run_phase(), read_cpu_times_ns()?);
    let duration_ns = start_time.elapsed().as_nanos() as f64;
    let get_cores = |index: usize| (end_ns[index] - start_ns[index]) / duration_ns;
    Ok((result, std::array::from_fn(get_cores)))
}

fn measure_wakeups_ms(end_time: Instant) -> Vec<f64> {
    let (sender, receiver) = mpsc::channel();
    std::thread::spawn(move || {
        while Instant::now() < end_time && sender.send(Instant::now()).is_ok() {
            std::thread::sleep(SAMPLE_INTERVAL);
        }
    });
    receiver.iter().map(|sent_at| 1e3 * sent_at.elapsed().as_secs_f64()).collect()
}

fn measure_write_ms(file: &mut SynchronousFile, byte_count: usize) -> io::Result<f64> {
    std::thread::sleep(SAMPLE_INTERVAL);
    let start_time = Instant::now();
    file.write_pages(byte_count).map(|()| 1e3 * start_time.elapsed().as_secs_f64())
}

fn measure_overwrites_ms(
    file: &mut SynchronousFile,
    byte_count: usize,
    end_time: Instant,
) -> io::Result<Vec<f64>> {
    std::iter::from_fn(|| (Instant::now() < end_time).then(|| measure_write_ms(file, byte_count)))
        .collect()
}

/// Writes like a busy log, into space that is allocated and has never been written.
fn measure_appends_ms(file: &mut SynchronousFile, end_time: Instant) -> io::Result<Vec<f64>> {
    let mut durations_ms = Vec::new();
    while Instant::now() < end_time {
        let file_bytes = file.file.metadata()?.len();
        file.file.set_len(0)?;
        fallocate(&file.file, FallocateFlags::empty(), 0, file_bytes)?;
        for _ in 0..file_bytes as usize / BLOCK_BYTES {
            durations_ms.push(measure_write_ms(file, BLOCK_BYTES)?);
        }
    }
    Ok(durations_ms)
}

fn measure_signings_ms(core_count: usize, end_time: Instant) -> Vec<f64> {
    let (key, message) = (SigningKey::from_seed([1; 32]), [1; 100]);
    let measure_signing_ms = || {
        let start_time = Some(Instant::now()).filter(|now| *now < end_time)?;
        black_box(key.sign(&message));
        Some(1e3 * start_time.elapsed().as_secs_f64())
    };
    let run_thread = || Vec::from_iter(std::iter::from_fn(measure_signing_ms));
    std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..core_count).map(|_| scope.spawn(run_thread)));
        threads
            .into_iter()
            .flat_map(|thread| thread.join().expect("signing does not panic"))
            .collect()
    })
}

/// Starts to answer the peers. Returns their addresses, from the one after this machine.
fn start_server(runtime: &Runtime, options: &Options) -> anyhow::Result<Vec<String>> {
    let Options { addresses, index, .. } = options;
    let count = addresses.len();
    ensure!(
        count > 1.max(*index),
        "--addresses has {count} items, expected at least 2 and more than --index {index}"
    );
    let port = addresses[*index].rsplit(':').next().unwrap_or_default();
    let listener = runtime.block_on(TcpListener::bind(format!("0.0.0.0:{port}")));
    runtime.spawn(serve_echoes(listener.with_context(|| format!("cannot listen on port {port}"))?));
    Ok([&addresses[index + 1..], &addresses[..*index]].concat())
}

/// All sockets are served by the calling thread, so that the rest of the machine's CPU time is the
/// network stack's.
pub fn probe_machine(options: &Options) -> anyhow::Result<Samples> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let mut counter_file = SynchronousFile::create(&options.data_dir)?;
    let mut log_file = SynchronousFile::create(&options.data_dir)?;
    let peers = start_server(&runtime, options)?;
    let neighbor_count = peers.len().min(NEIGHBOR_COUNT);
    let connect =
        |peer_count, count| runtime.block_on(open_connections(&peers[..peer_count], count));
    let mut peer_connections = connect(peers.len(), peers.len())?;
    let mut packet_connections = connect(1, PACKET_CONNECTION_COUNT)?;
    let mut bulk_connections = connect(neighbor_count, BULK_CONNECTION_COUNT)?;
    let mut schedule = Schedule::new(&runtime, options.start_at)?;

    let end_time = schedule.start_phase();
    let ((), [idle_cores, ..]) = measure_cores(|| schedule.answer_until(end_time))?;
    let exchanges =
        exchange_in_turn(&mut peer_connections, SMALL_MESSAGE_BYTES, schedule.start_phase());
    let round_trips_ms = runtime.block_on(exchanges)?;
    // `active_fraction` of the machines send at once, so this one answers that many messages for each
    // of its own.
    let measure_traffic =
        |connections: &mut [TcpStream], message_bytes, end_time: Instant, active_fraction: f64| {
            let duration = end_time - Instant::now();
            let exchanges = exchange_in_parallel(connections, message_bytes, end_time);
            let (count, [busy_cores, own_cores, stolen_cores]) =
                measure_cores(|| runtime.block_on(exchanges))?;
            let messages_per_s =
                2.0 * (1.0 + active_fraction) * count? as f64 / duration.as_secs_f64();
            anyhow::Ok(Traffic {
                messages_per_s,
                stack_cores: busy_cores - own_cores - idle_cores,
                steal_ratio: stolen_cores / busy_cores,
            })
        };
    let end_time = schedule.start_turn(options.index as u32 % TURN_COUNT, TURN_COUNT);
    let active_fraction = (peers.len() / TURN_COUNT as usize) as f64 / peers.len() as f64;
    let scattered =
        measure_traffic(&mut peer_connections, SMALL_MESSAGE_BYTES, end_time, active_fraction)?;
    let concentrated =
        measure_traffic(&mut packet_connections, SMALL_MESSAGE_BYTES, schedule.start_phase(), 1.0)?;
    let bulk =
        measure_traffic(&mut bulk_connections, LARGE_MESSAGE_BYTES, schedule.start_phase(), 1.0)?;

    let end_time = schedule.start_phase();
    let [wakeups_ms, counter_writes_ms, block_writes_ms] = std::thread::scope(|scope| {
        let threads = [
            scope.spawn(|| Ok(measure_wakeups_ms(end_time))),
            scope.spawn(|| measure_overwrites_ms(&mut counter_file, COUNTER_BYTES, end_time)),
            scope.spawn(|| measure_appends_ms(&mut log_file, end_time)),
        ];
        let exchanges = exchange_in_parallel(
            &mut peer_connections[..neighbor_count],
            SMALL_MESSAGE_BYTES,
            end_time,
        );
        runtime.block_on(exchanges)?;
        anyhow::Ok(threads.map(|thread| thread.join().expect("a measurement does not panic")))
    })?;
    let bulk_writes_ms =
        measure_overwrites_ms(&mut counter_file, BULK_WRITE_BYTES, schedule.start_phase())?;
    let core_count = std::thread::available_parallelism()?.get();
    let signings_ms = measure_signings_ms(core_count, schedule.start_phase());
    Ok(Samples {
        core_count,
        round_trips_ms,
        scattered,
        concentrated,
        bulk,
        wakeups_ms: wakeups_ms?,
        counter_writes_ms: counter_writes_ms?,
        block_writes_ms: block_writes_ms?,
        disk_bytes_per_s: 1e3 * BULK_WRITE_BYTES as f64 / compute_median(bulk_writes_ms),
        signing_ns: 1e6 * compute_median(signings_ms.iter().copied()),
        stalls_ms: signings_ms.into_iter().filter(|sample| *sample > MIN_STALL_MS).collect(),
    })
}
