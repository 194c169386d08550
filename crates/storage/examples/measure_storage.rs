//! Measures storage alone: append latency, space, restart, cold reads and scanning.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use nuvale_execution::fixtures::ChainBuilder;
use nuvale_execution::{Commit, LogRecord};
use nuvale_storage::{Leaf, Ledger, LogItem, LogOffset, LogReader, StorageOptions};
use nuvale_types::encoding::{encode, encode_into};
use nuvale_types::fixtures::build_committee;
use nuvale_types::merkle::Frontier;
use nuvale_types::{
    Committee, MemberId, Salt, Signature, StreamId, StreamKey, Submission, SubmissionHeader,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PAYLOAD: [u8; 500] = [b'x'; 500];
const MEMBER_COUNT: u32 = 400;
const BATCHES_PER_BLOCK: usize = 7;
const READ_COUNT: usize = 1000;

#[derive(Parser)]
struct Arguments {
    /// Holds the data directories while the measurement runs.
    directory: PathBuf,
    /// With several nodes the blocks are built first, in memory, and appended at the block rate.
    /// One node appends them as they are built, and then measures restart and reads.
    #[arg(long, default_value_t = 7)]
    node_count: usize,
    #[arg(long, default_value_t = 1000)]
    blocks_per_second: u32,
    #[arg(long, default_value_t = 5000)]
    block_count: usize,
    #[arg(long, default_value_t = 60)]
    submissions_per_block: usize,
    #[arg(long, default_value_t = 150)]
    entries_per_block: usize,
    /// Logs a certificate record after every block, which a node does only when it falls idle.
    #[arg(long)]
    log_certificates: bool,
    #[arg(long)]
    no_direct_io: bool,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let options = StorageOptions { direct_io: !arguments.no_direct_io, ..Default::default() };
    let root = tempfile::tempdir_in(&arguments.directory)?;
    let mut builder = ChainBuilder::new(build_genesis());
    let commits = (0..arguments.block_count).map(|_| build_commit(&mut builder, &arguments));
    if arguments.node_count == 1 {
        append_commits(root.path(), &arguments, &options, commits)?;
        return measure_reads(root.path(), options);
    }
    let commits: Vec<_> = commits.collect();
    let run_node = |index: usize| {
        let directory = root.path().join(index.to_string());
        append_commits(&directory, &arguments, &options, commits.iter().cloned())
    };
    let results: Vec<_> = thread::scope(|scope| {
        let nodes: Vec<_> =
            (0..arguments.node_count).map(|index| scope.spawn(move || run_node(index))).collect();
        nodes.into_iter().map(|node| node.join().expect("a node panicked")).collect::<Result<_>>()
    })?;
    let (durable, applied): (Vec<_>, Vec<_>) = results.into_iter().unzip();
    print_percentiles("append until durable", durable.concat());
    print_percentiles("apply_commit", applied.concat());
    let payload_bytes = commits.len() * arguments.entries_per_block * PAYLOAD.len();
    let allocated_bytes = get_allocated_bytes(&root.path().join("0"))?;
    println!("allocated over payload bytes: {:.3}", allocated_bytes as f64 / payload_bytes as f64);
    Ok(())
}

fn build_genesis() -> Committee {
    build_committee(7, MEMBER_COUNT)
}

/// Storage verifies no member signature, so the submissions have none.
fn build_commit(builder: &mut ChainBuilder, arguments: &Arguments) -> Commit {
    let submission_count = arguments.submissions_per_block;
    let first_stream = rand::random_range(0..10 * MEMBER_COUNT);
    let build_submission = |index: usize| {
        let number = first_stream + index as u32;
        let stream = StreamKey {
            member_id: MemberId(number % MEMBER_COUNT),
            stream_id: StreamId(number / MEMBER_COUNT),
        };
        let previous = builder.state.streams().get_head(stream);
        let entry_count = (arguments.entries_per_block + index) / submission_count;
        let header = SubmissionHeader { stream, previous, salt: Salt::ZERO };
        let mut bytes = encode(&(header, entry_count as u32, Signature::ZERO));
        (0..entry_count).for_each(|_| encode_into(&mut bytes, &&PAYLOAD[..]));
        Submission::decode(bytes.into()).expect("the submission is within the limits")
    };
    let submissions: Vec<_> = (0..submission_count).map(build_submission).collect();
    let batches = submissions.chunks(submission_count.div_ceil(BATCHES_PER_BLOCK));
    builder.commit_batches(
        batches.map(|batch| builder.build_batch(batch.to_vec(), Vec::new())).collect(),
    )
}

/// Returns the latencies from each append until it is durable, and those of `apply_commit`.
fn append_commits(
    directory: &Path,
    arguments: &Arguments,
    options: &StorageOptions,
    commits: impl Iterator<Item = Commit>,
) -> Result<(Vec<Duration>, Vec<Duration>)> {
    let (sender, writes) = mpsc::channel();
    let on_durable = move |result| drop(sender.send((result, Instant::now())));
    let mut storage =
        nuvale_storage::open(directory, build_genesis(), options.clone(), on_durable)?;
    let (start, mut append_times, mut apply_latencies) = (Instant::now(), Vec::new(), Vec::new());
    for (index, commit) in (0..).zip(commits) {
        thread::sleep(
            (Duration::from_secs(1) * index / arguments.blocks_per_second)
                .saturating_sub(start.elapsed()),
        );
        let mut records = vec![LogRecord::Block(commit.blocks[0].full_block.clone())];
        if arguments.log_certificates {
            records.push(LogRecord::Certificate(commit.certificate.as_shared().clone()));
        }
        append_times.extend(records.iter().map(|_| Instant::now()));
        storage.log.append(records);
        let apply_start = Instant::now();
        storage.ledger_writer.apply_commit(&commit)?;
        apply_latencies.push(apply_start.elapsed());
    }
    drop(storage);
    let mut latencies = Vec::new();
    for (durable_count, time) in writes {
        let newly_durable = &append_times[latencies.len()..durable_count? as usize];
        latencies.extend(newly_durable.iter().map(|append_time| time - *append_time));
    }
    Ok((latencies, apply_latencies))
}

fn measure_reads(directory: &Path, options: StorageOptions) -> Result<()> {
    let start = Instant::now();
    let storage = nuvale_storage::open(directory, build_genesis(), options, |_| {})?;
    println!("restart: {:.1?}", start.elapsed());
    let reads: Result<_> = (0..READ_COUNT).map(|_| time_random_read(&storage.ledger)).collect();
    print_percentiles("read by position, with its proof", reads?);

    let (start, mut scanned_bytes) = (Instant::now(), 0.0);
    for item in LogReader::open(directory)?.scan(LogOffset::START) {
        let LogItem::Record(record) = item? else { anyhow::bail!("the log is damaged") };
        scanned_bytes += f64::from(record.extent.length);
    }
    let gigabytes = scanned_bytes / 1e9;
    println!("scan of {gigabytes:.1} GB: {:.2} GB/s", gigabytes / start.elapsed().as_secs_f64());
    Ok(())
}

fn time_random_read(ledger: &Ledger) -> Result<Duration> {
    let checkpoint = ledger.get_certificate().context("nothing is committed")?.checkpoint();
    let position = rand::random_range(0..checkpoint.size);
    let start = Instant::now();
    let leaves = ledger.get_reader().read_leaves(position..position + 1, 0, |_, _| true)?;
    let proof = ledger
        .get_reader()
        .prove_range(0..checkpoint.size, std::iter::once(position..position + 1))?;
    let latency = start.elapsed();
    let [Leaf::Entry(entry)] = &leaves[..] else { anyhow::bail!("expected one entry") };
    ensure!(entry.payload == PAYLOAD[..]);
    proof.verify(
        Frontier::default(),
        [(position, &[entry.compute_leaf_hash()][..])],
        checkpoint,
    )?;
    Ok(latency)
}

fn print_percentiles(name: &str, mut latencies: Vec<Duration>) {
    latencies.sort_unstable();
    let [p50, p99, p999] = [500, 990, 999].map(|rank| latencies[latencies.len() * rank / 1000]);
    println!("{name}: p50 {p50:.2?}, p99 {p99:.2?}, p99.9 {p999:.2?}");
}

fn get_allocated_bytes(path: &Path) -> Result<u64> {
    if !path.is_dir() {
        return Ok(path.metadata()?.blocks() * 512);
    }
    fs::read_dir(path)?.map(|entry| get_allocated_bytes(&entry?.path())).sum()
}
