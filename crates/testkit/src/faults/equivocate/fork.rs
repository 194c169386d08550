//! One view with two leaders under one key: the replica leads the followers with the lower IDs, and
//! its twin leads the others. The twin orders some batches differently.

use std::collections::BTreeSet;

use nuvale_consensus::{Envelope, Input, Message, Output, Recipients, Timestamp};
use nuvale_types::{Batch, BlockId, Height, NodeId, StreamKey, Submission};

use super::twin::Twin;
use crate::faults::behavior::{Context, reveals_chain};

/// One swap puts different entries at one position, unless a batch holds only duplicates.
const SWAP_COUNT: usize = 4;
const MAX_REMEMBERED_PROPOSALS: usize = 1024;

/// The nodes that one of the two leaders talks to, and what it has proposed to them.
struct Branch {
    audience: BTreeSet<NodeId>,
    proposals: BTreeSet<BlockId>,
    /// The messages that wait for [`Fork::send_queued_messages`].
    queue: Vec<(Recipients, Message)>,
}

impl Branch {
    fn new(audience: impl Iterator<Item = NodeId>) -> Self {
        Self { audience: audience.collect(), proposals: BTreeSet::new(), queue: Vec::new() }
    }

    fn get_height(&self) -> Option<Height> {
        self.proposals.iter().map(|block| block.height).max()
    }

    fn queue_message(&mut self, context: &mut Context, recipients: Recipients, message: Message) {
        let mut early_vote = None;
        if let Message::Proposal { block, .. } = &message {
            let id = block.header.compute_id();
            self.proposals.insert(id);
            // S8: at most one branch gets a lock, and a broken enclave votes without one.
            if context.committee().has_echo_round() {
                early_vote = context.sign_vote(id, block.proposal_signature);
            }
            if self.proposals.len() > MAX_REMEMBERED_PROPOSALS {
                self.proposals.pop_first();
            }
        }
        self.queue.push((recipients, message));
        self.queue.extend(early_vote.map(|vote| (recipients, Message::Votes(vec![vote]))));
    }

    fn send_messages(&self, context: &mut Context, messages: &[(Recipients, Message)]) {
        for &node_id in &self.audience {
            for (recipients, message) in messages {
                if [Recipients::All, Recipients::One(node_id)].contains(recipients) {
                    context.send_message(Recipients::One(node_id), message.clone());
                }
            }
        }
    }

    /// `input` without its echoes or votes for blocks that only `other` has proposed.
    fn remove_other_votes(&self, other: &Self, mut input: Input) -> Input {
        if let Input::Message { envelope, .. } = &mut input
            && let Message::Echoes(votes) | Message::Votes(votes) = &mut envelope.message
        {
            votes.retain(|vote| {
                self.proposals.contains(&vote.block) || !other.proposals.contains(&vote.block)
            });
        }
        input
    }
}

/// Batches that the twin receives only after a later batch of other streams.
struct DelayedBatches {
    inputs: Vec<Input>,
    streams: BTreeSet<StreamKey>,
    /// Without such a batch, the branches differ in their headers alone.
    release_at: Timestamp,
}

/// `input`, which carries `batch`, and every follower's claim to hold it. Two leaders that both waited
/// for a quorum to hold a late source's batches would propose one and the same block.
fn add_acknowledgements(context: &Context, batch: &Batch, input: Input) -> Vec<Input> {
    let committee = context.committee();
    let envelope =
        Envelope { epoch: committee.epoch(), message: Message::HaveBatches(vec![batch.digest()]) };
    let acknowledgements = (committee.configuration().nodes.iter())
        .filter(|node| node.id != context.replica.node_id())
        .map(|node| Input::Message { sender: node.id, envelope: envelope.clone() });
    std::iter::once(input).chain(acknowledgements).collect()
}

pub(super) struct Fork {
    twin: Twin,
    replica_branch: Branch,
    twin_branch: Branch,
    delayed: Option<DelayedBatches>,
    remaining_swap_count: usize,
    has_conflict: bool,
}

impl Fork {
    pub fn new(context: &Context) -> Self {
        let configuration = context.committee().configuration();
        let mut followers: Vec<_> = configuration.nodes.iter().map(|node| node.id).collect();
        followers.retain(|node_id| *node_id != context.replica.node_id());
        let upper_half = followers.split_off(followers.len() / 2);
        let standby_nodes = configuration.standby_nodes.iter().map(|node| node.id);
        Self {
            twin: Twin::new(context),
            replica_branch: Branch::new(followers.into_iter().chain(standby_nodes)),
            twin_branch: Branch::new(upper_half.into_iter()),
            delayed: None,
            remaining_swap_count: SWAP_COUNT,
            has_conflict: false,
        }
    }

    /// The twin receives no timeouts, so it stays in the forked view.
    pub fn has_ended(&self, context: &Context) -> bool {
        let (status, twin_status) = (context.replica.get_status(), self.twin.replica.get_status());
        (status.epoch, status.view) != (twin_status.epoch, twin_status.view)
    }

