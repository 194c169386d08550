//! The log of a data directory, whose node may be running, or of an archive.

use std::path::{Path, PathBuf};

use nuvale_execution::{CommittedState, JoinSnapshot};
use nuvale_storage::{LogItem, LogOffset, LogReader, RawRecord, RecordKind, StorageError};
use nuvale_types::encoding::decode;
use nuvale_types::{Certificate, Committee, Digest, Epoch, EpochChain, LedgerId};

use super::committed_chain::{
    LoggedCommit, compare_commit, find_first_slot, find_hidden_gap, find_last_commit,
    ignore_archive_damage,
};
use super::{Content, Item, Items};
use crate::audit::{ResumeStates, Slot};
use crate::throttle::LengthProbe;
use crate::{AuditCheckpoint, AuditError};

#[derive(Clone)]
pub struct DirectorySource {
    pub(crate) path: PathBuf,
    log: LogReader,
    pub(crate) is_archive: bool,
    /// Continues `log`, if the node has joined from a snapshot.
    joined: Option<Box<Self>>,
    /// The records of `log` from this slot on are left out.
    end_slot: Option<Slot>,
    /// The consecutive parts after each gap, with the encoded snapshot that they continue.
    parts_after_gaps: Vec<(Vec<u8>, Self)>,
    /// Whether `log` is that of the first of `parts_after_gaps`, because nothing precedes that gap.
    starts_with_gap: bool,
}

impl DirectorySource {
    pub fn open(data_directory: &Path, ledger_id: LedgerId) -> Result<Self, StorageError> {
        Self::open_with_archive_urls(data_directory, ledger_id, &[])
    }

    /// Reads archived segments from one of `archive_urls` if they are no longer at the recorded URL.
    pub fn open_with_archive_urls(
        data_directory: &Path,
        ledger_id: LedgerId,
        archive_urls: &[String],
    ) -> Result<Self, StorageError> {
        let mut ranges: Vec<(Vec<u8>, Vec<LogReader>)> = Vec::new();
        for part in LogReader::open_all_with_snapshots(data_directory, archive_urls)? {
            let Some((_, logs)) = ranges.last_mut() else {
                ranges.push((Vec::new(), vec![part.log]));
                continue;
            };
            let earlier = &logs[logs.len() - 1];
            if earlier.is_continued_by(&part.log)? && !has_hidden_gap(earlier, &part.log)? {
                logs.push(part.log);
            } else {
                let snapshot = part.encoded_snapshot.ok_or(StorageError::MissingHistory)?;
                ranges.push((snapshot, vec![part.log]));
            }
        }
        let mut sources = ranges.into_iter().map(|(snapshot, logs)| {
            Self::from_logs(data_directory.to_owned(), &logs, ledger_id).map(|it| (snapshot, it))
        });
        let (_, first) = sources.next().expect("a copy has a log")?;
        Ok(Self { parts_after_gaps: sources.collect::<Result<_, _>>()?, ..first })
    }

    /// For each gap, the state after it and the parts that continue that state.
    pub(crate) fn list_gap_ends(
        &self,
        epochs: &EpochChain,
    ) -> Result<Vec<(CommittedState, Self)>, StorageError> {
        let genesis = epochs.get_committee(Epoch(0)).expect("a chain starts at genesis");
        let mut gap_ends = Vec::new();
        for (bytes, source) in &self.parts_after_gaps {
            let snapshot = JoinSnapshot::decode_for_history(Committee::clone(genesis), bytes);
            let state = snapshot.map_err(|_| StorageError::MissingHistory)?.state().clone();
            gap_ends.push((state, source.clone()));
        }
        Ok(gap_ends)
    }

    /// One source for each node's log in the archive at `url`.
    pub fn open_archive(url: &str, ledger_id: LedgerId) -> Result<Vec<Self>, StorageError> {
        Self::open_archive_with_losses(url, ledger_id, &ResumeStates::default())
    }

    /// J7: a log may have a gap before each of `losses`. It includes the blocks of the last segment before
    /// that loss, which is never archived.
    pub fn open_archive_with_losses(
        url: &str,
        ledger_id: LedgerId,
        losses: &ResumeStates,
    ) -> Result<Vec<Self>, StorageError> {
        let resume_digests = Vec::from_iter(losses.iter().map(|(_, state)| state.tip().digest));
        let mut sources = Vec::new();
        for (url, logs) in LogReader::open_archived_copies_with_gaps(url, &resume_digests)? {
            let (mut parts_after_gaps, mut end) = (Vec::new(), logs.len());
            for index in (0..logs.len()).rev().filter(|_| !losses.is_empty()) {
                let parent = logs[index].find_parent_digest()?;
                if let Some((_, state)) = losses.iter().find(|it| Some(it.1.tip().digest) == parent)
                    && (index == 0 || !logs[index - 1].is_continued_by(&logs[index])?)
                {
                    let part = Self::chain_archived_logs(
                        &url,
                        &logs[index..end],
                        ledger_id,
                        &mut sources,
                    )?;
                    parts_after_gaps
                        .insert(0, (JoinSnapshot::from_state(state.clone()).encode(), part));
                    end = index;
                }
            }
            let first =
                Self::chain_archived_logs(&url, &logs[..end.max(1)], ledger_id, &mut sources)?;
            sources.push(Self { parts_after_gaps, starts_with_gap: end == 0, ..first });
        }
        Ok(sources)
    }

