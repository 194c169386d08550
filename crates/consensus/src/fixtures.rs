//! What the components' tests share.

use std::sync::Arc;
use std::time::Duration;

use nuvale_execution::fixtures::ChainBuilder;
use nuvale_types::fixtures::{
    build_committee, build_keyed_committee, derive_enclave_key, derive_host_key,
    sign_keyed_submission, sign_submission,
};
use nuvale_types::{
    Batch, BatchHeader, Committee, ControlRecord, Digest, Epoch, KeyedStreams, MemberId, NodeId,
    RejoinRecord, StreamHead, StreamId, StreamKey, Submission,
};

use crate::core::Chain;
use crate::environment::Environment;
use crate::epoch_config::EpochConfig;
use crate::{Message, Output, ReplicaOptions, SettingsOverrides, Timestamp};

pub const START_TIME: Timestamp = Duration::from_secs(1000);

/// One of seven nodes, with `f = 2`. Node `v` leads view `v`.
pub fn build_config(node_id: NodeId) -> EpochConfig {
    build_sized_config(node_id, 7)
}

pub fn build_sized_config(node_id: NodeId, node_count: u16) -> EpochConfig {
    let options = ReplicaOptions {
        node_id,
        host_key: derive_host_key(node_id),
        enclave_key: derive_enclave_key(node_id).public_key(),
        nonce_seed: Digest::ZERO,
        overrides: SettingsOverrides::default(),
    };
    EpochConfig::new(Arc::new(build_committee(node_count, 1)), &options)
}

/// At [`START_TIME`], connected to every other node.
pub fn build_environment(node_id: NodeId) -> Environment {
    let mut environment = Environment::new(node_id, Epoch(0), START_TIME);
    for peer in (0..7).map(NodeId).filter(|peer| *peer != node_id) {
        environment.peers.set_connected(peer, true);
    }
    environment
}

/// A chain that has committed one block of view 1 with `submissions`.
pub fn build_chain(submissions: &[Submission]) -> Chain {
    let mut builder = ChainBuilder::new(build_committee(7, 1));
    let commit = builder.commit_batches(vec![build_batch(NodeId(0), 0, submissions)]);
    Chain::new(builder.state, vec![commit.blocks[0].full_block.block.clone()])
}

/// Consecutive submissions of one stream, each with one entry of `payload_bytes`.
pub fn sign_stream<const COUNT: usize>(
    stream_id: u32,
    payload_bytes: usize,
) -> [Submission; COUNT] {
    let (committee, mut head) = (build_committee(7, 1), StreamHead::EMPTY);
    let stream = StreamKey { member_id: MemberId(0), stream_id: StreamId(stream_id) };
    std::array::from_fn(|_| {
        let submission = sign_submission(&committee, stream, head, &[vec![0; payload_bytes]]);
        head = submission.get_next_head();
        submission
    })
}

/// Of member 0, with the read size 0. `index` selects the keyed stream.
pub fn sign_keyed_chain<const COUNT: usize>(
    committee: &Committee,
    index: u32,
    keys: [&str; COUNT],
) -> [Submission; COUNT] {
    let stream_id = KeyedStreams::DEFAULT.get_stream_id(index);
    let (stream, mut head) = (StreamKey { member_id: MemberId(0), stream_id }, StreamHead::EMPTY);
    keys.map(|key| {
        let submission = sign_keyed_submission(committee, stream, head, 0, &[key]);
        head = submission.get_next_head();
        submission
    })
}

/// A chain of format version 3 that has committed the key `used`.
pub fn build_keyed_chain() -> Chain {
    let mut builder = ChainBuilder::new(build_keyed_committee(7, 1, 8));
    let submissions = sign_keyed_chain(builder.state.committee(), 99, ["used"]);
    let commit = builder.commit_batches(vec![build_batch(NodeId(0), 0, &submissions)]);
    Chain::new(builder.state, vec![commit.blocks[0].full_block.block.clone()])
}

pub fn build_batch(origin: NodeId, nonce: u64, submissions: &[Submission]) -> Arc<Batch> {
    let header = BatchHeader { epoch: Epoch(0), origin, nonce, control_records: Vec::new() };
    Arc::new(Batch::new(header, submissions.to_vec()))
}

pub fn build_rejoin_batch(origin: NodeId, nonce: u64) -> Arc<Batch> {
    let record =
        RejoinRecord::sign(&build_committee(7, 1), origin, Digest::ZERO, &derive_host_key(origin));
    let control_records = vec![ControlRecord::Rejoin(record)];
    Arc::new(Batch::new(
        BatchHeader { epoch: Epoch(0), origin, nonce, control_records },
        Vec::new(),
    ))
}

impl Environment {
    pub fn advance_time(&mut self, duration: Duration) {
        self.timers.set_time(self.now() + duration);
    }

    pub fn take_outputs(&mut self) -> Vec<Output> {
        std::iter::from_fn(|| self.outbox.pop()).collect()
    }

    pub fn take_messages(&mut self) -> Vec<Message> {
        let find_message = |output| match output {
            Output::Send(_, envelope) => Some(envelope.message),
            _ => None,
        };
        self.take_outputs().into_iter().filter_map(find_message).collect()
    }
}
