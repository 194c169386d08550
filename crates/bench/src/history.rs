//! What each client sent and got back.
//!
//! A file is `MAGIC`, a format version (`u8`), the ledger ID, and then Borsh-encoded [`Record`]s
//! until its end. Times are nanoseconds since the start of the run, from one monotonic clock.

use std::fmt;
use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashSet;
use nuvale_types::{Certificate, Digest, LedgerId, MemberId, Salt, StreamKey};

use crate::BenchError;
use crate::payload::PayloadSeries;

const MAGIC: [u8; 15] = *b"nuvale-history\n";
const HISTORY_VERSION: u8 = 1;
const FILE_BUFFER_BYTES: usize = 1 << 20;
/// How many certificates the writer remembers. One that it has forgotten is merely written again.
const MAX_REMEMBERED_CERTIFICATES: usize = 1 << 16;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Record {
    /// Precedes every operation of the connection.
    Connection {
        connection_index: u32,
        /// `KEYED_STREAM_ID` stands for every keyed stream.
        stream: StreamKey,
        payloads: PayloadSeries,
    },
    /// A certificate that a client accepted, or that conflicted with one.
    Certificate(Arc<Certificate>),
    Append(Append),
    Read(Read),
    /// A client found two valid certificates that no one ledger satisfies.
    Fork {
        detail: String,
    },
    Inbox(InboxPage),
    Lookup(Lookup),
}

/// A search for the reference of the acknowledged entry at `position`, which no other entry has.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lookup {
    pub position: u64,
    pub found_positions: Vec<u64>,
}

/// What a member's inbox had from `from_position` up to `end_position`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct InboxPage {
    pub member_id: MemberId,
    pub from_position: u64,
    pub end_position: u64,
    /// Of the entries' salts.
    pub fingerprint: Fingerprint,
}

/// Consecutive entries of one connection that ended together and in the same way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Append {
    pub connection_index: u32,
    /// An index into the connection's [`PayloadSeries`].
    pub first_entry_index: u64,
    pub entry_count: u32,
    /// The scheduled arrival of the first entry.
    pub invoked_ns: u64,
    pub completed_ns: u64,
    pub outcome: Outcome,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Outcome {
    /// The entries have consecutive sequence numbers and positions.
    Committed {
        first_sequence: u64,
        first_position: u64,
        checkpoint_size: u64,
    },
    /// The client reported that the entries are not in the ledger and never will be.
    Rejected,
    /// Like `Rejected`, because of overload.
    Refused,
    Unknown,
}

impl Append {
    pub fn get_entry_indexes(&self) -> Range<u64> {
        self.first_entry_index..self.first_entry_index.saturating_add(self.entry_count.into())
    }

    /// Whether the entries of `next` directly follow these and ended together with them.
    pub fn is_continued_by(&self, next: &Self) -> bool {
        let mut expected = self.outcome;
        if let Outcome::Committed { first_sequence, first_position, .. } = &mut expected {
            *first_sequence += u64::from(self.entry_count);
            *first_position += u64::from(self.entry_count);
        }
        (self.connection_index, self.get_entry_indexes().end, self.completed_ns, expected)
            == (next.connection_index, next.first_entry_index, next.completed_ns, next.outcome)
    }

    /// The acknowledged positions, if the entries are committed.
    pub fn get_positions(&self) -> Option<Range<u64>> {
        let Outcome::Committed { first_position, .. } = self.outcome else { return None };
        Some(first_position..first_position.saturating_add(self.entry_count.into()))
    }
}

impl fmt::Display for Append {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (indexes, outcome) = (self.get_entry_indexes(), self.outcome);
        let times = format_times(self.invoked_ns, self.completed_ns);
        write!(formatter, "the append of payloads {indexes:?} {times} with outcome {outcome:?}")
    }
}

/// A read that the client verified.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Read {
    /// `None` for a tail subscriber, which appends nothing.
    pub connection_index: Option<u32>,
    pub invoked_ns: u64,
    pub completed_ns: u64,
    pub from_position: u64,
    pub leaf_count: u64,
    pub fingerprint: Fingerprint,
    /// The size of the certified prefix from which the read was answered.
    pub checkpoint_size: u64,
}

impl Read {
    pub fn get_positions(&self) -> Range<u64> {
        self.from_position..self.from_position.saturating_add(self.leaf_count)
    }

    /// P3: whether the read omits an append that ended at `acknowledged_size`.
    pub fn is_stale(&self, acknowledged_size: u64) -> bool {
        self.checkpoint_size < acknowledged_size
            || (self.leaf_count == 0 && self.from_position < acknowledged_size)
    }
}

