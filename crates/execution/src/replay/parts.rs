//! Splits a replay into parts that can run on different threads.
//!
//! Only the stream heads and the Merkle frontier carry over from one block to the next. Computing
//! those alone takes a quarter of the time of a replay of short blocks: see `journal/audit.md`.

use nuvale_types::{Certificate, Height, VerifyError};

use super::{LogRecord, Replay};

impl Replay {
    /// A copy that can replay `records`. It has only the streams that they and the uncommitted
    /// blocks write, so its size does not depend on the number of streams.
    pub fn extract_part(&self, records: &[LogRecord]) -> Self {
        let new_blocks = records.iter().filter_map(|record| match record {
            LogRecord::Block(block) => Some(block),
            _ => None,
        });
        let blocks = self.uncommitted_blocks.values().chain(new_blocks);
        let submissions = blocks.flat_map(|block| &block.batches).flat_map(|it| it.submissions());
        Self {
            state: self.state.extract_part(submissions.map(|submission| submission.stream())),
            recent_blocks: self.recent_blocks.clone(),
            uncommitted_blocks: self.uncommitted_blocks.clone(),
            last_vote: self.last_vote.clone(),
        }
    }

    /// Advances to where `part` is, which was extracted from a replay in this one's state.
    pub fn merge_part(&mut self, part: Self) {
        let Self { state, recent_blocks, uncommitted_blocks, last_vote } = part;
        self.state.merge_part(state);
        (self.recent_blocks, self.uncommitted_blocks) = (recent_blocks, uncommitted_blocks);
        self.last_vote = last_vote;
    }

    /// Reaches the state that pushing `records` gives, provided that pushing them succeeds. It may
    /// accept invalid records, so the caller must also push them to an extracted part.
    pub fn skip_records(&mut self, records: &[LogRecord]) -> Result<(), VerifyError> {
        let start = self.extract_part(&[]);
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
        let mut builder = self.state.start_block(&[]);
        for block in self.find_chain(target.height, target.digest).ok()? {
            for batch in &block.batches {
                builder.try_add_batch(batch, |_| true);
            }
        }
        let execution = Some(builder.finish())
            .filter(|it| it.seal.is_none() && it.checkpoint == target.checkpoint)?;
        self.state.apply_execution(execution, certificate);
        self.prune_blocks(false);
        Some(())
    }
}
