//! Writes a cluster directory with a large, fully signed ledger, faster than a cluster could and on
//! a fraction of the disk: the nodes share the sealed segments through hard links.
//!
//! The ledger ends with an epoch change, so that nodes with fresh counters can continue it.

use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::{fs, thread};

use anyhow::Result;
use clap::Parser;
use nuvale_api::files::{ClusterDirectory, write_cluster_file, write_key_file};
use nuvale_execution::fixtures::ChainBuilder;
use nuvale_execution::{Commit, LogRecord};
use nuvale_storage::{LogReader, StorageOptions};
use nuvale_types::fixtures::{
    build_configuration, derive_auditor_key, derive_enclave_key, derive_host_key,
    derive_member_key, derive_operator_key, sign_configuration_record, sign_submission,
};
use nuvale_types::{
    AuditorId, Committee, Configuration, ControlRecord, MemberId, NodeId, StreamHead, StreamId,
    StreamKey, Submission,
};
use rayon::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const NODE_COUNT: u16 = 7;
const MEMBER_COUNT: u32 = 400;
const STREAM_COUNT: u32 = 4000;
const PAYLOAD_BYTES: usize = 500;

#[derive(Parser)]
struct Arguments {
    cluster_directory: PathBuf,
    #[arg(long)]
    payload_mb: usize,
    /// The defaults are those of 150,000 appends/s in 1,000 blocks/s.
    #[arg(long, default_value_t = 60)]
    submissions_per_block: usize,
    #[arg(long, default_value_t = 2.5)]
    entries_per_submission: f64,
    #[arg(long, default_value_t = 7000)]
    base_port: u16,
    /// How many nodes get the ledger. Each needs its own copy of the index.
    #[arg(long, default_value_t = 1)]
    copy_count: u16,
    /// Each has one entry, at the start of the ledger. At most 1,014.
    #[arg(long, default_value_t = 0)]
    idle_streams_per_member: u32,
    /// The epochs at the end of the ledger, each of which gives one member another read key.
    #[arg(long, default_value_t = 1)]
    epoch_count: u32,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let directory = ClusterDirectory::new(&arguments.cluster_directory);
    let genesis = Committee::from_genesis(write_cluster(&directory, arguments.base_port)?)?;
    let get_data_directory = |node_id| directory.get_data_directory(NodeId(node_id), None).unwrap();
    let (submission_sender, submissions) = mpsc::sync_channel(2 * STREAM_COUNT as usize);
    let (commit_sender, commits) = mpsc::sync_channel(256);
    thread::scope(|scope| {
        let (arguments, genesis) = (&arguments, &genesis);
        scope.spawn(move || sign_submissions(arguments, genesis, &submission_sender));
        scope.spawn(move || build_commits(arguments, genesis, submissions, &commit_sender));
        write_commits(&get_data_directory(0), genesis, commits)
    })?;
    (1..arguments.copy_count).try_for_each(|node_id| {
        copy_data_directory(&get_data_directory(0), &get_data_directory(node_id))
    })
}

fn write_cluster(directory: &ClusterDirectory, base_port: u16) -> Result<Configuration> {
    let mut configuration = build_configuration(NODE_COUNT, MEMBER_COUNT);
    for node in &mut configuration.nodes {
        node.peer_address = format!("127.0.0.1:{}", base_port + 4 * node.id.0);
        node.client_address = format!("127.0.0.1:{}", base_port + 4 * node.id.0 + 1);
        write_key_file(directory.get_host_key_file(node.id), &derive_host_key(node.id))?;
        write_key_file(directory.get_enclave_key_file(node.id), &derive_enclave_key(node.id))?;
        fs::write(directory.get_settings_file(node.id), "")?;
        nuvale_enclave::create_counter(
            &directory.get_counter_directory(node.id, None).unwrap(),
            node.enclave_key,
        )?;
    }
    for member in &configuration.members {
        write_key_file(directory.get_member_key_file(member.id), &derive_member_key(member.id))?;
    }
    for operator in &configuration.operators {
        write_key_file(
            directory.get_operator_key_file(operator.id),
            &derive_operator_key(operator.id),
        )?;
    }
    write_key_file(directory.get_auditor_key_file(), &derive_auditor_key(AuditorId(0)))?;
    write_cluster_file(directory.get_cluster_file(), &configuration)?;
    Ok(configuration)
}

