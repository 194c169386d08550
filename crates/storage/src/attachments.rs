//! The end of a log that a crash of release 0.3.0 has left in the enclave's counter file (S3).

use std::path::{Path, PathBuf};
use std::sync::Arc;

use nuvale_enclave::read_owned_counter;
use nuvale_execution::{Attachment, FullBlock, Replay};

/// Release 0.3.0 created this file. While it exists, the log may lack a block that the node has voted for.
pub fn get_dirty_marker_file(data_directory: &Path) -> PathBuf {
    data_directory.join("log.dirty")
}

/// The attached blocks that continue `replay`, which has the whole log of `data_directory`. Returns `None`
/// if the log may be dirty, and no readable counter of a listed key without lost state is beside that directory.
pub fn read_unlogged_blocks(data_directory: &Path, replay: &Replay) -> Option<Vec<Arc<FullBlock>>> {
    // The two differ if the data directory is a symbolic link.
    let directories = [data_directory.with_file_name("enclave"), data_directory.join("../enclave")];
    let committee = replay.state().committee();
    let read_counter = |path: &PathBuf| {
        committee.configuration().iter_all_nodes().find_map(|node| {
            read_owned_counter(path, node.enclave_key, committee.ledger_id()).ok()
        })?
    };
    let counter = directories.iter().find_map(read_counter);
    let is_clean = matches!(get_dirty_marker_file(data_directory).try_exists(), Ok(false));
    let Some((_, attachments)) = counter.filter(|(counter, _)| !counter.has_lost_state) else {
        return is_clean.then(Vec::new);
    };
    Some(replay.clone().finish().add_attached_blocks(&Attachment::decode_all(&attachments)))
}
