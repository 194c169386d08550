//! J5, C6: a log with a block that a recovery has dropped may be the only copy of acknowledged entries.
//!
//! A node acknowledges an entry before it logs the certificate, so this examines blocks and not commits.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Context, bail};
use nuvale_node::read_carried_blocks;
use nuvale_storage::{
    RecordKind, ScannedItem, StoredBlock, list_local_segments, scan_segment_file,
};
use nuvale_types::encoding::decode;
use nuvale_types::{Block, Certificate, Checkpoint, Epoch, EpochChain, Header};

/// The inode, the length and the modification time of a file.
type FileVersion = (u64, u64, SystemTime);

pub struct DroppedBlockCheck {
    cluster_file: PathBuf,
    data_directory: PathBuf,
    /// The signed header of each recovery, against which `summaries` were built.
    recovery_headers: Vec<Header>,
    summaries: BTreeMap<PathBuf, (FileVersion, SegmentSummary)>,
}

#[derive(Default)]
struct SegmentSummary {
    /// The first header that shows a checkpoint beyond the last block of its epoch's plan.
    dropped_header: Option<Header>,
    /// The blocks in the uncertified tail of a plan, which has kept the ancestors of its last block.
    tail_headers: Vec<Header>,
    /// Of each epoch after a recovery. A dropped epoch has the number of a later one, and other keys.
    first_blocks: BTreeMap<Epoch, Arc<Block>>,
    /// Whether an unreadable page or a damaged record may have entries of an unproved tail.
    may_hide_dropped_block: bool,
}

impl DroppedBlockCheck {
    pub fn new(cluster_file: PathBuf, data_directory: PathBuf) -> Self {
        let (recovery_headers, summaries) = Default::default();
        Self { cluster_file, data_directory, recovery_headers, summaries }
    }

    /// Reads the local segments that have changed since the last call. Returns false, and reads nothing, if
    /// `epochs` has no recovery.
    pub fn scan_segments(&mut self, epochs: &EpochChain) -> anyhow::Result<bool> {
        let headers = epochs.proofs().iter().map(|proof| proof.certificate.header);
        let recovery_headers = Vec::from_iter(headers.filter(Header::is_recovery));
        let Some(first_epoch) = recovery_headers.first().map(|header| header.epoch) else {
            return Ok(false);
        };
        let mut previous = std::mem::take(&mut self.summaries);
        if self.recovery_headers != recovery_headers {
            (self.recovery_headers, previous) = (recovery_headers, BTreeMap::new());
        }
        for path in list_local_segments(&self.data_directory)? {
            let Some(version) = find_file_version(&path)? else { continue };
            let summary = match previous.remove(&path) {
                Some((scanned_version, summary)) if scanned_version == version => summary,
                _ => summarize_segment(&path, epochs, first_epoch)?,
            };
            self.summaries.insert(path, (version, summary));
        }
        Ok(true)
    }

    /// Fails unless the ledger with `epochs` has kept every block that the log may have acknowledged.
    pub fn check_blocks(&mut self, epochs: &EpochChain) -> anyhow::Result<()> {
        self.scan_segments(epochs)?;
        let summaries = || self.summaries.values().map(|(_, summary)| summary);
        let is_foreign = |block: &&Arc<Block>| {
            let committee = epochs.get_certifiers(block.header.epoch);
            committee.and_then(|committee| block.verify_proposal(&committee)).is_err()
        };
        let mut first_blocks = summaries().flat_map(|summary| summary.first_blocks.values());
        let dropped_header = (summaries().find_map(|summary| summary.dropped_header))
            .or_else(|| first_blocks.find(is_foreign).map(|block| block.header));
        let tail_headers = Vec::from_iter(summaries().flat_map(|summary| &summary.tail_headers));
        let Some(Header { height, epoch, .. }) =
            dropped_header.or_else(|| self.find_unkept_header(epochs, &tail_headers))
        else {
            return self.check_unparsed_bytes();
        };
        bail!(
            "the log has block {height} of epoch {epoch}, which a recovery may have dropped, so it may be \
             the only copy of acknowledged entries: move {:?} elsewhere, keep it for the audit, and start \
             the node with --restored",
            self.data_directory
        )
    }

    fn check_unparsed_bytes(&self) -> anyhow::Result<()> {
        match self.summaries.iter().find(|(_, (_, summary))| summary.may_hide_dropped_block) {
            None => Ok(()),
            Some((path, _)) => bail!(
                "cannot read the records of {path:?}, which may have entries that a recovery has dropped: \
                 move the data directory elsewhere, keep it for the audit, and start the node with --restored"
            ),
        }
    }

