//! Splits a replay into parts that can run on different threads.
//!
//! Only the stream heads, the close state and the Merkle frontier carry over from one block to the next, and a
//! [`Forecast`] has most of their changes ready: see `journal/audit.md`.

use std::sync::Arc;

use foldhash::HashMap;
use nuvale_types::{
    Certificate, ControlRecord, Height, SkipList, StreamHead, StreamKey, VerifyError,
};

use super::{Forecast, LogRecord, Replay};
use crate::{Execution, FullBlock, SkipRule};

impl Replay {
    /// Returns a copy that can replay `records`, and reaches the state that this gives if it succeeds.
    /// It may accept invalid records, so the caller must push them to the copy. `forecast` is theirs.
    pub fn split_part(
        &mut self,
        records: &[LogRecord],
        forecast: Option<Forecast>,
    ) -> (Self, Result<(), VerifyError>) {
        let (skipped_count, part) = forecast
            .and_then(|it| Some(it.record_count).zip(self.apply_forecast(records, it)))
            .unwrap_or_else(|| (0, self.extract_part(HashMap::default(), records)));
        (part, self.skip_records(&records[skipped_count..]))
    }

    /// A copy with `heads`, and the streams that `records` and the uncommitted blocks write. So its
    /// size does not depend on the number of streams.
    pub(super) fn extract_part(
        &self,
        heads: HashMap<StreamKey, StreamHead>,
        records: &[LogRecord],
    ) -> Self {
        let new_blocks = records.iter().filter_map(LogRecord::as_block);
        let blocks = self.uncommitted_blocks.values().chain(new_blocks);
        let batches = blocks.flat_map(|block| &block.batches);
        let written = batches.clone().flat_map(|it| it.submissions()).map(|it| it.stream());
        // An activation removes the keyed streams from the stream counts, so its part needs every head.
        let may_activate_keys = !self.state.committee().format_version().has_key_conflicts()
            && batches.flat_map(|batch| &batch.header().control_records).any(|record| {
                matches!(record, ControlRecord::Configuration(record)
                    if record.change.configuration.format_version.has_key_conflicts())
            });
        let idle = may_activate_keys.then(|| self.state.streams.iter_heads().map(|it| it.0));
        Self {
            state: self.state.extract_part(heads, written.chain(idle.into_iter().flatten())),
            recent_blocks: self.recent_blocks.clone(),
            uncommitted_blocks: self.uncommitted_blocks.clone(),
            last_votes: self.last_votes.clone(),
        }
    }

    /// Advances to where `part` is, which was extracted from a replay in this one's state.
    pub fn merge_part(&mut self, part: Self) {
        let Self { state, recent_blocks, uncommitted_blocks, last_votes } = part;
        self.state.merge_part(state);
        (self.recent_blocks, self.uncommitted_blocks) = (recent_blocks, uncommitted_blocks);
        self.last_votes = last_votes;
    }

    fn skip_records(&mut self, records: &[LogRecord]) -> Result<(), VerifyError> {
        let start = self.extract_part(HashMap::default(), &[]);
        if self.skip_within_epoch(records).is_some() {
            return Ok(());
        }
        self.merge_part(start);
        records.iter().try_for_each(|record| self.push_record(record.clone()).map(drop))
    }

    /// Executes all newly committed blocks as one. Returns `None` at an error or the epoch's end,
    /// and has then changed no stream.
    fn skip_within_epoch(&mut self, records: &[LogRecord]) -> Option<()> {
        let mut highest: Option<(Height, Certificate)> = None;
        for record in records {
            if let Some((height, certificate)) = self.insert_record(record.clone()).ok()?
                && highest.as_ref().is_none_or(|(highest_height, _)| height > *highest_height)
            {
                highest = Some((height, certificate));
            }
        }
        let Some((_, certificate)) = highest else { return Some(()) };
        let certificate = certificate.verify(self.state.committee()).ok()?;
        let target = certificate.committed_block();
        let execution = self.execute_as_one(&self.find_chain(target.height, target.digest).ok()?);
        if execution.seal.is_some() || execution.checkpoint != target.checkpoint {
            return None;
        }
        self.state.advance_tip(execution, target, Some(certificate));
        self.prune_blocks(false);
        Some(())
    }

    pub(super) fn execute_as_one(&self, blocks: &[&Arc<FullBlock>]) -> Execution {
        let mut builder = self.state.start_block(&[], SkipRule::Listed(SkipList::EMPTY));
        blocks.iter().for_each(|block| builder.add_block(block));
        builder.finish()
    }
}
