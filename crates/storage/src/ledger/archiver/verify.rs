//! Reads archived files in the background, for the archiver and the scrubber.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use crate::archive::{Archive, SequentialReader};
use crate::file_id::FileId;
use crate::ledger::pacer::{Interruption, StopSignal};
use crate::{ArchiveError, ArchiveFault};

const RETRY_COUNT: usize = 2;
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// Returns `None` if all of `file` is what was uploaded. Otherwise it queues the file for
/// restoration, or fails if the whole archive does. `limit_rate` takes each number of bytes read.
pub(in crate::ledger) fn verify_archived_file(
    archive: &Arc<Archive>,
    file: FileId,
    stop: &StopSignal,
    mut limit_rate: impl FnMut(usize) -> Result<(), Interruption>,
) -> Result<Option<ArchiveFault>, Interruption> {
    visit_archived_file(archive, file, stop, |bytes| limit_rate(bytes.len()))
}

/// Like [`verify_archived_file`]. `accept` takes the verified bytes, in order.
pub(super) fn visit_archived_file(
    archive: &Arc<Archive>,
    file: FileId,
    stop: &StopSignal,
    mut accept: impl FnMut(&[u8]) -> Result<(), Interruption>,
) -> Result<Option<ArchiveFault>, Interruption> {
    // Known damage is read first, so that checking it again costs one request.
    let mut damaged_offset = archive.damaged_files.lock().get(&file).copied();
    let (mut reader, mut verified_bytes) = (archive.open_file(file), 0);
    loop {
        let offset = damaged_offset.take().unwrap_or(verified_bytes);
        let result = read_with_retries(&mut reader, offset, stop);
        match result.inspect(|_| archive.record_successful_read(file, offset)) {
            Ok(bytes) if archive.needs_correction(file, offset..offset + bytes.len() as u64) => {
                archive.damaged_files.lock().insert(file, offset);
                return Ok(Some(ArchiveFault::Altered));
            }
            Ok(_) if offset != verified_bytes => {}
            Ok(bytes) if bytes.is_empty() => return Ok(None),
            Ok(bytes) => {
                verified_bytes += bytes.len() as u64;
                accept(&bytes)?;
            }
            Err(error) if error.fault.is_damage() => return Ok(Some(error.fault)),
            Err(error) if error.fault == ArchiveFault::Throttled => {
                stop.sleep(Duration::ZERO)?;
                archive.record_throttled_read(file, offset);
                return Err(error.into());
            }
            Err(error) => {
                stop.sleep(Duration::ZERO)?;
                archive.check_owner()?;
                archive.queue_restoration(file, offset, &error);
                return Ok(Some(error.fault));
            }
        }
    }
}

/// The rest of the part at `offset`.
pub(super) fn read_with_retries(
    reader: &mut SequentialReader,
    offset: u64,
    stop: &StopSignal,
) -> Result<Bytes, ArchiveError> {
    for _ in 0..RETRY_COUNT {
        match reader.read(offset, 0) {
            Err(error) if error.fault.is_transient() && stop.sleep(RETRY_DELAY).is_ok() => {}
            result => return result,
        }
    }
    reader.read(offset, 0)
}