    /// Adds a source to `forks` for each of the consecutive `logs` that the next one contradicts.
    fn chain_archived_logs(
        url: &str,
        logs: &[LogReader],
        ledger_id: LedgerId,
        forks: &mut Vec<Self>,
    ) -> Result<Self, StorageError> {
        let open_parts = |name: String, logs| {
            Self::from_logs(name.into(), logs, ledger_id).map(|it| Self { is_archive: true, ..it })
        };
        let mut source = open_parts(url.into(), logs)?;
        let mut part = &mut source;
        for (index, pair) in logs.windows(2).enumerate() {
            // A replay skips the blocks that a joined part repeats, so it needs each side as a copy.
            if ignore_archive_damage(compare_parts(&pair[0], &pair[1]))? == Some(false) {
                forks
                    .push(open_parts(format!("{url} before join {}", index + 1), &logs[..=index])?);
                part.end_slot = find_first_slot(&pair[1], 0)?;
            }
            part = part.joined.as_mut().expect("each later log is a part");
        }
        Ok(source)
    }

    fn from_logs(
        path: PathBuf,
        logs: &[LogReader],
        ledger_id: LedgerId,
    ) -> Result<Self, StorageError> {
        let (log, later) = logs.split_first().expect("a copy has a log");
        if let Some(next) = later.first()
            && has_hidden_gap(log, next)?
        {
            return Err(StorageError::MissingHistory);
        }
        let joined = (!later.is_empty()).then(|| Self::from_logs(path.clone(), later, ledger_id));
        let (log, joined) = (log.clone(), joined.transpose()?.map(Box::new));
        match log.ledger_id() {
            actual if actual == ledger_id => Ok(Self {
                path,
                log,
                is_archive: false,
                joined,
                end_slot: None,
                parts_after_gaps: Vec::new(),
                starts_with_gap: false,
            }),
            actual => Err(StorageError::WrongLedger { path, actual, expected: ledger_id }),
        }
    }

    /// This part of the log, and then each later one.
    fn iter_parts(&self) -> impl Iterator<Item = &Self> {
        std::iter::successors(Some(self), |source| source.joined.as_deref())
    }

    fn get_last_log(&self) -> &LogReader {
        &self.iter_parts().last().unwrap_or(self).log
    }

    pub(super) fn get_name(&self) -> String {
        self.path.display().to_string()
    }

    pub(super) fn get_log_id(&self) -> u64 {
        self.log.log_id()
    }

    /// Sums the segments from the one that is being written now, which has at most one after it.
    pub(super) fn build_length_probe(&self) -> Result<LengthProbe, AuditError> {
        let log = self.get_last_log().clone();
        let first = log.get_segment_range()?.end.saturating_sub(2);
        Ok(Box::new(move || Some((first..).map_while(|index| log.find_segment_bytes(index)).sum())))
    }

    pub(super) fn read_after(&self, start: &AuditCheckpoint) -> Result<Option<Items>, AuditError> {
        let Some(certificate) = start.state.certificate() else {
            return self.read_from(LogOffset::START).map(Some);
        };
        // Only a replay shows whether a gap has entries.
        if !self.parts_after_gaps.is_empty() {
            return Ok(None);
        }
        let digest = certificate.committed_block().digest;
        let hint = start.block_offsets.get(&self.log.log_id()).map_or(LogOffset::START, |it| *it);
        let parts: Vec<_> = self.iter_parts().collect();
        // The hint precedes the block if another copy was longer at the time.
        for (start, end) in [(hint, None), (LogOffset::START, Some(hint))] {
            for source in parts.iter().rev() {
                if let Some(offset) = source.find_block(digest, start, end)? {
                    // A block follows its parent in the log, so no descendant precedes this offset.
                    return source.read_from(offset).map(Some);
                }
            }
        }
        Ok(None)
    }

    /// The last committed block, if this is an archive that ends before the last block of `start`.
    pub(crate) fn find_archive_end_before(
        &self,
        start: &AuditCheckpoint,
    ) -> Result<Option<LoggedCommit>, StorageError> {
        let Some(certificate) = start.state.certificate().filter(|_| self.is_archive) else {
            return Ok(None);
        };
        let slot = (certificate.header.epoch, certificate.committed_block().height);
        let last = ignore_archive_damage(find_last_commit(self.get_last_log()))?;
        Ok(last.filter(|commit| commit.get_slot() < slot))
    }

    pub(super) fn has_commit(&self, expected: LoggedCommit) -> Result<bool, StorageError> {
        for part in self.iter_parts() {
            if let Some(is_equal) = ignore_archive_damage(compare_commit(&part.log, expected))? {
                return Ok(is_equal);
            }
        }
        Ok(false)
    }

