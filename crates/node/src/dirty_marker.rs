//! S3: tracks whether the log has every block that the node has voted for. If so, it removes the marker of
//! release 0.3.0, and creates the marker of a clean stop.

use std::path::{Path, PathBuf};

use nuvale_consensus::{Input, Output, lacks_last_vote};
use nuvale_enclave::{Counter, Request};
use nuvale_execution::{LogRecord, Recovered};
use nuvale_storage::{create_clean_marker, get_dirty_marker_file};

pub struct DirtyMarker {
    data_directory: PathBuf,
    /// Whether the previous run has created the marker of a clean stop, and the counter agrees with it.
    was_clean: bool,
    /// `None` once the log is clean.
    path: Option<PathBuf>,
    /// Whether the counter may have lost attachments. Only a new vote then shows that the log is complete.
    needs_vote: bool,
    /// The attached blocks that the replica has yet to append. They precede every other block.
    unlogged_block_count: usize,
    /// Up to the last attached block.
    appended_record_count: u64,
    durable_record_count: u64,
}

impl DirtyMarker {
    pub fn new(
        data_directory: &Path,
        recovered: &Recovered,
        counter: &Counter,
        had_clean_marker: bool,
    ) -> Self {
        let path = get_dirty_marker_file(data_directory);
        let lacks_vote = counter.epoch > recovered.state.committee().epoch()
            || lacks_last_vote(recovered, counter);
        let mut marker = Self {
            data_directory: data_directory.into(),
            was_clean: had_clean_marker && !lacks_vote,
            path: path.exists().then_some(path),
            needs_vote: counter.has_lost_state || lacks_vote,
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
        match output {
            Output::Append(record) if self.unlogged_block_count > 0 => {
                self.appended_record_count += 1;
                self.unlogged_block_count -= usize::from(matches!(record, LogRecord::Block(_)));
            }
            Output::CallEnclave(_, Request::Vote { .. }) => {
                self.needs_vote = false;
                self.remove_if_clean();
            }
            _ => {}
        }
    }

    /// Call it after the log is closed. Without the marker, the tools are only stricter.
    pub fn record_clean_stop(self) {
        if (self.was_clean || self.is_clean())
            && let Err(error) = create_clean_marker(&self.data_directory)
        {
            tracing::warn!(%error, "cannot record the clean stop");
        }
    }

    fn is_clean(&self) -> bool {
        !self.needs_vote
            && self.unlogged_block_count == 0
            && self.durable_record_count >= self.appended_record_count
    }

    /// A marker that stays, or that returns after a power loss, only makes the tools stricter.
    fn remove_if_clean(&mut self) {
        let is_clean = self.is_clean();
        if let Some(path) = self.path.take_if(|_| is_clean)
            && let Err(error) = std::fs::remove_file(&path)
        {
            tracing::warn!(%error, "cannot remove {}", path.display());
        }
    }
}
