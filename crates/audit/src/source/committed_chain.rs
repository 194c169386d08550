//! Compares two logs by their headers alone, for blocks that no replay compares. Nothing is verified
//! here, so a mismatch only selects what the audit must replay.

use std::collections::{BTreeMap, BTreeSet};

use nuvale_storage::{LogItem, LogOffset, LogReader, RawRecord, RecordKind, StorageError};
use nuvale_types::encoding::decode;
use nuvale_types::{BlockRef, Certificate, Digest, Epoch, Header, Height};

use crate::audit::Slot;

/// Far more than lie between a block and the record that commits it.
const MAX_TRACKED_HEADERS: usize = 4096;

/// A block that a log commits.
#[derive(Clone, Copy)]
pub(crate) struct LoggedCommit {
    pub epoch: Epoch,
    pub block: BlockRef,
}

impl LoggedCommit {
    pub fn get_slot(&self) -> Slot {
        (self.epoch, self.block.height)
    }
}

#[derive(Default)]
struct CommitTracker {
    headers: BTreeMap<(Slot, Digest), Header>,
}

impl CommitTracker {
    /// Returns the block that `item` commits. The header of a certificate counts as committed.
    fn push_item(&mut self, item: LogItem) -> Option<LoggedCommit> {
        if let LogItem::Record(RawRecord { kind: RecordKind::Certificate, body, .. }) = &item {
            let Certificate { header, .. } = decode(body).ok()?;
            return Some(LoggedCommit { epoch: header.epoch, block: header.compute_ref() });
        }
        let (_, header @ Header { epoch, prepared, .. }) = item.decode_header()?;
        if self.headers.len() == MAX_TRACKED_HEADERS {
            self.headers.pop_first();
        }
        self.headers.insert(((epoch, header.height), header.compute_digest()), header);
        let certified = self.headers.get(&((epoch, prepared.height), prepared.digest))?;
        let block = if header.format_version.commits_in_one_round() {
            prepared
        } else {
            certified.prepared
        };
        (certified.view == header.view).then_some(LoggedCommit { epoch, block })
    }

    fn find_ancestor(&self, commit: LoggedCommit, height: Height) -> Option<Digest> {
        (height.0 + 1..=commit.block.height.0).rev().try_fold(
            commit.block.digest,
            |digest, height| {
                Some(self.headers.get(&((commit.epoch, Height(height)), digest))?.parent)
            },
        )
    }
}

pub(super) fn find_last_commit(log: &LogReader) -> Result<Option<LoggedCommit>, StorageError> {
    let (segment_end, mut segment_count) = (log.get_segment_range()?.end, 1u32);
    loop {
        let start = segment_end.saturating_sub(segment_count);
        let (mut tracker, mut last) = (CommitTracker::default(), None);
        for item in log.scan_existing_segments(LogOffset::from_segment(start))? {
            last =
                last.into_iter().chain(tracker.push_item(item?)).max_by_key(LoggedCommit::get_slot);
        }
        if last.is_some() || start == 0 {
            return Ok(last);
        }
        segment_count = segment_count.saturating_mul(2);
    }
}

/// Whether `earlier` reaches the first height of `joined` only with uncommitted blocks of another chain.
/// Damage leaves that unknown.
pub(super) fn find_hidden_gap(
    earlier: &LogReader,
    joined: &LogReader,
) -> Result<Option<bool>, StorageError> {
    let Some(first_headers) = list_intact_headers(joined, 0)? else { return Ok(None) };
    let commit = find_last_commit(earlier)?;
    let committed_digest = commit.map(|it| it.block.digest);
    let (epoch, height) = commit.map_or((Epoch(0), Height(0)), |it| it.get_slot());
    let follows_commit =
        |it: &Header| it.height == Height(1) || (it.epoch, it.height) <= (epoch, height.next());
    if first_headers.is_empty() || first_headers.iter().any(follows_commit) {
        return Ok(Some(false));
    }
    // A start that has lost the first blocks logs them again, after a few of their descendants.
    let Some(next_headers) = list_intact_headers(joined, 1)? else { return Ok(None) };
    if next_headers.iter().any(follows_commit) {
        return Ok(Some(false));
    }
    let parents: BTreeSet<_> =
        first_headers.iter().chain(&next_headers).map(|it| it.parent).collect();
    let mut last_digests = BTreeSet::new();
    for index in earlier.get_segment_range()?.rev() {
        let Some(headers) = list_intact_headers(earlier, index)? else { return Ok(None) };
        if headers.iter().any(|header| parents.contains(&header.compute_digest())) {
            return Ok(Some(false));
        }
        last_digests.extend(headers.iter().map(Header::compute_digest));
        if headers.iter().any(|header| Some(header.compute_digest()) == committed_digest) {
            break;
        }
    }
    if joined.has_lost_first_block()? {
        for index in 2..joined.get_segment_range()?.end {
            let Some(headers) = list_intact_headers(joined, index)? else { return Ok(None) };
            if headers.iter().any(|it| follows_commit(it) || last_digests.contains(&it.parent)) {
                return Ok(Some(false));
            }
        }
    }
    Ok(Some(true))
}

fn list_intact_headers(log: &LogReader, index: u32) -> Result<Option<Vec<Header>>, StorageError> {
    let mut headers = Vec::new();
    for item in log.scan_segment(index) {
        match item? {
            LogItem::Damage(_) => return Ok(None),
            item => headers.extend(item.decode_header().map(|(_, header)| header)),
        }
    }
    Ok(Some(headers))
}

/// The slot of the first block in the segment `index`.
pub(super) fn find_first_slot(log: &LogReader, index: u32) -> Result<Option<Slot>, StorageError> {
    let first = log.scan_segment(index).into_headers().next().transpose()?;
    Ok(first.map(|(_, header)| (header.epoch, header.height)))
}

/// Whether `log` commits `expected` too, or `None` if it does not cover that slot.
pub(super) fn compare_commit(
    log: &LogReader,
    expected: LoggedCommit,
) -> Result<Option<bool>, StorageError> {
    let (mut start, mut end) = (0, log.get_segment_range()?.end);
    if find_first_slot(log, start)?.is_some_and(|slot| slot > expected.get_slot()) {
        return Ok(None);
    }
    while start + 1 < end {
        let middle = start.midpoint(end);
        match find_first_slot(log, middle)?.is_some_and(|slot| slot <= expected.get_slot()) {
            true => start = middle,
            false => end = middle,
        }
    }
    let (mut tracker, mut epoch_end) = (CommitTracker::default(), None);
    for item in log.scan_existing_segments(LogOffset::from_segment(start))? {
        match tracker.push_item(item?) {
            // C3: the last height of an epoch differs between nodes.
            Some(commit) if commit.epoch > expected.epoch => {
                return Ok(epoch_end.map(|checkpoint| checkpoint == expected.block.checkpoint));
            }
            Some(commit) if commit.get_slot() >= expected.get_slot() => {
                let ancestor = tracker.find_ancestor(commit, expected.block.height);
                return Ok(ancestor.map(|digest| digest == expected.block.digest));
            }
            Some(commit) if commit.epoch == expected.epoch => {
                epoch_end = Some(commit.block.checkpoint)
            }
            _ => {}
        }
    }
    Ok(None)
}

/// A damaged object leaves the result unknown, and the replay reports it with its position.
pub(super) fn ignore_archive_damage<T>(
    result: Result<Option<T>, StorageError>,
) -> Result<Option<T>, StorageError> {
    match result {
        Err(error) if error.is_archive_damage() => Ok(None),
        result => result,
    }
}