    /// The first of `tail_headers` whose checkpoint no known ancestor of a recovery block has.
    fn find_unkept_header(&self, epochs: &EpochChain, tail_headers: &[&Header]) -> Option<Header> {
        let epoch = tail_headers.iter().map(|header| header.epoch).min()?;
        // Without a readable file, fewer blocks count as kept.
        let carried_blocks =
            read_carried_blocks(&self.cluster_file, epochs, epoch).unwrap_or_default();
        let headers = carried_blocks.iter().map(|it| &it.block.header).chain(tail_headers.to_vec());
        let headers: HashMap<_, _> = headers.map(|it| (it.compute_digest(), it)).collect();
        let list_ancestors = |end: &Header| {
            std::iter::successors(headers.get(&end.prepared.digest), |it| headers.get(&it.parent))
        };
        let ancestors = self.recovery_headers.iter().flat_map(list_ancestors);
        let kept_roots: HashSet<_> = (ancestors.map(|header| header.checkpoint.root))
            .chain(self.recovery_headers.iter().map(|end| end.prepared.checkpoint.root))
            .collect();
        tail_headers.iter().find(|it| !kept_roots.contains(&it.checkpoint.root)).map(|it| **it)
    }
}

/// Returns `None` if the node has evicted the file.
fn find_file_version(path: &Path) -> anyhow::Result<Option<FileVersion>> {
    let metadata = match fs::metadata(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        result => result.with_context(|| format!("cannot inspect {path:?}"))?,
    };
    Ok(Some((metadata.ino(), metadata.len(), metadata.modified()?)))
}

/// A recovery has ended `first_epoch`, and no earlier epoch.
fn summarize_segment(
    path: &Path,
    epochs: &EpochChain,
    first_epoch: Epoch,
) -> anyhow::Result<SegmentSummary> {
    let mut summary = SegmentSummary::default();
    // Another file, such as an archive of segments, may have its blocks in any order.
    let is_ordered = path.extension().is_some_and(|it| it == "segment");
    let (mut previous_header, mut has_unparsed_bytes) = (None, false);
    let is_scanned = scan_segment_file(path, |item| {
        let ScannedItem::Record(kind, body) = item else {
            has_unparsed_bytes = true;
            return;
        };
        if kind == RecordKind::Certificate
            && let Ok(certificate) = decode::<Certificate>(&body)
            && let Ok(committee) = epochs.get_committee(certificate.header.epoch)
            && let Ok((_, committed)) = certificate.get_claim(committee)
        {
            summary.record_checkpoint(epochs, &certificate.header, committed.checkpoint);
        } else if kind == RecordKind::Block
            && let Ok(StoredBlock { block, .. }) = StoredBlock::decode(body)
        {
            summary.record_header(epochs, &block.header);
            if is_ordered && !block.header.is_recovery() {
                summary.may_hide_dropped_block |= std::mem::take(&mut has_unparsed_bytes)
                    && may_have_tail_between(epochs, previous_header, Some(block.header));
                previous_header = Some(block.header);
            }
            if block.header.epoch > first_epoch && !block.header.is_recovery() {
                summary.first_blocks.entry(block.header.epoch).or_insert(block);
            }
        }
    })?;
    summary.may_hide_dropped_block |= has_unparsed_bytes
        && may_have_tail_between(epochs, previous_header, None)
        || !is_scanned && may_have_tail_between(epochs, None, None);
    Ok(summary)
}

/// Whether a log may have an acknowledged block of an unproved tail between the blocks `previous` and `next`.
/// `None` is an end of the file. [`DroppedBlockCheck::check_blocks`] verifies that `previous` is of no dropped epoch.
fn may_have_tail_between(
    epochs: &EpochChain,
    previous: Option<Header>,
    next: Option<Header>,
) -> bool {
    let proofs = epochs.proofs().iter().filter(|proof| proof.has_unproved_tail());
    proofs.map(|proof| &proof.certificate.header).any(|end| {
        let tail_start = (end.epoch, end.get_certified_size());
        previous.is_none_or(|it| it.epoch <= end.epoch)
            && next.is_none_or(|it| (it.epoch, it.checkpoint.size) >= tail_start)
    })
}

impl SegmentSummary {
    fn record_header(&mut self, epochs: &EpochChain, header: &Header) {
        let Some(proof) = epochs.find_recovery_proof(header.epoch) else { return };
        let last_height = proof.certificate.header.prepared.height;
        match epochs.find_unproved_tail(header.epoch) {
            // The reports have proved that a block which the plan lacks was not acknowledged.
            None => self.record_checkpoint(epochs, header, header.prepared.checkpoint),
            Some(position) if header.checkpoint.size > position && header.height <= last_height => {
                self.tail_headers.push(*header)
            }
            Some(position) => {
                let end = &proof.certificate.header;
                if header.checkpoint.size > position && !is_end_checkpoint(end, header.checkpoint) {
                    self.dropped_header.get_or_insert(*header);
                }
            }
        }
    }

    /// `header` shows that `checkpoint` has the votes of a quorum.
    fn record_checkpoint(&mut self, epochs: &EpochChain, header: &Header, checkpoint: Checkpoint) {
        let Some(proof) = epochs.find_recovery_proof(header.epoch) else { return };
        let end = &proof.certificate.header;
        if checkpoint.size >= end.prepared.checkpoint.size && !is_end_checkpoint(end, checkpoint) {
            self.dropped_header.get_or_insert(*header);
        }
    }
}

/// Whether `checkpoint` is that of the recovery block `end` or of its parent.
fn is_end_checkpoint(end: &Header, checkpoint: Checkpoint) -> bool {
    [end.prepared.checkpoint, end.checkpoint].contains(&checkpoint)
}
