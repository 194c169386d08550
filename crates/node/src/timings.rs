//! Times the stages of an append by watching the replica's inputs and outputs.

use std::collections::VecDeque;
use std::sync::Arc;

use nuvale_consensus::{EnclaveChannel, Input, Output, Timestamp};
use nuvale_execution::LogRecord;
use nuvale_flow::get_batch_time;
use nuvale_types::{Height, NodeId};

use crate::metrics::{Metrics, Stage};

/// When the operations in progress began.
pub struct Timings {
    node_id: NodeId,
    metrics: Arc<Metrics>,
    durable_count: u64,
    appends: VecDeque<Timestamp>,
    blocks: VecDeque<(Height, Timestamp)>,
    proposal_request: Timestamp,
    counter_request: Timestamp,
}

impl Timings {
    pub fn new(node_id: NodeId, metrics: Arc<Metrics>) -> Self {
        Self {
            node_id,
            metrics,
            durable_count: 0,
            appends: VecDeque::new(),
            blocks: VecDeque::new(),
            proposal_request: Timestamp::ZERO,
            counter_request: Timestamp::ZERO,
        }
    }

    pub fn record_input(&mut self, input: &Input, now: Timestamp) {
        let record =
            |stage, since: Timestamp| self.metrics.record_stage(stage, now.saturating_sub(since));
        match *input {
            Input::LogDurable { record_count } => {
                let count = record_count - std::mem::replace(&mut self.durable_count, record_count);
                self.appends
                    .drain(..count as usize)
                    .for_each(|since| record(Stage::WriteLog, since));
            }
            Input::EnclaveResponse(EnclaveChannel::Proposal, _) => {
                record(Stage::SignProposal, self.proposal_request)
            }
            Input::EnclaveResponse(EnclaveChannel::Counter, _) => {
                record(Stage::SignVote, self.counter_request)
            }
            _ => {}
        }
    }

    pub fn record_output(&mut self, output: &Output, now: Timestamp) {
        let record =
            |stage, since: Timestamp| self.metrics.record_stage(stage, now.saturating_sub(since));
        match output {
            Output::Append(log_record) => {
                self.appends.push_back(now);
                let LogRecord::Block(block) = log_record else { return };
                self.blocks.push_back((block.id.height, now));
                let own =
                    block.batches.iter().filter(|batch| batch.header().origin == self.node_id);
                own.for_each(|batch| record(Stage::Order, get_batch_time(batch)));
            }
            Output::Commit(commit) => {
                let height = commit.certificate.committed_block().height;
                while let Some((_, since)) =
                    self.blocks.pop_front_if(|(block, _)| *block <= height || commit.ends_epoch())
                {
                    record(Stage::Certify, since);
                }
            }
            Output::CallEnclave(EnclaveChannel::Proposal, _) => self.proposal_request = now,
            Output::CallEnclave(EnclaveChannel::Counter, _) => self.counter_request = now,
            _ => {}
        }
    }
}
