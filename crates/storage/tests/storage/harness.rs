//! A node without consensus, and a model of what its ledger must return.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use nuvale_execution::fixtures::ChainBuilder;
use nuvale_execution::{Commit, FullBlock, LogRecord};
use nuvale_storage::{
    Leaf, Ledger, LogItem, LogOffset, LogReader, RawRecord, Storage, StorageError, StorageOptions,
};
use nuvale_types::fixtures::{build_committee, sign_configuration_record};
use nuvale_types::merkle::Frontier;
use nuvale_types::{
    Committee, ControlRecord, Digest, Entry, Epoch, FormatVersion, Height, MemberId, Position,
    StreamId, StreamKey,
};

const TIMEOUT: Duration = Duration::from_secs(60);
pub const MEMBER_COUNT: u32 = 3;

pub fn build_genesis() -> Committee {
    build_committee(4, MEMBER_COUNT)
}

pub fn build_stream(member_id: u32, stream_id: u32) -> StreamKey {
    StreamKey { member_id: MemberId(member_id), stream_id: StreamId(stream_id) }
}

/// Small segments, no snapshots and no scrubber.
pub fn build_options() -> StorageOptions {
    StorageOptions {
        segment_bytes: 64 << 10,
        snapshot_interval_bytes: u64::MAX,
        scrub_bytes_per_second: Some(0),
        ..StorageOptions::default()
    }
}

pub fn enable_scrubber(options: StorageOptions) -> StorageOptions {
    StorageOptions {
        scrub_bytes_per_second: Some(1 << 30),
        scrub_pause: Duration::from_millis(20),
        ..options
    }
}

pub struct TestNode {
    pub storage: Storage,
    pub durable_counts: mpsc::Receiver<Result<u64, StorageError>>,
    appended_count: u64,
}

impl TestNode {
    pub fn open(directory: &Path, options: StorageOptions) -> Self {
        Self::open_with_genesis(directory, build_genesis(), options)
    }

    pub fn open_with_genesis(
        directory: &Path,
        genesis: Committee,
        options: StorageOptions,
    ) -> Self {
        let (sender, durable_counts) = mpsc::channel();
        let on_durable = move |result| drop(sender.send(result));
        let storage = nuvale_storage::open(directory, genesis, options, on_durable).unwrap();
        Self { storage, durable_counts, appended_count: 0 }
    }

    /// Appends `records` and waits until they are durable.
    pub fn append(&mut self, records: Vec<LogRecord>) -> Result<(), StorageError> {
        self.appended_count += records.len() as u64;
        self.storage.log.append(records);
        while self.durable_counts.recv_timeout(TIMEOUT).unwrap()? < self.appended_count {}
        Ok(())
    }

    /// Logs `commits` with one call and applies them.
    pub fn commit(&mut self, commits: &[Commit]) {
        self.append(commits.iter().flat_map(build_records).collect()).unwrap();
        for commit in commits {
            self.storage.ledger_writer.apply_commit(commit).unwrap();
        }
    }

    /// Applies a signed loss, without boundaries, of exactly the gaps.
    pub fn accept_gaps(&mut self) {
        let mut lost = nuvale_execution::LostRanges::default();
        lost.insert_blocks(self.storage.history.iter().map(|writer| writer.get_missing_blocks()));
        self.storage.apply_lost_ranges(&lost.into());
    }

    pub fn get_size(&self) -> u64 {
        self.storage.ledger.get_certificate().map_or(0, |certificate| certificate.checkpoint().size)
    }

    /// The commits of `history` that the node lacks.
    pub fn get_missing<'history>(&self, history: &'history History) -> &'history [Commit] {
        let size = self.get_size();
        let held_count =
            history.commits.partition_point(|commit| commit.certificate.checkpoint().size <= size);
        &history.commits[held_count..]
    }

    /// Repairs blocks from `history`, as a node does from its peers. Returns how many.
    pub fn repair_from(&self, history: &History) -> usize {
        let damaged_blocks = self.storage.ledger.list_damaged_blocks(None, usize::MAX);
        for (epoch, height) in &damaged_blocks {
            assert!(self.storage.ledger.repair_block(history.get_block(*epoch, *height)).unwrap());
        }
        damaged_blocks.len()
    }
}

pub fn build_records(commit: &Commit) -> Vec<LogRecord> {
    let blocks = commit.blocks.iter().map(|block| LogRecord::Block(block.full_block.clone()));
    blocks.chain([LogRecord::Certificate(commit.certificate.as_shared().clone())]).collect()
}

/// A chain in which every commit has one block and at least one leaf.
#[derive(Clone)]
pub struct History {
    pub builder: ChainBuilder,
    pub commits: Vec<Commit>,
    pub leaves: Vec<Leaf>,
}

