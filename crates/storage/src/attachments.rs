//! Finds the end of a log that a crash has left in the enclave's counter file (S3).

use std::path::Path;
use std::sync::Arc;

use nuvale_execution::{Attachment, FullBlock};
use nuvale_types::Header;

/// The attached blocks that follow `last_logged`, the last block in the log of `data_directory`. There
/// are none unless a readable counter is beside that directory.
pub fn read_unlogged_blocks(data_directory: &Path, last_logged: &Header) -> Vec<Arc<FullBlock>> {
    let counter = nuvale_enclave::read_counter(&data_directory.join("../enclave")).ok().flatten();
    let attachments = counter.and_then(|(_, encoded)| Attachment::decode_all(&encoded).ok());
    let log_end = (last_logged.epoch, last_logged.height);
    Attachment::select_unlogged_blocks(
        &attachments.unwrap_or_default(),
        log_end,
        [last_logged.compute_digest()].into(),
    )
}