    pub fn route_input(&mut self, context: &mut Context, input: Input) {
        match &input {
            Input::Batch { batch, .. }
                if self.remaining_swap_count > 0 && !batch.submissions().is_empty() =>
            {
                let inputs = add_acknowledgements(context, batch, input.clone());
                self.reorder_batch(context, batch, inputs.clone());
                return inputs.into_iter().for_each(|input| context.deliver_input(input));
            }
            Input::EnclaveResponse(channel, _) if self.twin.is_awaiting_enclave(*channel) => {
                self.twin.handle_input(context, input.clone());
            }
            Input::Batch { .. } | Input::Connection { .. } => {
                self.twin.handle_input(context, input.clone())
            }
            Input::Message { sender, envelope } => match envelope.message {
                Message::Echoes(_)
                | Message::Lock(_)
                | Message::Votes(_)
                | Message::HaveBatches(_) => {
                    let input =
                        self.twin_branch.remove_other_votes(&self.replica_branch, input.clone());
                    self.twin.handle_input(context, input);
                }
                Message::FetchBlocks { .. } if self.twin_branch.audience.contains(sender) => {
                    return self.twin.handle_input(context, input);
                }
                _ => {}
            },
            _ => {}
        }
        context.deliver_input(self.replica_branch.remove_other_votes(&self.twin_branch, input));
    }

    /// Passes `inputs`, which carry `batch`, to the twin. Each stream stays in order.
    fn reorder_batch(&mut self, context: &mut Context, batch: &Batch, inputs: Vec<Input>) {
        let streams: BTreeSet<_> = batch.submissions().iter().map(Submission::stream).collect();
        match &mut self.delayed {
            Some(delayed) if delayed.streams.is_disjoint(&streams) => {
                self.remaining_swap_count -= 1;
                inputs.into_iter().for_each(|input| self.twin.handle_input(context, input));
                // The twin proposes now. With both batches, it would choose the replica's order.
                self.advance(context);
                self.release_delayed_batches(context);
            }
            Some(delayed) => {
                delayed.inputs.extend(inputs);
                delayed.streams.extend(streams);
            }
            None => {
                let release_at = context.now + context.replica.settings().retry_interval;
                self.delayed = Some(DelayedBatches { inputs, streams, release_at });
            }
        }
    }

    fn release_delayed_batches(&mut self, context: &Context) {
        for input in self.delayed.take().into_iter().flat_map(|delayed| delayed.inputs) {
            self.twin.handle_input(context, input);
        }
    }

    pub fn route_replica_output(&mut self, context: &mut Context, output: Output) {
        match output {
            Output::Send(recipients, Envelope { message, .. }) if reveals_chain(&message) => {
                self.replica_branch.queue_message(context, recipients, message);
                self.send_queued_messages(context);
            }
            _ => context.emit_output(output),
        }
    }

    pub fn advance(&mut self, context: &mut Context) {
        if self.delayed.as_ref().is_some_and(|delayed| delayed.release_at <= context.now) {
            self.release_delayed_batches(context);
        }
        for (recipients, message) in self.twin.advance(context) {
            if reveals_chain(&message) {
                self.twin_branch.queue_message(context, recipients, message);
                self.send_queued_messages(context);
            }
        }
    }

    /// Sends the first conflicting proposals together. A half that has no proposal would fetch the
    /// other half's block after `fetch_delay`, and join that branch. Until then, the leader with the
    /// higher proposal waits, and the other one sends its heartbeats to both halves.
    fn send_queued_messages(&mut self, context: &mut Context) {
        self.log_first_conflict();
        let mut branches = [&mut self.replica_branch, &mut self.twin_branch];
        if self.has_conflict || branches[0].get_height() == branches[1].get_height() {
            for branch in branches {
                let messages = std::mem::take(&mut branch.queue);
                branch.send_messages(context, &messages);
            }
        } else {
            branches.sort_by_key(|branch| branch.get_height());
            let messages = std::mem::take(&mut branches[0].queue);
            branches.iter().for_each(|branch| branch.send_messages(context, &messages));
        }
    }

    /// Tests read this line to distinguish missing evidence from a view that ended before the fork.
    fn log_first_conflict(&mut self) {
        let (first, second) = (&self.replica_branch.proposals, &self.twin_branch.proposals);
        let has_conflict = |block: &BlockId| {
            second.iter().any(|other| other.height == block.height && other != block)
        };
        if !self.has_conflict && first.iter().any(has_conflict) {
            self.has_conflict = true;
            tracing::info!("sent conflicting proposals");
        }
    }

    pub fn get_deadline(&self) -> Timestamp {
        let release_at = self.delayed.as_ref().map(|delayed| delayed.release_at);
        release_at.into_iter().fold(self.twin.replica.get_deadline(), Timestamp::min)
    }
}