/// Each round signs one submission per stream. Members take turns, which is the worst case for
/// batch verification.
fn sign_submissions(
    arguments: &Arguments,
    genesis: &Committee,
    sender: &mpsc::SyncSender<Submission>,
) -> Result<()> {
    for index in 0..arguments.idle_streams_per_member {
        let sign_first_entry = |member_index| {
            let stream =
                StreamKey { member_id: MemberId(member_index), stream_id: StreamId(1000 + index) };
            sign_submission(genesis, stream, StreamHead::EMPTY, &["first"])
        };
        let round: Vec<_> = (0..MEMBER_COUNT).into_par_iter().map(sign_first_entry).collect();
        for submission in round {
            sender.send(submission)?;
        }
    }
    let sign_submission = |(index, head): (usize, &mut StreamHead)| {
        let member_id = MemberId(index as u32 % MEMBER_COUNT);
        let stream = StreamKey { member_id, stream_id: StreamId(index as u32 / MEMBER_COUNT) };
        let entry_count = (arguments.entries_per_submission + rand::random::<f64>()) as usize;
        let mut payloads = vec![[0; PAYLOAD_BYTES]; entry_count];
        rand::fill(payloads.as_flattened_mut());
        let submission = sign_submission(genesis, stream, *head, &payloads);
        *head = submission.get_next_head();
        submission
    };
    let (mut heads, mut payload_bytes) = (vec![StreamHead::EMPTY; STREAM_COUNT as usize], 0);
    while payload_bytes < arguments.payload_mb * 1_000_000 {
        let round: Vec<_> = heads.par_iter_mut().enumerate().map(sign_submission).collect();
        payload_bytes += round.iter().map(Submission::get_payload_bytes).sum::<usize>();
        for submission in round {
            sender.send(submission)?;
        }
    }
    Ok(())
}

fn build_commits(
    arguments: &Arguments,
    genesis: &Committee,
    submissions: mpsc::Receiver<Submission>,
    sender: &mpsc::SyncSender<Commit>,
) -> Result<()> {
    let mut builder = ChainBuilder::new(genesis.clone());
    loop {
        let block: Vec<_> = submissions.iter().take(arguments.submissions_per_block).collect();
        if block.is_empty() {
            break;
        }
        let batches = block.chunks(block.len().div_ceil(NODE_COUNT.into()));
        let batches = batches.map(|batch| builder.build_batch(batch.to_vec(), Vec::new()));
        sender.send(builder.commit_batches(batches.collect()))?;
    }
    for index in 0..arguments.epoch_count {
        let committee = builder.state.committee().clone();
        let mut next = committee.configuration().clone();
        let key = derive_member_key(MemberId(MEMBER_COUNT + index)).public_key();
        next.members[(index % MEMBER_COUNT) as usize].read_keys = vec![key];
        let record =
            ControlRecord::Configuration(sign_configuration_record(&committee, next).into());
        sender.send(builder.commit_batches(vec![builder.build_batch(Vec::new(), vec![record])]))?;
    }
    Ok(())
}

/// As under load, each block is committed by a later block's justification.
fn write_commits(path: &Path, genesis: &Committee, commits: mpsc::Receiver<Commit>) -> Result<()> {
    const MAX_PENDING_RECORDS: u64 = 1024;
    let (sender, durable_counts) = mpsc::channel();
    let on_durable = move |result| drop(sender.send(result));
    let options = StorageOptions { scrub_bytes_per_second: Some(0), ..Default::default() };
    let mut storage = nuvale_storage::open(path, genesis.clone(), options, on_durable)?;
    let mut durable_count = 0;
    let mut record_count = 0;
    for commit in commits {
        record_count += 1 + u64::from(commit.ends_epoch());
        while durable_count + MAX_PENDING_RECORDS < record_count - 1 {
            durable_count = durable_counts.recv()??;
        }
        storage.log.append(vec![LogRecord::Block(commit.blocks[0].full_block.clone())]);
        if commit.ends_epoch() {
            let certificate = commit.certificate.as_shared().clone();
            storage.log.append(vec![LogRecord::Certificate(certificate)]);
        }
        storage.ledger_writer.apply_commit(&commit)?;
    }
    Ok(())
}

fn copy_data_directory(source: &Path, target: &Path) -> Result<()> {
    let sealed_count = LogReader::open(source)?.get_segment_range()?.len().saturating_sub(2);
    for (name, linked_count) in [("log", sealed_count), ("index", 0), ("index/envelopes", 0)] {
        fs::create_dir_all(target.join(name))?;
        let file_names = fs::read_dir(source.join(name))?.map(|entry| Ok(entry?.file_name()));
        let mut file_names = file_names.collect::<Result<Vec<_>>>()?;
        file_names.sort();
        for (index, file_name) in file_names.iter().enumerate() {
            let [from, to] = [source, target].map(|root| root.join(name).join(file_name));
            if from.is_dir() {
                continue;
            }
            if index < linked_count {
                fs::hard_link(from, to)
            } else {
                fs::copy(from, to).map(drop)
            }?;
        }
    }
    Ok(())
}
