//! S3: marks a log that may lack a block that the node has voted for. Removes that marker, and that of
//! release 0.3.0, once the log has every such block.

use std::path::{Path, PathBuf};

use nuvale_api::files::{check_exists, replace_file};
use nuvale_consensus::{Input, Output, lacks_last_vote};
use nuvale_enclave::{Counter, Request};
use nuvale_execution::{LogRecord, Recovered};
use nuvale_storage::get_dirty_marker_file;
use nuvale_types::{Epoch, Height};

/// C6: exists from a start after a wipe or a restore until the log is complete again.
pub fn get_incomplete_marker_file(data_directory: &Path) -> PathBuf {
    data_directory.join("log.incomplete")
}

/// R2: has the time of the last restore, which also applies to an older key that is activated later. A vote
/// removes it, because the node has then rejoined an epoch that precedes that key.
pub fn get_last_restore_file(data_directory: &Path) -> PathBuf {
    data_directory.join("restored.last")
}

/// R2: whether an activation has replaced the counter that recorded a restore, and has not found
/// `data_directory`. Keys that are older than the restore may have signed.
pub fn has_unrecorded_restore(
    data_directory: &Path,
    host_key_file: &Path,
    counter: &Counter,
) -> anyhow::Result<bool> {
    let path = get_last_restore_file(data_directory);
    Ok(*counter == Counter::default()
        && check_exists(&path)?
        && path.metadata()?.modified()? >= host_key_file.metadata()?.modified()?)
}

/// A counter forgets its last vote when it enters an epoch, whose proof a current log has (C3).
fn find_unlogged_epoch(recovered: &Recovered, counter: &Counter) -> Option<Epoch> {
    Some(counter.epoch).filter(|epoch| *epoch > recovered.state.committee().epoch())
}

/// Keeps the signs of a wipe or a restore, which the run erases. A lost counter alone is none. A failure is
/// only logged, so that a node with a full disk still starts.
pub fn mark_incomplete_log(
    data_directory: &Path,
    recovered: &Recovered,
    counter: &Counter,
    is_restored: bool,
) {
    let is_empty = recovered.state.get_epoch_and_height() == (Epoch(0), Height(0))
        && recovered.uncommitted_blocks.is_empty();
    let path = get_incomplete_marker_file(data_directory);
    let is_behind =
        lacks_last_vote(recovered, counter) || find_unlogged_epoch(recovered, counter).is_some();
    if (is_restored || counter.has_lost_state && is_empty || is_behind)
        && let Err(error) = replace_file(&path, &[])
    {
        tracing::warn!(%error, "cannot create {path:?}");
    }
}

pub struct DirtyMarker {
    /// Empty once the log is clean.
    paths: Vec<PathBuf>,
    /// Whether the counter may have lost attachments. Only a new vote then shows that the log is complete.
    needs_vote: bool,
    /// The counter's epoch, until the log has reached it.
    needed_epoch: Option<Epoch>,
    total_record_count: u64,
    /// The attached blocks that the replica has yet to append. They precede every other block.
    unlogged_block_count: usize,
    /// Up to the last attached block, or the start of `needed_epoch`.
    appended_record_count: u64,
    durable_record_count: u64,
}

impl DirtyMarker {
    pub fn new(data_directory: &Path, recovered: &Recovered, counter: &Counter) -> Self {
        let paths = [get_dirty_marker_file, get_incomplete_marker_file, get_last_restore_file]
            .map(|get_path| get_path(data_directory));
        let mut marker = Self {
            paths: paths.into_iter().filter(|path| path.exists()).collect(),
            needs_vote: counter.has_lost_state || lacks_last_vote(recovered, counter),
            needed_epoch: find_unlogged_epoch(recovered, counter),
            total_record_count: 0,
            unlogged_block_count: recovered.unlogged_blocks.len(),
            appended_record_count: 0,
            durable_record_count: 0,
        };
        marker.remove_if_clean();
        marker
    }

    pub fn observe_input(&mut self, input: &Input) {
        if let Input::LogDurable { record_count } = *input {
            self.durable_record_count = record_count;
            self.remove_if_clean();
        }
    }

    pub fn observe_output(&mut self, output: &Output) {
        self.total_record_count += u64::from(matches!(output, Output::Append(_)));
        match output {
            Output::Commit(commit)
                if commit.ends_epoch()
                    && self.needed_epoch == Some(commit.certificate.header.epoch.next()) =>
            {
                (self.needed_epoch, self.appended_record_count) = (None, self.total_record_count);
                self.remove_if_clean();
            }
            Output::Append(record) if self.unlogged_block_count > 0 => {
                self.appended_record_count += 1;
                self.unlogged_block_count -= usize::from(matches!(record, LogRecord::Block(_)));
            }
            // R2: a standby node clears its lost state without a vote.
            Output::CallEnclave(_, Request::Vote { .. } | Request::ClearLostState { .. }) => {
                self.needs_vote = false;
                self.remove_if_clean();
            }
            _ => {}
        }
    }

    /// A marker that stays, or that returns after a power loss, only makes the tools stricter.
    fn remove_if_clean(&mut self) {
        let is_clean = !self.needs_vote
            && self.needed_epoch.is_none()
            && self.unlogged_block_count == 0
            && self.durable_record_count >= self.appended_record_count;
        for path in self.paths.extract_if(.., |_| is_clean) {
            if let Err(error) = std::fs::remove_file(&path) {
                tracing::warn!(%error, "cannot remove {}", path.display());
            }
        }
    }
}
