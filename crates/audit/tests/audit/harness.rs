//! Builds logs record by record, and audits them.

use std::collections::HashMap;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};

use nuvale_audit::{Audit, DirectorySource, Finding, FindingKind, Report, Source};
use nuvale_execution::fixtures::ChainBuilder;
use nuvale_execution::{Commit, FullBlock, LogRecord};
use nuvale_storage::StorageOptions;
use nuvale_types::fixtures::{
    build_committee, build_node_identity, sign_configuration_record, sign_statement,
};
use nuvale_types::{
    BlockId, Certificate, Checkpoint, Committee, ControlRecord, Justification, MemberId, NodeId,
    NodeSignature, Position, Statement, StreamId, StreamKey,
};
use tempfile::TempDir;

pub const ENTRIES_PER_SUBMISSION: u64 = 2;
/// Two batches of two submissions.
pub const ENTRIES_PER_BLOCK: u64 = 4 * ENTRIES_PER_SUBMISSION;
pub const PAYLOAD_BYTES: u64 = 100;

pub fn build_genesis() -> Committee {
    build_committee(7, 4)
}

pub fn format_payload(label: &str, position: u64) -> String {
    format!("{:.<width$}", format!("{label} {position}"), width = PAYLOAD_BYTES as usize)
}

/// A ledger as one node logs it under load: only the last block of an epoch needs a certificate.
#[derive(Clone)]
pub struct Chain {
    pub genesis: Committee,
    pub builder: ChainBuilder,
    pub commits: Vec<Commit>,
    /// Replace those of the blocks in `commits`.
    justifications: HashMap<BlockId, Justification>,
}

impl Chain {
    pub fn with_blocks(genesis: Committee, block_count: usize) -> Self {
        let builder = ChainBuilder::new(genesis.clone());
        Self { genesis, builder, commits: Vec::new(), justifications: HashMap::new() }
            .add_blocks("entry", block_count)
    }

    pub fn add_blocks(mut self, label: &str, block_count: usize) -> Self {
        for _ in 0..block_count {
            let sign = |member_id: u32| {
                let first =
                    self.get_checkpoint().size + u64::from(member_id) * ENTRIES_PER_SUBMISSION;
                let positions = first..first + ENTRIES_PER_SUBMISSION;
                let payloads: Vec<_> =
                    positions.map(|position| format_payload(label, position)).collect();
                let stream = StreamKey { member_id: MemberId(member_id), stream_id: StreamId(0) };
                self.builder.sign_next_submission(stream, &payloads)
            };
            let batches = [[0, 1], [2, 3]]
                .map(|members| self.builder.build_batch(members.map(sign).into(), Vec::new()));
            self.commits.push(self.builder.commit_batches(batches.into()));
        }
        self
    }

    /// The next epoch has one node more, so that its quorum and signatures differ.
    pub fn end_epoch(mut self) -> Self {
        let committee = self.builder.state.committee();
        let mut configuration = committee.configuration().clone();
        configuration.nodes.push(build_node_identity(NodeId(configuration.nodes.len() as u16)));
        let record = sign_configuration_record(committee, configuration);
        let record = ControlRecord::Configuration(Arc::new(record));
        let batch = self.builder.build_batch(Vec::new(), vec![record]);
        self.commits.push(self.builder.commit_batches(vec![batch]));
        self
    }

    /// Gives the blocks from index `first_index` on the votes of `node_ids`. A justification keeps
    /// its votes unless `node_ids` is exactly a quorum.
    pub fn replace_votes(mut self, first_index: usize, node_ids: &[u16]) -> Self {
        let committee = self.builder.state.committee();
        let sign = |statement| {
            let sign_as = |node_id| NodeSignature {
                node_id,
                signature: sign_statement(committee, node_id, statement).signature,
            };
            node_ids.iter().copied().map(NodeId).map(sign_as).collect()
        };
        for commit in &mut self.commits[first_index..] {
            let executed = &commit.blocks[0];
            let header = executed.full_block.block.header;
            let votes = sign(Statement::Vote(executed.full_block.id));
            commit.certificate = Certificate { header, votes }.verify(committee).unwrap();
            if node_ids.len() == committee.quorums().quorum {
                let votes = sign(Justification::Votes(Vec::new()).get_statement(&header));
                self.justifications.insert(executed.full_block.id, Justification::Votes(votes));
            }
        }
        self
    }

    pub fn get_checkpoint(&self) -> Checkpoint {
        self.builder.state.tip().checkpoint
    }

    pub fn build_records(&self) -> Vec<LogRecord> {
        let mut records = Vec::new();
        for (index, commit) in self.commits.iter().enumerate() {
            let mut block = FullBlock::clone(&commit.blocks[0].full_block);
            if let Some(justification) = self.justifications.get(&block.id) {
                Arc::make_mut(&mut block.block).justification = Some(justification.clone());
            }
            records.push(LogRecord::Block(Arc::new(block)));
            if commit.ends_epoch() || index + 1 == self.commits.len() {
                records.push(LogRecord::Certificate(commit.certificate.as_shared().clone()));
            }
        }
        records
    }

