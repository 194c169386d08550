//! Relates the receipts of a verification to the cutoff proofs that precede them in its input.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Context, anyhow};
use nuvale_types::{BlockTime, Cutoff, Epoch, EpochChain, Position};
use serde::Serialize;

use super::{ProvedFact, Verdict};

/// The valid cutoffs so far, in ascending order of time and thus of size.
#[derive(Clone, Default)]
pub struct CutoffTracker {
    cutoffs: BTreeMap<BlockTime, Cutoff>,
    /// Of the cutoffs that have each size, the earliest and the latest time.
    times_by_size: BTreeMap<u64, (BlockTime, BlockTime)>,
    /// The cutoffs that are not compared with the end of their epoch yet.
    cutoffs_by_open_epoch: BTreeMap<Epoch, Vec<Cutoff>>,
    has_leaves: bool,
    is_cutoff_after_leaves: bool,
}

/// The nearest cutoffs on both sides of a leaf. At least one is present.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct CutoffRelation {
    pub line_number: u64,
    pub position: Position,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub after_cutoff: Option<BlockTime>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub before_cutoff: Option<BlockTime>,
}

impl fmt::Display for CutoffRelation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let sides = [("after", self.after_cutoff), ("before", self.before_cutoff)];
        let sides = sides.map(|(side, time)| time.map(|time| format!("{side} the cutoff {time}")));
        let sides = Vec::from_iter(sides.into_iter().flatten());
        write!(formatter, "position {} is {}", self.position, sides.join(" and "))
    }
}

impl CutoffTracker {
    /// Relates a valid receipt or inclusion proof to the known cutoffs, if there are any. `epochs` must
    /// include those that `verdict` was verified with. Makes a valid verdict an error if it is on a cutoff
    /// that contradicts an earlier one, or if `epochs` invalidate an earlier one.
    pub fn record_verdict(
        &mut self,
        verdict: &mut Verdict,
        epochs: &EpochChain,
    ) -> Option<CutoffRelation> {
        if let Err(error) = self.record_fact(verdict.fact.as_ref()?, epochs) {
            (verdict.result, verdict.fact) = (Err(error), None);
        }
        let Some(ProvedFact::Leaf { position, .. }) = verdict.fact else { return None };
        let earlier = self.times_by_size.range(..=position.0).next_back();
        let later = self.times_by_size.range(position.0 + 1..).next();
        (!self.cutoffs.is_empty()).then(|| CutoffRelation {
            line_number: verdict.line_number,
            position,
            after_cutoff: earlier.map(|(_, times)| times.1),
            before_cutoff: later.map(|(_, times)| times.0),
        })
    }

    fn record_fact(&mut self, fact: &ProvedFact, epochs: &EpochChain) -> anyhow::Result<()> {
        self.check_epoch_ends(epochs)?;
        match *fact {
            ProvedFact::Cutoff { cutoff, epoch } => {
                self.is_cutoff_after_leaves |= self.has_leaves;
                self.insert_cutoff(cutoff)?;
                self.cutoffs_by_open_epoch.entry(epoch).or_default().push(cutoff);
            }
            // A later line may show that the signers' epoch had ended.
            ProvedFact::Statement(ref statement) => {
                for proof in statement.since.iter().chain([&statement.until]) {
                    self.cutoffs_by_open_epoch.entry(proof.epoch).or_default().push(proof.cutoff);
                }
            }
            ProvedFact::Leaf { .. } => self.has_leaves = true,
            _ => {}
        }
        Ok(())
    }

    /// A later line may prove the end of a cutoff's epoch. After an error, no earlier cutoff applies.
    fn check_epoch_ends(&mut self, epochs: &EpochChain) -> anyhow::Result<()> {
        let mut ended =
            self.cutoffs_by_open_epoch.extract_if(..epochs.current().epoch(), |_, _| true);
        let result = ended.try_for_each(|(epoch, cutoffs)| {
            cutoffs.iter().try_for_each(|cutoff| {
                cutoff.check_epoch_end(epoch, epochs).with_context(|| {
                    format!(
                        "the end of epoch {epoch} invalidates the earlier cutoff {}",
                        cutoff.time
                    )
                })
            })
        });
        drop(ended);
        result.inspect_err(|_| *self = Self::default())
    }

    /// Whether a receipt preceded a cutoff, and so was not related to it.
    pub fn is_cutoff_after_leaves(&self) -> bool {
        self.is_cutoff_after_leaves
    }

    fn insert_cutoff(&mut self, cutoff: Cutoff) -> anyhow::Result<()> {
        let Cutoff { time, checkpoint } = cutoff;
        let earlier = self.cutoffs.range(..=time).next_back().map(|(_, it)| (it, &cutoff, it));
        let later = self.cutoffs.range(time..).next().map(|(_, it)| (&cutoff, it, it));
        for (first, second, other) in earlier.into_iter().chain(later) {
            if first.checkpoint.size >= second.checkpoint.size
                && first.checkpoint != second.checkpoint
            {
                return Err(anyhow!(
                    "size {} at {time} contradicts the valid cutoff {} with size {} and root {}: keep both \
                     proofs, because one is false, or a recovery with an unproved tail has changed it",
                    checkpoint.size,
                    other.time,
                    other.checkpoint.size,
                    other.checkpoint.root
                ));
            }
        }
        self.cutoffs.insert(time, cutoff);
        let times = self.times_by_size.entry(checkpoint.size).or_insert((time, time));
        *times = (times.0.min(time), times.1.max(time));
        Ok(())
    }
}
