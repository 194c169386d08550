//! J7: continues the replay of a copy after blocks that it lacks.

use nuvale_execution::{CommittedState, LostRange, Replay};
use nuvale_storage::{LogOffset, StorageError};

use super::{Interruption, LedgerCopy};
use crate::chunk::CommittedBlock;
use crate::failover::Failover;
use crate::{AuditError, Source};

impl LedgerCopy {
    /// `next` is untrusted, so a gap counts as empty only if it changes nothing that is verified.
    pub(super) fn continue_after_gap(
        &mut self,
        next: CommittedState,
        source: Source,
    ) -> Result<(), Interruption> {
        self.check_uncertified_blocks()?;
        for (range, _) in self.losses.clone().iter() {
            if range.get_before_key() < next.get_epoch_and_height() {
                self.commit_boundary(range);
            }
        }
        let (state, checkpoint) = (self.state(), next.tip().checkpoint);
        let is_empty = checkpoint == state.tip().checkpoint
            && next.get_epoch_and_height() >= state.get_epoch_and_height()
            && next.committee().epoch() == state.committee().epoch()
            && next.committee().configuration() == state.committee().configuration()
            && next.streams() == state.streams();
        if checkpoint.size > self.get_size() {
            self.gaps.push((next.get_epoch_and_height(), self.get_size()..checkpoint.size));
        } else if !is_empty {
            return Err(AuditError::from(StorageError::MissingHistory).into());
        }
        let items = match &source {
            Source::Directory(directory) => directory.read_from(LogOffset::START)?,
            Source::Node(node) => {
                self.failover.iter_mut().for_each(Failover::unpin_node);
                node.clone().read_from(&next)
            }
        };
        self.pipeline.restart(items, Replay::new(next.clone()))?;
        (self.replay, self.uncommitted_bytes) = (Replay::new(next), Default::default());
        (self.pending_items, self.has_read_source) = Default::default();
        self.recent_records.clear();
        // Its first record resets this.
        self.lacks_later_segments = matches!(source, Source::Directory(_));
        self.source = source;
        Ok(())
    }

    /// Returns whether `interruption` is at a signed loss, after which the audit then continues, unless another
    /// node has the next block. A node refuses a lost block, and a directory lacks its record.
    pub(super) fn skip_signed_loss(
        &mut self,
        interruption: &Interruption,
    ) -> Result<bool, Interruption> {
        let (tip, losses) = (self.state().get_epoch_and_height(), self.losses.clone());
        let lacks_block = match (interruption, &self.source) {
            (
                Interruption::Error(AuditError::Client(_) | AuditError::MissingBlock { .. }),
                Source::Node(_),
            ) => true,
            (Interruption::Finding(_), Source::Directory(_)) => {
                std::mem::take(&mut self.lacks_records)
            }
            _ => false,
        };
        let may_be_in_range =
            |range: &LostRange| lacks_block && tip < (range.resume.epoch, range.resume.height);
        let mut candidates = Vec::from_iter(losses.iter().filter(|(it, _)| may_be_in_range(it)));
        candidates.sort_by_key(|(range, _)| range.resume);
        let Some((_, resume)) = candidates.into_iter().find(|(it, _)| self.commit_boundary(it))
        else {
            return Ok(false);
        };
        let (failover, state) = (self.failover.as_mut(), self.replay.state());
        match failover.and_then(|it| it.find_restored_items(interruption, state)) {
            Some(items) => self.restart_replay(items)?,
            None => self.continue_after_gap(resume.clone(), self.source.clone())?,
        }
        Ok(true)
    }

    /// Returns whether the replay is at or after the `before` of `range`.
    fn commit_boundary(&mut self, range: &LostRange) -> bool {
        if self.state().committee().epoch() == range.before_epoch
            && self.state().tip().height < range.before.height
            && let Ok(blocks) = self.replay.commit_boundary(range.before)
        {
            self.committed_blocks.extend(blocks.into_iter().map(CommittedBlock::new));
        }
        self.state().get_epoch_and_height() >= range.get_before_key()
    }
}