impl History {
    pub fn with_blocks(block_count: usize) -> Self {
        let builder = ChainBuilder::new(build_genesis());
        let mut history = Self { builder, commits: Vec::new(), leaves: Vec::new() };
        history.add_blocks(block_count);
        history
    }

    /// Each block has two batches, several streams, and a repeated submission that is skipped.
    pub fn add_blocks(&mut self, block_count: usize) {
        for _ in 0..block_count {
            let seed = self.commits.len();
            let sign = |member_id: u32| {
                let build_payload =
                    |index| format!("{seed}/{index};").repeat(1 + (seed * 7 + index) % 23);
                let payloads: Vec<_> =
                    (0..=(seed + member_id as usize) % 5).map(build_payload).collect();
                let stream = build_stream(member_id, seed as u32 % (member_id + 1));
                self.builder.sign_next_submission(stream, &payloads)
            };
            let batches = [vec![sign(0), sign(1)], vec![sign(0), sign(2)]]
                .map(|submissions| self.builder.build_batch(submissions, Vec::new()));
            let commit = self.builder.commit_batches(batches.into());
            self.push_commit(commit);
        }
    }

    pub fn add_entries(&mut self, stream: StreamKey, payloads: &[impl AsRef<[u8]>]) {
        let commit = self.builder.commit_entries(stream, payloads);
        self.push_commit(commit);
    }

    /// [`TestNode::get_missing`] does not see these blocks, because they have no leaf.
    pub fn add_empty_blocks(&mut self, block_count: usize) {
        for _ in 0..block_count {
            let commit = self.builder.commit_batches(Vec::new());
            self.push_commit(commit);
        }
    }

    pub fn end_epoch(&mut self) {
        self.end_epoch_with_version(self.builder.state.committee().format_version());
    }

    /// The next epoch has `format_version`.
    pub fn end_epoch_with_version(&mut self, format_version: FormatVersion) {
        let committee = self.builder.state.committee();
        let mut configuration = committee.configuration().clone();
        configuration.format_version = format_version;
        let record = Arc::new(sign_configuration_record(committee, configuration));
        let submission = self.builder.sign_next_submission(build_stream(0, 0), &["last"]);
        let batch = self
            .builder
            .build_batch(vec![submission], vec![ControlRecord::Configuration(record.clone())]);
        let commit = self.builder.commit_batches(vec![batch]);
        self.push_commit(commit);
        self.leaves.push(Leaf::Configuration(record));
    }

    pub fn push_commit(&mut self, commit: Commit) {
        for (_, submission) in commit.blocks[0].iter_appended() {
            self.leaves.extend(submission.iter_entries().map(Leaf::Entry));
        }
        self.commits.push(commit);
    }

    pub fn iter_blocks(&self) -> impl Iterator<Item = &Arc<FullBlock>> {
        self.commits.iter().map(|commit| &commit.blocks[0].full_block)
    }

    pub fn get_block(&self, epoch: Epoch, height: Height) -> &Arc<FullBlock> {
        self.iter_blocks()
            .find(|block| (block.block.header.epoch, block.id.height) == (epoch, height))
            .unwrap()
    }

    pub fn get_stream_entries(&self, stream: StreamKey) -> Vec<(Position, Entry)> {
        let entries = (0..).zip(&self.leaves).filter_map(|(position, leaf)| match leaf {
            Leaf::Entry(entry) => Some((Position(position), entry.clone())),
            _ => None,
        });
        entries
            .filter(|(_, entry)| {
                (entry.member_id, entry.stream_id) == (stream.member_id, stream.stream_id)
            })
            .collect()
    }

    /// Writes the whole history to `directory`, with a snapshot after `snapshot_commit_count`.
    pub fn write_to(&self, directory: &Path, snapshot_commit_count: usize) {
        let (before, after) = self.commits.split_at(snapshot_commit_count);
        if !before.is_empty() {
            TestNode::open(directory, build_options()).commit(before);
            TestNode::open(
                directory,
                StorageOptions { snapshot_interval_bytes: 0, ..build_options() },
            );
        }
        let mut node = TestNode::open(directory, build_options());
        after.chunks(1).for_each(|commit| node.commit(commit));
    }