impl fmt::Display for Read {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (positions, size) = (self.get_positions(), self.checkpoint_size);
        let times = format_times(self.invoked_ns, self.completed_ns);
        write!(formatter, "the read of positions {positions:?} {times} at ledger size {size}")
    }
}

fn format_times(invoked_ns: u64, completed_ns: u64) -> String {
    format!("from {:.6} s to {:.6} s", invoked_ns as f64 / 1e9, completed_ns as f64 / 1e9)
}

/// A sum over leaves and their positions. The fingerprint of a range is the difference of the
/// fingerprints of two prefixes, so the checker compares every read in one pass over the ledger.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fingerprint(u128);

impl Fingerprint {
    pub fn add_leaf(&mut self, position: u64, leaf_hash: &Digest) {
        self.add_salt(position, &Salt(*leaf_hash.0.first_chunk().expect("a digest has 32 bytes")));
    }

    pub fn add_salt(&mut self, position: u64, salt: &Salt) {
        let value = u128::from_le_bytes(salt.0);
        self.0 = self.0.wrapping_add(value.wrapping_mul(u128::from(position) * 2 + 1));
    }

    pub fn subtract(self, prefix: Self) -> Self {
        Self(self.0.wrapping_sub(prefix.0))
    }
}

pub struct HistoryWriter {
    path: PathBuf,
    file: BufWriter<File>,
    /// The header digest and the voters of each recently written certificate.
    written_certificates: HashSet<(Digest, Vec<u16>)>,
}

impl HistoryWriter {
    pub fn create(path: &Path, ledger_id: LedgerId) -> Result<Self, BenchError> {
        let file = File::create(path).map_err(BenchError::from_file(path))?;
        let mut file = BufWriter::with_capacity(FILE_BUFFER_BYTES, file);
        let header = (MAGIC, HISTORY_VERSION, ledger_id);
        header.serialize(&mut file).map_err(BenchError::from_file(path))?;
        Ok(Self { path: path.into(), file, written_certificates: HashSet::default() })
    }

    pub fn write_record(&mut self, record: &Record) -> Result<(), BenchError> {
        if let Record::Certificate(certificate) = record {
            if self.written_certificates.len() == MAX_REMEMBERED_CERTIFICATES {
                self.written_certificates.clear();
            }
            let voters = certificate.votes.iter().map(|vote| vote.node_id.0).collect();
            if !self.written_certificates.insert((certificate.header.compute_digest(), voters)) {
                return Ok(());
            }
        }
        record.serialize(&mut self.file).map_err(BenchError::from_file(&self.path))
    }

    pub fn flush(&mut self) -> Result<(), BenchError> {
        self.file.flush().map_err(BenchError::from_file(&self.path))
    }
}

/// Calls `visit` with each record of the history at `path`, which must be of ledger `ledger_id`.
/// Returns `false` if the last record is incomplete, as after SIGKILL of the generator.
pub fn read_history(
    path: &Path,
    ledger_id: LedgerId,
    mut visit: impl FnMut(Record) -> io::Result<()>,
) -> Result<bool, BenchError> {
    let mut read_records = || {
        let mut file = BufReader::with_capacity(FILE_BUFFER_BYTES, File::open(path)?);
        read_file_header(&mut file, ledger_id)?;
        while !file.fill_buf()?.is_empty() {
            match Record::deserialize_reader(&mut file) {
                Ok(record) => visit(record)?,
                Err(_) if file.fill_buf()?.is_empty() => return Ok(false),
                Err(error) => return Err(error),
            }
        }
        Ok(true)
    };
    read_records().map_err(BenchError::from_file(path))
}

fn read_file_header(file: &mut impl io::Read, expected_id: LedgerId) -> io::Result<()> {
    let problem = match <([u8; 15], u8, LedgerId)>::deserialize_reader(file) {
        Ok((MAGIC, HISTORY_VERSION, ledger_id)) if ledger_id == expected_id => return Ok(()),
        Ok((MAGIC, HISTORY_VERSION, ledger_id)) => {
            format!("the history is of ledger {ledger_id}, and the cluster is ledger {expected_id}")
        }
        Ok((MAGIC, version, _)) => {
            format!("the history has format version {version}, expected {HISTORY_VERSION}")
        }
        _ => "not a history; record one with `nuvale bench --history FILE`".into(),
    };
    Err(io::Error::new(io::ErrorKind::InvalidData, problem))
}
