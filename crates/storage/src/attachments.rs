//! The end of a log that a crash has left in the enclave's counter file (S3).

use std::path::{Path, PathBuf};
use std::sync::Arc;

use nuvale_execution::{Attachment, FullBlock, Replay};

/// This file exists while the log may lack a block that the node has voted for.
pub fn get_dirty_marker_file(data_directory: &Path) -> PathBuf {
    data_directory.join("log.dirty")
}

/// The attached blocks that continue `replay`, which has the whole log of `data_directory`. There are
/// none unless a readable counter is beside that directory.
pub fn read_unlogged_blocks(data_directory: &Path, replay: &Replay) -> Vec<Arc<FullBlock>> {
    let counter = nuvale_enclave::read_counter(&data_directory.join("../enclave"));
    let Ok(Some((_, attachments))) = counter else { return Vec::new() };
    let mut recovered = replay.clone().finish();
    recovered.add_attached_blocks(&Attachment::decode_all(&attachments));
    recovered.unlogged_blocks
}