    pub fn write_directory(&self) -> DataDirectory {
        DataDirectory::write(&self.genesis, self.build_records())
    }
}

pub fn edit_block(record: &mut LogRecord, edit: impl FnOnce(&mut FullBlock)) {
    let LogRecord::Block(block) = record else { panic!("{record:?} is not a block") };
    edit(Arc::make_mut(block));
}

pub struct DataDirectory {
    genesis: Committee,
    directory: TempDir,
}

impl DataDirectory {
    /// Logs `records` with valid checksums, whatever they hold, in segments of about ten blocks.
    pub fn write(genesis: &Committee, records: Vec<LogRecord>) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let options = StorageOptions { segment_bytes: 20_000, ..Default::default() };
        let (sender, durable_counts) = mpsc::channel();
        let on_durable = move |result| drop(sender.send(result));
        let mut storage = nuvale_storage::open(
            &directory.path().join("data"),
            genesis.clone(),
            options,
            on_durable,
        )
        .unwrap();
        // The last record is a write of its own, so that damage before it is no torn write.
        let (earlier, last) = records.split_at(records.len().saturating_sub(1));
        let mut record_count = 0;
        for records in [earlier, last].into_iter().filter(|records| !records.is_empty()) {
            record_count += records.len() as u64;
            storage.log.append(records.to_vec());
            while durable_counts.recv().unwrap().unwrap() < record_count {}
        }
        drop(storage);
        Self { genesis: genesis.clone(), directory }
    }

    /// Writes the segments of an archive's prefix. They hold `records`, which need not start at genesis.
    pub fn write_as_prefix(genesis: &Committee, mut records: Vec<LogRecord>, prefix_path: &Path) {
        // Repeats of the last certificate fill its segment, because an archive has only sealed ones.
        records.extend(vec![records.last().unwrap().clone(); 40]);
        let directory = Self::write(genesis, records);
        let log = nuvale_storage::LogReader::open(&directory.get_path()).unwrap();
        let mut index = log.find_recorded_end().unwrap().unwrap().segment;
        while fs::remove_file(directory.get_segment_path(index)).is_ok() {
            index += 1;
        }
        fs::rename(directory.get_path(), prefix_path).unwrap();
    }

    pub fn add_joined_part(&self, joined: &Self) {
        for entry in fs::read_dir(joined.get_path().join("log")).unwrap().map(Result::unwrap) {
            let name = format!("log/joined-{}", entry.file_name().display());
            fs::copy(entry.path(), self.get_path().join(name)).unwrap();
        }
    }

    pub fn get_path(&self) -> PathBuf {
        self.directory.path().join("data")
    }

    pub fn get_segment_path(&self, index: u32) -> PathBuf {
        self.get_path().join(format!("log/{index:010}.segment"))
    }

    /// The segment and the byte at which the log holds `bytes`.
    pub fn find_bytes(&self, bytes: &[u8]) -> (u32, u64) {
        let search_segment = |index| {
            let content = fs::read(self.get_segment_path(index)).unwrap();
            Some((index, content.windows(bytes.len()).position(|window| window == bytes)? as u64))
        };
        (0..).find_map(search_segment).unwrap()
    }

    /// Flips the lowest bit of the first of `bytes`.
    pub fn flip_bit(&self, bytes: &[u8]) {
        let (segment, byte) = self.find_bytes(bytes);
        let file = File::options().write(true).open(self.get_segment_path(segment)).unwrap();
        file.write_all_at(&[bytes[0] ^ 1], byte).unwrap();
    }

    pub fn open_source(&self) -> Source {
        let source = DirectorySource::open(&self.get_path(), self.genesis.ledger_id());
        Source::Directory(source.unwrap())
    }

    /// A node's prefix in an archive has the layout of its data directory.
    pub fn open_as_archive(&self) -> Source {
        let url = format!("file://{}", self.get_path().display());
        let sources = DirectorySource::open_archive(&url, self.genesis.ledger_id());
        Source::Directory(sources.unwrap().remove(0))
    }

    pub fn prepare_audit(&self) -> Audit {
        Audit::new(self.genesis.clone(), vec![self.open_source()])
    }

    pub fn run_audit(&self) -> Report {
        run_audit(self.prepare_audit())
    }
}

pub fn run_audit(audit: Audit) -> Report {
    audit.run(|_| {}).unwrap()
}

#[track_caller]
pub fn expect_checkpoint(report: &Report, expected: Checkpoint) {
    assert!(report.outcome.is_ok(), "{:?}", report.outcome);
    assert_eq!(report.verified.checkpoint, expected);
}

#[track_caller]
pub fn expect_finding(report: Report, kind: FindingKind, position: u64) -> Finding {
    let finding = report.outcome.map(drop).expect_err("the audit found nothing");
    assert_eq!((finding.kind, finding.position), (kind, Position(position)), "{finding}");
    assert!(report.verified.checkpoint.size <= position);
    finding
}
