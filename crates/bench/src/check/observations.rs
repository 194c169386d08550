//! The records of all histories, arranged for the checks.

use std::fmt;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use foldhash::HashMap;
use nuvale_types::{Certificate, LedgerId, StreamKey};

use crate::BenchError;
use crate::history::{Append, InboxPage, Lookup, Outcome, Read, Record, read_history};
use crate::payload::PayloadSeries;

/// One connection of one run.
#[derive(Debug)]
pub(super) struct Connection {
    history_path: Arc<Path>,
    pub stream: StreamKey,
    pub payloads: PayloadSeries,
    /// In ascending order of entry index.
    pub appends: Vec<Append>,
    pub reads: Vec<Read>,
}

impl Connection {
    pub fn get_entry_count(&self) -> u64 {
        self.appends.last().map_or(0, |append| append.get_entry_indexes().end)
    }

    /// The index in `appends` of the append that has the entry at `entry_index`.
    pub fn find_append(&self, entry_index: u64) -> Option<usize> {
        let index =
            self.appends.partition_point(|append| append.get_entry_indexes().end <= entry_index);
        self.appends.get(index)?.get_entry_indexes().contains(&entry_index).then_some(index)
    }
}

impl fmt::Display for Connection {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (path, StreamKey { member_id, stream_id }) = (self.history_path.display(), self.stream);
        write!(formatter, "{path}, member {member_id}, stream {stream_id}")
    }
}

#[derive(Debug, Default)]
pub struct Observations {
    pub(super) connections: Vec<Connection>,
    pub(super) subscriber_reads: Vec<Read>,
    pub(super) inbox_pages: Vec<InboxPage>,
    pub(super) lookups: Vec<Lookup>,
    /// In ascending order of epoch and height. Not verified yet.
    pub(super) certificates: Vec<Arc<Certificate>>,
    pub(super) forks: Vec<String>,
    /// Histories whose last record is incomplete.
    pub truncated_paths: Vec<PathBuf>,
}

impl Observations {
    pub fn load(history_paths: &[PathBuf], ledger_id: LedgerId) -> Result<Self, BenchError> {
        let mut observations = Self::default();
        for path in history_paths {
            let (shared_path, mut indexes) = (Arc::from(path.as_path()), HashMap::default());
            let visit = |record| observations.push_record(&shared_path, &mut indexes, record);
            if !read_history(path, ledger_id, visit)? {
                observations.truncated_paths.push(path.clone());
            }
        }
        for connection in &mut observations.connections {
            connection.appends.sort_by_key(|append| append.first_entry_index);
        }
        let certificates = &mut observations.certificates;
        certificates
            .sort_by_key(|certificate| (certificate.header.epoch, certificate.header.height));
        Ok(observations)
    }

    /// `indexes` maps the connection indexes of one history to indexes in `self.connections`.
    fn push_record(
        &mut self,
        history_path: &Arc<Path>,
        indexes: &mut HashMap<u32, usize>,
        record: Record,
    ) -> io::Result<()> {
        let find_index = |connection_index| {
            let describe = || format!("connection {connection_index} is used before its record");
            indexes.get(&connection_index).copied().ok_or_else(|| io::Error::other(describe()))
        };
        match record {
            Record::Connection { connection_index, stream, payloads } => {
                indexes.insert(connection_index, self.connections.len());
                let (history_path, appends, reads) = (history_path.clone(), Vec::new(), Vec::new());
                self.connections.push(Connection {
                    history_path,
                    stream,
                    payloads,
                    appends,
                    reads,
                });
            }
            Record::Certificate(certificate) => self.certificates.push(certificate),
            Record::Append(append) => {
                self.connections[find_index(append.connection_index)?].appends.push(append);
            }
            Record::Read(read) => match read.connection_index {
                Some(index) => self.connections[find_index(index)?].reads.push(read),
                None => self.subscriber_reads.push(read),
            },
            Record::Inbox(page) => self.inbox_pages.push(page),
            Record::Lookup(lookup) => self.lookups.push(lookup),
            Record::Fork { detail } => {
                self.forks.push(format!("{}: {detail}", history_path.display()));
            }
        }
        Ok(())
    }

    /// Each read with a description of its client.
    pub(super) fn iter_reads(&self) -> impl Iterator<Item = (&dyn fmt::Display, &Read)> {
        let member_reads = self.connections.iter().flat_map(|connection| {
            connection.reads.iter().map(move |read| (connection as &dyn fmt::Display, read))
        });
        let subscriber: &dyn fmt::Display = &"a tail subscriber";
        member_reads.chain(self.subscriber_reads.iter().map(move |read| (subscriber, read)))
    }

    fn iter_appends(&self) -> impl Iterator<Item = &Append> {
        self.connections.iter().flat_map(|connection| &connection.appends)
    }

    pub fn count_acknowledged_entries(&self) -> u64 {
        self.iter_appends()
            .filter_map(Append::get_positions)
            .map(|range| range.end - range.start)
            .sum()
    }

    pub fn count_reads(&self) -> usize {
        self.iter_reads().count()
    }

    /// The size that the ledger needs to hold everything that a client was shown.
    pub fn compute_required_size(&self) -> u64 {
        let receipt_sizes = self.iter_appends().filter_map(|append| match append.outcome {
            Outcome::Committed { checkpoint_size, .. } => Some(checkpoint_size),
            _ => None,
        });
        let read_sizes = self.iter_reads().map(|(_, read)| read.checkpoint_size);
        let inbox_sizes = self.inbox_pages.iter().map(|page| page.end_position);
        receipt_sizes.chain(read_sizes).chain(inbox_sizes).max().unwrap_or(0)
    }
}
