//! S3, R2: removes the markers of a log that may lack a block that the node has voted for, once it has
//! every such block.

use std::path::{Path, PathBuf};

use nuvale_api::files::check_exists;
use nuvale_consensus::{Input, Output, lacks_last_vote};
use nuvale_enclave::{Counter, Request};
use nuvale_execution::Recovered;
use nuvale_storage::get_dirty_marker_file;
use nuvale_types::Epoch;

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

pub struct DirtyMarker {
    /// Empty once the log is clean.
    paths: Vec<PathBuf>,
    /// Whether the counter may have lost attachments. Only a new vote then shows that the log is complete.
    needs_vote: bool,
    /// The counter's epoch, until the log has reached it.
    needed_epoch: Option<Epoch>,
    total_record_count: u64,
    /// Up to the start of `needed_epoch`.
    appended_record_count: u64,
    durable_record_count: u64,
}

impl DirtyMarker {
    pub fn new(data_directory: &Path, recovered: &Recovered, counter: &Counter) -> Self {
        let paths =
            [get_dirty_marker_file, get_last_restore_file].map(|get_path| get_path(data_directory));
        let mut marker = Self {
            paths: paths.into_iter().filter(|path| path.exists()).collect(),
            needs_vote: counter.has_lost_state || lacks_last_vote(recovered, counter),
            needed_epoch: find_unlogged_epoch(recovered, counter),
            total_record_count: 0,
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
            && self.durable_record_count >= self.appended_record_count;
        for path in self.paths.extract_if(.., |_| is_clean) {
            if let Err(error) = std::fs::remove_file(&path) {
                tracing::warn!(%error, "cannot remove {}", path.display());
            }
        }
    }
}
