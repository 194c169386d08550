//! Records how far the log was durable: at each start, clean stop and 1,024th segment, and once a second
//! while it grows. Without that, a log that has lost its last records looks like a shorter, intact one.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use crossbeam_channel::RecvTimeoutError;
use nuvale_types::FormatVersion;

use super::{Log, LogId, LogOffset, SegmentDirectory};
use crate::envelope::FileKind;
use crate::tiers::Tiers;
use crate::worker::Worker;
use crate::{StorageError, file};

const FILE_NAME: &str = "log.end";
/// Bounds the appends whose loss after a crash only the counter shows.
const UPDATE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RecordedEnd {
    pub log_id: LogId,
    pub offset: LogOffset,
}

/// The file has the version of [`SegmentDirectory::get_reader_version`].
fn get_file_kind(format_version: FormatVersion) -> FileKind {
    FileKind::new(b"NUVALEND", format_version.0.into())
}

/// Returns `None` if the file is missing or damaged.
pub(crate) fn read_end_file(tiers: &Tiers) -> Result<Option<RecordedEnd>, StorageError> {
    let path = tiers.get_path(FILE_NAME);
    let bytes = file::find_envelope_file(&path)?.unwrap_or_default();
    get_file_kind(FormatVersion::LATEST).decode_unchanged_schema(&bytes, &path)
}

/// Returns the lowest version if the file is missing or damaged.
pub(super) fn read_recorded_version(tiers: &Tiers) -> Result<FormatVersion, StorageError> {
    let path = tiers.get_path(FILE_NAME);
    let bytes = file::find_envelope_file(&path)?.unwrap_or_default();
    let file = get_file_kind(FormatVersion::LATEST).decode_any_version(&bytes, &path)?;
    Ok(file.map_or(FormatVersion::V1, |(version, _)| FormatVersion(version as u8)))
}

/// The log must be durable up to `offset`.
pub(crate) fn write_end_file(
    segments: &SegmentDirectory,
    offset: LogOffset,
) -> Result<(), StorageError> {
    let path = segments.tiers.get_path(FILE_NAME);
    let end = RecordedEnd { log_id: segments.log_id, offset };
    let bytes = get_file_kind(segments.get_reader_version()).encode(&end);
    if file::find_envelope_file(&path)?.is_some_and(|stored| stored == bytes) {
        return Ok(());
    }
    file::write_atomically(&path, &bytes)
}

/// Updates the file in its own thread, so that no vote waits for it. An idle log causes no write.
pub(super) fn start_end_recorder(log: Arc<Log>) -> Result<Worker<Infallible>, StorageError> {
    let (mut recorded_end, mut has_failed) = (log.get_durable_end(), false);
    Worker::spawn("log-end", crossbeam_channel::bounded(0), move |shutdown| {
        while shutdown.recv_timeout(UPDATE_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            let end = log.get_durable_end();
            if end == recorded_end {
                continue;
            }
            // After a failure the file has an earlier end, which is still true.
            let result = log.record_durable_end();
            match &result {
                Ok(()) => recorded_end = end,
                Err(error) if !has_failed => tracing::warn!(%error, "cannot update {FILE_NAME}"),
                Err(_) => {}
            }
            has_failed = result.is_err();
        }
    })
}
