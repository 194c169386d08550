//! Builds a ledger and a history step by step.

use std::net::TcpListener;
use std::path::PathBuf;
use std::sync::{Arc, LazyLock};

use nuvale_bench::check::{
    ClusterState, LedgerScan, Observations, Promise, Violations, find_violations,
};
use nuvale_bench::history::{Append, Fingerprint, HistoryWriter, Outcome, Read, Record};
use nuvale_bench::payload::{PayloadFormat, PayloadSeries};
use nuvale_execution::fixtures::ChainBuilder;
use nuvale_execution::{Commit, LogRecord};
use nuvale_types::fixtures::build_configuration;
use nuvale_types::{
    Certificate, Committee, Digest, Epoch, Evidence, MemberId, Statement, StreamId, StreamKey,
    Submission,
};
use tempfile::TempDir;

pub const STREAM: StreamKey = StreamKey { member_id: MemberId(0), stream_id: StreamId(1) };
const PAYLOADS: PayloadSeries = PayloadSeries { first_counter: 99 };

/// One connection's history together with one node's log and evidence.
#[derive(Clone)]
pub struct Run {
    pub chain: ChainBuilder,
    pub log: Vec<LogRecord>,
    pub leaf_hashes: Vec<Digest>,
    pub history: Vec<Record>,
    pub evidence: Vec<Evidence>,
    pub time_ns: u64,
}

/// The checker tries to reach the nodes, so their ports are ones at which these tests listen and
/// never answer.
pub fn build_genesis() -> Committee {
    static LISTENERS: LazyLock<[TcpListener; 7]> =
        LazyLock::new(|| std::array::from_fn(|_| TcpListener::bind("127.0.0.1:0").unwrap()));
    let mut configuration = build_configuration(7, 2);
    for (node, listener) in configuration.nodes.iter_mut().zip(&*LISTENERS) {
        node.client_address = listener.local_addr().unwrap().to_string();
    }
    Committee::from_genesis(configuration).unwrap()
}

fn build_payload(entry_index: u64) -> [u8; 50] {
    let mut payload = [0; 50];
    PAYLOADS.fill_payload(PayloadFormat::Random, entry_index, &mut payload);
    payload
}

impl Run {
    /// Payloads 0 and 1 are appended and read back.
    pub fn start() -> Self {
        let mut run = Self {
            chain: ChainBuilder::new(build_genesis()),
            log: Vec::new(),
            leaf_hashes: Vec::new(),
            history: vec![Record::Connection {
                connection_index: 0,
                stream: STREAM,
                payloads: PAYLOADS,
            }],
            evidence: Vec::new(),
            time_ns: 0,
        };
        run.append(0);
        run.append(1);
        run.record_read(0, 2);
        run
    }

    pub fn commit_submission(&mut self, submission: Submission) -> Commit {
        self.leaf_hashes.extend(submission.leaf_hashes());
        let commit =
            self.chain.commit_batches(vec![self.chain.build_batch(vec![submission], Vec::new())]);
        self.log.push(LogRecord::Block(commit.blocks[0].full_block.clone()));
        self.log.push(LogRecord::Certificate(commit.certificate.as_shared().clone()));
        commit
    }

    pub fn commit_payload(&mut self, entry_index: u64) -> Commit {
        self.commit_submission(
            self.chain.sign_next_submission(STREAM, &[build_payload(entry_index)]),
        )
    }

    pub fn record_append(&mut self, first_entry_index: u64, outcome: Outcome) {
        let (invoked_ns, completed_ns) = self.advance_time();
        let append = Append {
            connection_index: 0,
            first_entry_index,
            entry_count: 1,
            invoked_ns,
            completed_ns,
            outcome,
        };
        self.history.push(Record::Append(append));
    }

    /// Acknowledges the payload at the ledger's last position.
    pub fn acknowledge(&mut self, entry_index: u64, certificate: Certificate) {
        let checkpoint_size = self.leaf_hashes.len() as u64;
        let position = checkpoint_size - 1;
        self.history.push(Record::Certificate(Arc::new(certificate)));
        let outcome = Outcome::Committed {
            first_sequence: position,
            first_position: position,
            checkpoint_size,
        };
        self.record_append(entry_index, outcome);
    }

    pub fn append(&mut self, entry_index: u64) -> Certificate {
        let certificate = Certificate::clone(&self.commit_payload(entry_index).certificate);
        self.acknowledge(entry_index, certificate.clone());
        certificate
    }

    /// Reads from `from_position` to the end of the prefix of `checkpoint_size`.
    pub fn record_read(&mut self, from_position: u64, checkpoint_size: u64) {
        let mut fingerprint = Fingerprint::default();
        for position in from_position..checkpoint_size {
            fingerprint.add_leaf(position, &self.leaf_hashes[position as usize]);
        }
        let (invoked_ns, completed_ns) = self.advance_time();
        let (connection_index, leaf_count) = (Some(0), checkpoint_size - from_position);
        let read = Read {
            connection_index,
            invoked_ns,
            completed_ns,
            from_position,
            leaf_count,
            fingerprint,
            checkpoint_size,
        };
        self.history.push(Record::Read(read));
    }

    fn advance_time(&mut self) -> (u64, u64) {
        self.time_ns += 2000;
        (self.time_ns - 1000, self.time_ns)
    }

    pub fn write_history(&self, directory: &TempDir) -> PathBuf {
        let path = directory.path().join("run.history");
        let mut writer = HistoryWriter::create(&path, build_genesis().ledger_id()).unwrap();
        self.history.iter().for_each(|record| writer.write_record(record).unwrap());
        writer.flush().unwrap();
        path
    }

    pub fn check(&self) -> Violations {
        let directory = TempDir::new().unwrap();
        let observations =
            Observations::load(&[self.write_history(&directory)], build_genesis().ledger_id())
                .unwrap();
        let mut scan = LedgerScan::new(&observations, build_genesis());
        self.log.iter().for_each(|record| scan.push_record(record.clone()).unwrap());
        let cluster = ClusterState {
            ledger: scan.finish(),
            node_certificates: Vec::new(),
            evidence: self.evidence.clone(),
        };
        find_violations(&observations, &cluster)
    }

    #[track_caller]
    pub fn assert_broken(&self, expected: &[Promise]) {
        let violations = self.check();
        assert_eq!(violations.get_broken_promises(), expected, "{violations}");
    }
}

/// Evidence against each node that voted in both certificates, which have equal voters.
pub fn build_evidence(first: &Certificate, second: &Certificate) -> Vec<Evidence> {
    let [first, second] = [first, second].map(|certificate| {
        let statement = Statement::Vote(certificate.header.compute_id());
        certificate.votes.iter().map(move |vote| vote.attach_to(statement))
    });
    let combine = |(first, second)| Evidence::from_statements(Epoch(0), first, second, Vec::new());
    first.zip(second).filter_map(combine).collect()
}