    /// Asserts that `ledger` returns exactly this history through every kind of read.
    pub fn assert_matches(&self, ledger: &Ledger) {
        let checkpoint = ledger.get_certificate().unwrap().checkpoint();
        assert_eq!(checkpoint, self.builder.state.frontier().compute_checkpoint());
        assert_eq!(read_all_leaves(ledger).unwrap(), self.leaves);

        let step = self.leaves.len() / 20 + 1;
        for (position, leaf) in (0..).zip(&self.leaves).step_by(step) {
            let proof = ledger
                .get_reader()
                .prove_range(0..checkpoint.size, std::iter::once(position..position + 1))
                .unwrap();
            proof
                .verify(Frontier::default(), [(position, &[hash_leaf(leaf)][..])], checkpoint)
                .unwrap();
        }
        let (stream, mut entries) = (build_stream(1, 0), Vec::new());
        let read_page = |from| {
            ledger.get_reader().read_stream(stream, Some(from), u64::MAX, usize::MAX, u64::MAX)
        };
        while let page @ [_, ..] = &read_page(entries.len() as u64).unwrap()[..] {
            entries.extend_from_slice(page);
        }
        assert_eq!(entries, self.get_stream_entries(stream));
        for size in (0..=checkpoint.size).rev().step_by(step) {
            let expected = entries.partition_point(|(position, _)| position.0 < size) as u64;
            assert_eq!(ledger.get_reader().count_stream_entries(stream, size).unwrap(), expected);
        }

        let mut blocks = Vec::new();
        for epoch in (0..=ledger.get_epochs().current().epoch().0).map(Epoch) {
            let mut height = Height(1);
            while let page @ [.., last] =
                &ledger.read_blocks(epoch, height, usize::MAX).unwrap().blocks[..]
            {
                height = last.block.header.height.next();
                blocks.extend(page.iter().map(|it| Arc::new(it.clone().hash_batches().unwrap())));
            }
        }
        assert!(blocks.iter().eq(self.iter_blocks()));
    }
}

pub fn read_all_leaves(ledger: &Ledger) -> Result<Vec<Leaf>, StorageError> {
    let size = ledger.get_certificate().map_or(0, |certificate| certificate.checkpoint().size);
    let mut leaves = Vec::new();
    while (leaves.len() as u64) < size {
        leaves.extend(ledger.get_reader().read_leaves(
            leaves.len() as u64..size,
            1 << 20,
            |_, _| true,
        )?);
    }
    Ok(leaves)
}

pub fn hash_leaf(leaf: &Leaf) -> Digest {
    match leaf {
        Leaf::Hash(hash) => *hash,
        Leaf::Entry(entry) => entry.compute_leaf_hash(),
        Leaf::Configuration(record) => record.compute_leaf_hash(),
    }
}

pub fn scan_log(directory: &Path) -> Vec<LogItem> {
    LogReader::open(directory).unwrap().scan(LogOffset::START).map(Result::unwrap).collect()
}

/// Asserts that the log has neither damage nor a torn tail.
pub fn read_records(directory: &Path) -> Vec<RawRecord> {
    let records = scan_log(directory).into_iter().map(|item| match item {
        LogItem::Record(record) => record,
        other => panic!("expected a record, found {other:?}"),
    });
    records.collect()
}

pub fn get_segment_path(directory: &Path, index: u32) -> PathBuf {
    directory.join(format!("log/{index:010}.segment"))
}

/// Deletes `log.end`, which a backup or an earlier release's log can lack. A crash leaves a stale one.
pub fn remove_clean_stop_record(directory: &Path) {
    fs::remove_file(directory.join("log.end")).ok();
}

pub fn overwrite_bytes(path: &Path, offset: u64, bytes: &[u8]) {
    File::options().write(true).open(path).unwrap().write_all_at(bytes, offset).unwrap();
}

pub fn flip_bit(path: &Path, offset: u64) {
    overwrite_bytes(path, offset, &[fs::read(path).unwrap()[offset as usize] ^ 4]);
}

/// Flips a bit in the last byte of `record`, which in a block is a payload byte.
pub fn damage_record(directory: &Path, record: &RawRecord) {
    let end = record.extent.get_end();
    flip_bit(&get_segment_path(directory, end.segment), u64::from(end.byte) - 1);
}

/// Is atomic, because an upload that outlives its node would create a missing directory again.
pub fn exchange_directories(first: &Path, second: &Path) {
    use rustix::fs::{CWD, RenameFlags, renameat_with};
    renameat_with(CWD, first, CWD, second, RenameFlags::EXCHANGE).unwrap();
}

pub fn copy_directory(source: &Path) -> tempfile::TempDir {
    let target = tempfile::tempdir().unwrap();
    copy_entries(source, target.path());
    target
}

fn copy_entries(source: &Path, target: &Path) {
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        let target = target.join(entry.file_name());
        if entry.path().is_dir() {
            fs::create_dir(&target).unwrap();
            copy_entries(&entry.path(), &target);
        } else if let Err(error) = fs::copy(entry.path(), target) {
            // A running node may rename a temporary file after the listing, or remove the list of completed repairs.
            assert_eq!(error.kind(), std::io::ErrorKind::NotFound, "{:?}", entry.path());
            let is_temporary = entry.path().extension() == Some("tmp".as_ref());
            assert!(is_temporary || entry.file_name() == "pending.repairs", "{:?}", entry.path());
        }
    }
}

pub fn wait_until(description: &str, mut is_done: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !is_done() {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(10));
    }
}
