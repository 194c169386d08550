//! The mean time of each step of an append.
//!
//! A submission's salt holds the mean scheduled time of its entries, so each milestone knows their
//! age. A step is the difference between the mean ages at two consecutive milestones.

use std::cell::Cell;
use std::time::Duration;

use nuvale_flow::Timestamp;
use nuvale_types::{Salt, Submission};

use crate::executor::{draw_random, read_time};

/// All but the first and the last are at the batch's origin.
#[derive(Clone, Copy)]
pub enum Milestone {
    Signed,
    Received,
    Batched,
    Validated,
    Committed,
    Acknowledged,
}

/// What ends at each milestone.
const STEP_NAMES: [&str; 6] = ["group", "submit", "batch", "order", "certify", "respond"];

/// Parts of `order` and `certify`, on any node.
#[derive(Clone, Copy)]
pub enum Operation {
    SignProposal,
    WriteLog,
    SignVote,
}

const OPERATION_NAMES: [&str; 3] = ["sign_proposal", "write_log", "sign_vote"];

pub fn build_salt(mean_scheduled_time: Timestamp) -> Salt {
    let random = u128::from(draw_random::<u64>());
    Salt((random << 64 | mean_scheduled_time.as_nanos()).to_le_bytes())
}

#[derive(Default)]
struct Mean {
    sum_ms: Cell<f64>,
    weight: Cell<u64>,
}

impl Mean {
    fn record_duration(&self, duration: Duration, weight: u64) {
        self.sum_ms.update(|sum_ms| sum_ms + 1e3 * duration.as_secs_f64() * weight as f64);
        self.weight.update(|total| total + weight);
    }

    fn get_mean_ms(&self) -> f64 {
        self.sum_ms.get() / self.weight.get().max(1) as f64
    }
}

#[derive(Default)]
pub struct Steps {
    /// The end of the warmup.
    pub start_time: Cell<Option<Timestamp>>,
    ages: [Mean; STEP_NAMES.len()],
    operations: [Mean; OPERATION_NAMES.len()],
}

impl Steps {
    fn is_measured(&self, time: Timestamp) -> bool {
        self.start_time.get().is_some_and(|start_time| time >= start_time)
    }

    pub fn record_milestone(&self, milestone: Milestone, submission: &Submission) {
        let time = Duration::from_nanos(u128::from_le_bytes(submission.header().salt.0) as u64);
        if self.is_measured(time) && time <= read_time() {
            self.ages[milestone as usize]
                .record_duration(read_time() - time, submission.entry_count());
        }
    }

    pub fn record_operation(&self, operation: Operation, started_at: Timestamp) {
        if self.is_measured(started_at) {
            self.operations[operation as usize].record_duration(read_time() - started_at, 1);
        }
    }

    pub fn list_steps_ms(&self) -> Vec<(&'static str, f64)> {
        let steps = self.ages.iter().scan(0.0, |previous_ms, age| {
            Some(age.get_mean_ms() - std::mem::replace(previous_ms, age.get_mean_ms()))
        });
        STEP_NAMES.into_iter().zip(steps).collect()
    }

    pub fn list_operations_ms(&self) -> Vec<(&'static str, f64)> {
        OPERATION_NAMES.into_iter().zip(self.operations.iter().map(Mean::get_mean_ms)).collect()
    }
}
