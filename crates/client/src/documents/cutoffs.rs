//! Relates the receipts of a verification to the cutoff proofs that precede them in its input.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::anyhow;
use nuvale_types::{BlockTime, Cutoff, Position};
use serde::Serialize;

use super::{ProvedFact, Verdict};

/// The valid cutoffs so far, in ascending order of time and thus of size.
#[derive(Clone, Default)]
pub struct CutoffTracker {
    cutoffs: BTreeMap<BlockTime, Cutoff>,
    /// Of the cutoffs that have each size, the earliest and the latest time.
    times_by_size: BTreeMap<u64, (BlockTime, BlockTime)>,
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
    /// Returns `None` unless `verdict` is on a valid receipt or inclusion proof, and a cutoff is known.
    pub fn find_relation(&self, verdict: &Verdict) -> Option<CutoffRelation> {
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

    /// Makes the verdict on a cutoff an error if that contradicts an earlier one.
    pub(super) fn record_verdict(&mut self, verdict: &mut Verdict) {
        match verdict.fact {
            Some(ProvedFact::Cutoff(cutoff)) => {
                self.is_cutoff_after_leaves |= self.has_leaves;
                if let Err(error) = self.insert_cutoff(cutoff) {
                    (verdict.result, verdict.fact) = (Err(error), None);
                }
            }
            Some(ProvedFact::Leaf { .. }) => self.has_leaves = true,
            _ => {}
        }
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
                     proofs, because more than max_faulty nodes have signed a false one",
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
