//! Watches the replica's inputs and outputs, to time the stages of an append and to publish its activity.

use std::collections::VecDeque;
use std::sync::Arc;

use nuvale_consensus::{EnclaveChannel, Envelope, Input, Message, Output, Timestamp};
use nuvale_execution::LogRecord;
use nuvale_flow::find_batch_time;
use nuvale_types::{Epoch, Height, NodeId, View};

use crate::metrics::{Metrics, Stage};
use crate::progress::SharedActivity;
use crate::trace::{trace_input, trace_output};

/// When the operations in progress began.
pub struct Timings {
    node_id: NodeId,
    metrics: Arc<Metrics>,
    activity: SharedActivity,
    committed_view: (Epoch, View),
    durable_count: u64,
    appends: VecDeque<Timestamp>,
    blocks: VecDeque<(Height, Timestamp)>,
    proposal_request: Timestamp,
    counter_request: Timestamp,
}

impl Timings {
    pub fn new(node_id: NodeId, metrics: Arc<Metrics>, activity: SharedActivity) -> Self {
        Self {
            node_id,
            metrics,
            activity,
            committed_view: Default::default(),
            durable_count: 0,
            appends: VecDeque::new(),
            blocks: VecDeque::new(),
            proposal_request: Timestamp::ZERO,
            counter_request: Timestamp::ZERO,
        }
    }

    pub fn record_step(&self, now: Timestamp) {
        self.activity.record_step(now, self.appends.front().copied());
    }

    pub fn record_input(&mut self, input: &Input, now: Timestamp) {
        trace_input(input);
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
            Input::Message {
                sender,
                envelope: Envelope { epoch, message: Message::Votes(ref votes) },
            } => {
                if let Some(vote) = votes.last()
                    && (epoch, vote.block.view) >= self.committed_view
                {
                    self.activity.record_vote(sender, *vote)
                }
            }
            _ => {}
        }
    }

    pub fn record_output(&mut self, output: &Output, now: Timestamp) {
        trace_output(output, self.node_id, self.durable_count + self.appends.len() as u64);
        let record =
            |stage, since: Timestamp| self.metrics.record_stage(stage, now.saturating_sub(since));
        match output {
            Output::Append(log_record) => {
                self.appends.push_back(now);
                let LogRecord::Block(block) = log_record else { return };
                self.blocks.push_back((block.id.height, now));
                let own =
                    block.batches.iter().filter(|batch| batch.header().origin == self.node_id);
                let times = own.filter_map(|batch| find_batch_time(batch));
                times.for_each(|sent_at| record(Stage::Order, sent_at));
            }
            Output::Commit(commit) => {
                let (header, votes) = (&commit.certificate.header, &commit.certificate.votes);
                self.committed_view = (header.epoch, header.view);
                self.activity.record_commit(votes.iter().map(|vote| vote.node_id));
                let height = commit.certificate.committed_block().height;
                while let Some((_, since)) =
                    self.blocks.pop_front_if(|(block, _)| *block <= height || commit.ends_epoch())
                {
                    if since <= self.counter_request {
                        record(Stage::Certify, since);
                    }
                }
            }
            Output::CallEnclave(EnclaveChannel::Proposal, ..) => self.proposal_request = now,
            Output::CallEnclave(EnclaveChannel::Counter, ..) => self.counter_request = now,
            _ => {}
        }
    }
}
