//! Tracks which log records are durable, in the log or with the counter (S3).

use std::collections::VecDeque;
use std::sync::Arc;

use nuvale_enclave::{ATTACHMENT_OVERHEAD_BYTES, MAX_ATTACHMENT_BYTES, RETAINED_ATTACHMENT_BYTES};
use nuvale_execution::{Attachment, FullBlock, LogRecord};
use nuvale_types::{BlockId, Height, VoteProof};

use crate::Output;
use crate::output::Outbox;

/// With more bytes waiting for the disk, the node validates no further block and falls behind.
const MAX_BACKLOG_BYTES: usize = 64 << 20;
/// How far the log may trail the attachments. The oldest needed one may also have durable blocks.
const MAX_ATTACHED_BYTES: usize = RETAINED_ATTACHMENT_BYTES - MAX_ATTACHMENT_BYTES;
/// A log that trails by more may share a saturated disk with the counter. Until it has trailed by at most half of
/// that for this many bytes, only attachments that are `SATURATION_DIVISOR` times shorter are worth a second copy.
const SATURATION_BYTES: usize = 256 << 20;
const SATURATION_DIVISOR: usize = 8;

#[derive(Clone, Debug)]
struct UnsyncedRecord {
    /// What it takes in memory, or as an attachment.
    bytes: usize,
    block: Option<Arc<FullBlock>>,
}

#[derive(Clone, Debug)]
pub(super) struct Log {
    durable_count: u64,
    /// The highest height of this epoch that has become durable since the start.
    durable_height: Height,
    backlog: VecDeque<UnsyncedRecord>,
    backlog_bytes: usize,
    /// What remains of `SATURATION_BYTES`.
    saturation_bytes: usize,
    /// Of this many records, the enclave has every block that is not durable in the log.
    pub attached_count: u64,
    /// C3: the enclave signs nothing until this many records are durable.
    epoch_record_count: u64,
    logged_vote: Option<Arc<VoteProof>>,
}

impl Log {
    pub fn new(logged_vote: Option<Arc<VoteProof>>) -> Self {
        Self {
            durable_count: 0,
            durable_height: Height(0),
            backlog: VecDeque::new(),
            backlog_bytes: 0,
            saturation_bytes: 0,
            attached_count: 0,
            epoch_record_count: 0,
            logged_vote,
        }
    }

    pub fn append_record(&mut self, record: LogRecord, outbox: &mut Outbox) {
        let mut unsynced = UnsyncedRecord { bytes: ATTACHMENT_OVERHEAD_BYTES, block: None };
        match &record {
            LogRecord::Block(block) => {
                unsynced.bytes +=
                    borsh::object_length(&[block][..]).expect("a block fits in memory");
                unsynced.block = Some(block.clone());
            }
            LogRecord::LastVote(proof) => self.logged_vote = Some(proof.clone()),
            LogRecord::Certificate(_) => {}
        }
        self.backlog_bytes += unsynced.bytes;
        let max_backlog_bytes = MAX_ATTACHED_BYTES / if self.is_saturated() { 2 } else { 1 };
        self.saturation_bytes = match self.backlog_bytes > max_backlog_bytes {
            true => SATURATION_BYTES,
            false => self.saturation_bytes.saturating_sub(unsynced.bytes),
        };
        self.backlog.push_back(unsynced);
        outbox.push(Output::Append(record));
    }

    fn is_saturated(&self) -> bool {
        self.saturation_bytes > 0
    }

    /// The records from the first that is neither durable nor attached, each with the count that it ends.
    fn iter_unattached(&self) -> impl Iterator<Item = (u64, &UnsyncedRecord)> {
        (self.durable_count + 1..)
            .zip(&self.backlog)
            .skip_while(|(count, _)| *count <= self.attached_count)
    }

    /// S3: how many records a vote can rest on if its attachment has at most `max_bytes`.
    pub fn get_attachable_count(&self, max_bytes: usize) -> u64 {
        let max_bytes = max_bytes / if self.is_saturated() { SATURATION_DIVISOR } else { 1 };
        let mut bytes = 0;
        let attachable = self.iter_unattached().take_while(|(_, record)| {
            bytes += record.bytes;
            bytes <= max_bytes && self.backlog_bytes <= MAX_ATTACHED_BYTES
        });
        self.durable_count.max(self.attached_count) + attachable.count() as u64
    }

    pub fn build_attachment(&self, record_count: u64) -> Attachment {
        let records = self.iter_unattached().take_while(|(count, _)| *count <= record_count);
        let blocks = records.filter_map(|(_, record)| record.block.clone()).collect();
        Attachment { logged_height: self.durable_height, blocks }
    }

    /// Marks the records so far as the proof that the previous epoch has ended.
    pub fn mark_epoch_end(&mut self) {
        (self.epoch_record_count, self.durable_height) = (self.get_record_count(), Height(0));
    }

    pub fn is_epoch_end_durable(&self) -> bool {
        self.is_durable(self.epoch_record_count)
    }

    pub fn get_record_count(&self) -> u64 {
        self.durable_count + self.backlog.len() as u64
    }

    pub fn is_durable(&self, record_count: u64) -> bool {
        record_count <= self.durable_count
    }

    pub fn is_full(&self) -> bool {
        self.backlog_bytes > MAX_BACKLOG_BYTES
    }

    pub fn set_durable_count(&mut self, record_count: u64) {
        while self.durable_count < record_count {
            let record = self.backlog.pop_front().expect("only appended records become durable");
            self.backlog_bytes -= record.bytes;
            self.durable_count += 1;
            if let Some(block) = record.block.filter(|_| self.is_epoch_end_durable()) {
                self.durable_height = self.durable_height.max(block.id.height);
            }
        }
    }

    pub fn find_logged_vote(&self, vote: BlockId) -> Option<&VoteProof> {
        self.logged_vote
            .as_deref()
            .filter(|proof| proof.headers.last().is_some_and(|voted| voted.compute_id() == vote))
    }
}