    /// Searches from `start` to `end`, and hashes only headers.
    fn find_block(
        &self,
        digest: Digest,
        start: LogOffset,
        end: Option<LogOffset>,
    ) -> Result<Option<LogOffset>, StorageError> {
        for item in self.log.scan_existing_segments(start)?.into_headers() {
            let (offset, header) = item?;
            if end.is_some_and(|end| offset >= end) {
                break;
            }
            if header.compute_digest() == digest {
                return Ok(Some(offset));
            }
        }
        Ok(None)
    }

    pub(crate) fn read_from(&self, start: LogOffset) -> Result<Items, AuditError> {
        if self.starts_with_gap {
            return Ok(Box::new(std::iter::empty()));
        }
        let log = self.log.clone();
        let segment_end = log.get_segment_range()?.end;
        let absent_segments = [log.list_missing_segments()?, vec![segment_end]].concat();
        let (is_last_part, probed_log) = (self.joined.is_none(), log.clone());
        let lacks_continuation = move |record: &RawRecord| {
            let end = record.extent.get_end();
            // A running node creates the next segment before the seal, possibly after the listing.
            let is_created_since = || {
                end.segment + 1 == segment_end
                    && probed_log.get_segment_range().is_ok_and(|range| range.end > segment_end)
            };
            (is_last_part && end.is_history_end())
                || (record.kind == RecordKind::Seal
                    && absent_segments.contains(&(end.segment + 1))
                    && !is_created_since())
        };
        let segment_count = f64::from(segment_end.max(1));
        let segment_bytes = log.get_total_bytes()?.max(1) as f64 / segment_count;
        let end_slot = self.end_slot;
        let convert_item = move |item| {
            let (offset, content) = match item {
                _ if end_slot.is_some() && find_slot(&item) >= end_slot => return None,
                LogItem::Record(record) if lacks_continuation(&record) => {
                    (record.extent.offset, Content::MissingContinuation)
                }
                LogItem::Record(record) => (record.extent.offset, decode_record(record)?),
                LogItem::Damage(damage) => {
                    (damage.start, Content::Damage(damage, log.read_damaged_block(&damage)))
                }
                LogItem::TornTail(offset) => (offset, Content::TornTail),
            };
            let within_segment = (f64::from(offset.byte) / segment_bytes).min(1.0);
            let fraction = (f64::from(offset.segment) + within_segment) / segment_count;
            Some(Item { content, offset: Some(offset), sender: None, fraction })
        };
        // In the other order, a running node could record an end after the listed segments.
        let mut recorded_end = self.log.find_recorded_end()?;
        let mut scanner = self.log.scan_existing_segments(start)?;
        let items = std::iter::from_fn(move || {
            let mut items = (&mut scanner).filter_map(|item| item.map(&convert_item).transpose());
            items.next().map(|item| item.map_err(AuditError::from)).or_else(|| {
                // A log that was cut between two records shows no other sign of it.
                let offset = recorded_end.take().filter(|end| scanner.offset() < *end);
                let content = Content::MissingContinuation;
                offset.is_some().then_some(Ok(Item {
                    content,
                    offset,
                    sender: None,
                    fraction: 1.0,
                }))
            })
        });
        let later = self.joined.as_ref().map(|joined| joined.read_from(LogOffset::START));
        Ok(Box::new(items.chain(later.transpose()?.into_iter().flatten())))
    }
}

fn has_hidden_gap(earlier: &LogReader, joined: &LogReader) -> Result<bool, StorageError> {
    Ok(ignore_archive_damage(find_hidden_gap(earlier, joined))? == Some(true))
}

/// Whether two consecutive parts commit the same blocks where they overlap, if that is known.
fn compare_parts(earlier: &LogReader, joined: &LogReader) -> Result<Option<bool>, StorageError> {
    match find_last_commit(earlier)?.zip(find_last_commit(joined)?) {
        Some((left, right)) if left.get_slot() <= right.get_slot() => compare_commit(joined, left),
        Some((_, right)) => compare_commit(earlier, right),
        None => Ok(None),
    }
}

fn find_slot(item: &LogItem) -> Option<Slot> {
    let header = match item {
        LogItem::Record(RawRecord { kind: RecordKind::Certificate, body, .. }) => {
            decode::<Certificate>(body).ok()?.header
        }
        item => item.clone().decode_header()?.1,
    };
    Some((header.epoch, header.height))
}

/// Returns `None` for a record that is no part of the ledger.
fn decode_record(record: RawRecord) -> Option<Content> {
    let content = match record.kind {
        RecordKind::Block => Ok(Content::EncodedBlock(record.body)),
        RecordKind::Certificate => decode(&record.body).map(Content::Certificate),
        RecordKind::LastVote | RecordKind::Padding | RecordKind::Seal => return None,
    };
    Some(content.unwrap_or_else(Content::Malformed))
}
