//! Records how far the log was durable at the last start, clean stop or 1,024th segment. Without that, a
//! log that has lost its last records looks like a shorter, intact one.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{LogId, LogOffset, SegmentDirectory};
use crate::tiers::Tiers;
use crate::{StorageError, file};

const FILE_NAME: &str = "log.end";
const END_MAGIC: [u8; 8] = *b"NUVALEND";

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RecordedEnd {
    pub log_id: LogId,
    pub offset: LogOffset,
}

/// Returns `None` if the file is missing or damaged.
pub(crate) fn read_end_file(tiers: &Tiers) -> Result<Option<RecordedEnd>, StorageError> {
    let path = tiers.get_path(FILE_NAME);
    file::decode_envelope(END_MAGIC, &file::find_envelope_file(&path)?.unwrap_or_default(), &path)
}

/// The log must be durable up to `offset`.
pub(crate) fn write_end_file(
    segments: &SegmentDirectory,
    offset: LogOffset,
) -> Result<(), StorageError> {
    let end = RecordedEnd { log_id: segments.log_id, offset };
    if read_end_file(&segments.tiers)? == Some(end) {
        return Ok(());
    }
    let bytes = file::encode_envelope(END_MAGIC, &end);
    file::write_atomically(&segments.tiers.get_path(FILE_NAME), &bytes)
}
