//! Replicas with instant disks, enclaves and links. It is `Clone`, so that every fuzz input starts
//! from the same running cluster.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use nuvale_consensus::{
    CommittedBlocks, Envelope, Input, MemoryStore, Message, NodeState, Output, Recipients, Replica,
    ReplicaOptions, Timestamp, handle_store_request,
};
use nuvale_enclave::{Counter, Signer};
use nuvale_execution::{Commit, CommittedState, Replay};
use nuvale_types::encoding::encode;
use nuvale_types::fixtures::{derive_enclave_key, derive_host_key, sign_submission};
use nuvale_types::{Batch, Block, Digest, Epoch, Height, NodeId, VerifiedBatch};

use crate::GENESIS;
use crate::samples::STREAM;

pub const NODE_COUNT: u16 = 4;
pub const FAULTY_NODE_ID: NodeId = NodeId(3);
/// Bounds the work of one call of [`Network::run_for`].
const MAX_DELIVERY_COUNT: usize = 2000;

#[derive(Clone)]
struct Node {
    replica: Replica,
    signer: Signer,
    record_count: u64,
    committed_blocks: Vec<Arc<Block>>,
    store: MemoryStore,
}

#[derive(Clone)]
pub struct Network {
    nodes: Vec<Node>,
    now: Timestamp,
    inputs: VecDeque<(NodeId, Input)>,
    /// The newest message of each kind, by its encoded tag.
    recent_messages: BTreeMap<u8, Envelope>,
    committed_digests: BTreeMap<Height, Digest>,
}

struct Blocks<'node>(&'node [Arc<Block>]);

impl CommittedBlocks for Blocks<'_> {
    fn find_block(&self, epoch: Epoch, height: Height) -> Option<Arc<Block>> {
        let mut blocks = self.0.iter();
        blocks.find(|block| (block.header.epoch, block.header.height) == (epoch, height)).cloned()
    }
}

fn iter_node_ids() -> impl Iterator<Item = NodeId> {
    (0..NODE_COUNT).map(NodeId)
}

impl Node {
    fn new(node_id: NodeId, now: Timestamp) -> Self {
        let options = ReplicaOptions {
            node_id,
            host_key: derive_host_key(node_id),
            enclave_key: derive_enclave_key(node_id).public_key(),
            nonce_seed: Digest::hash_parts(&[&node_id.0.to_le_bytes()]),
            overrides: Default::default(),
        };
        let recovered = Replay::new(CommittedState::new(GENESIS.clone())).finish();
        let (key, counter) = (derive_enclave_key(node_id), Counter::default());
        Self {
            replica: Replica::new(options, recovered, counter.clone(), &[], now),
            signer: Signer::new(key, GENESIS.ledger_id(), true, Some(counter)),
            record_count: 0,
            committed_blocks: Vec::new(),
            store: MemoryStore::new(),
        }
    }
}

impl Network {
    pub(crate) fn start() -> Self {
        let now = Duration::from_secs(1000);
        let mut network = Self {
            nodes: iter_node_ids().map(|node_id| Node::new(node_id, now)).collect(),
            now,
            inputs: VecDeque::new(),
            recent_messages: BTreeMap::new(),
            committed_digests: BTreeMap::new(),
        };
        for peer in iter_node_ids() {
            network.route_input(
                peer,
                Recipients::All,
                Input::Connection { peer, is_connected: true },
            );
        }
        network.run_until(|replica| replica.get_status().state == NodeState::Active);
        while network.nodes[0].replica.get_status().leader_id != FAULTY_NODE_ID {
            let leader_id = network.nodes[0].replica.get_status().leader_id;
            network.inputs.push_back((leader_id, Input::Shutdown));
            network.run_until(|replica| replica.get_status().leader_id != leader_id);
        }
        network.submit_entry(NodeId(0));
        network.run_until(|replica| replica.get_status().committed_size == 1);
        network
    }

    fn run_until(&mut self, condition: impl Fn(&Replica) -> bool) {
        while !self.nodes.iter().all(|node| condition(&node.replica)) {
            self.run_for(Duration::from_millis(5), MAX_DELIVERY_COUNT);
        }
    }

    pub fn get_recent_messages(&self) -> Vec<&Envelope> {
        self.recent_messages.values().collect()
    }

    /// Gives `origin` a submission that continues its committed stream.
    pub fn submit_entry(&mut self, origin: NodeId) {
        let state = self.nodes[usize::from(origin.0)].replica.committed_state();
        let submission =
            sign_submission(&GENESIS, STREAM, state.streams().get_head(STREAM), &["entry"]);
        let verified = submission.verify(&GENESIS).expect("the fixture is valid");
        let nonce = self.now.as_micros() as u64;
        let batch = VerifiedBatch::from_submissions(&GENESIS, origin, nonce, vec![verified]);
        self.inputs.push_back((origin, Input::Batch { sender: origin, batch }));
    }

    /// Queues `input` ahead of everything in flight.
    pub fn inject_input(&mut self, recipient: NodeId, input: Input) {
        self.inputs.push_front((recipient, input));
    }

    /// Lets `duration` pass, then delivers up to `delivery_count` inputs. Panics on a fork, and on
    /// evidence against a node other than the faulty one.
    pub fn run_for(&mut self, duration: Duration, delivery_count: usize) {
        self.now += duration;
        iter_node_ids().for_each(|node_id| self.advance_node(node_id));
        for _ in 0..delivery_count.min(MAX_DELIVERY_COUNT) {
            let Some((node_id, input)) = self.inputs.pop_front() else { return };
            self.nodes[usize::from(node_id.0)].replica.handle_input(self.now, input);
            self.advance_node(node_id);
        }
    }

    fn advance_node(&mut self, node_id: NodeId) {
        let index = usize::from(node_id.0);
        self.nodes[index].replica.advance(self.now);
        while let Some(output) = self.nodes[index].replica.poll_output() {
            self.perform_output(node_id, output);
        }
    }

    fn perform_output(&mut self, sender: NodeId, output: Output) {
        let node = &mut self.nodes[usize::from(sender.0)];
        let answer = match output {
            Output::Send(recipients, envelope) => {
                self.recent_messages.insert(encode(&envelope.message)[0], envelope.clone());
                return self.route_input(sender, recipients, Input::Message { sender, envelope });
            }
            Output::SendBatch(recipients, batch) => {
                return self.send_batch(sender, recipients, batch);
            }
            Output::Commit(commit) => return self.record_commit(sender, &commit),
            // No client waits for an answer here.
            Output::DiscardBatch(_) => return,
            // All nodes are connected directly, so no message has a relay.
            Output::SetRoles(_) => return,
            Output::StoreEvidence(evidence) => return assert_eq!(evidence.node_id, FAULTY_NODE_ID),
            // No node restarts here.
            Output::SpoolVotes(_) => return,
            Output::StoreEpochs(_) => panic!("no operator has signed a recovery plan"),
            Output::ServePage { recipient, epoch, request } => {
                let page = nuvale_consensus::BlockPage::from_blocks(request, &[], None);
                let envelope = Envelope { epoch, message: Message::CommittedPage(page) };
                return self
                    .perform_output(sender, Output::Send(Recipients::One(recipient), envelope));
            }
            Output::Append(_) => {
                node.record_count += 1;
                Input::LogDurable { record_count: node.record_count }
            }
            Output::CallEnclave(channel, request) => {
                Input::EnclaveResponse(channel, node.signer.handle_request(&request))
            }
            Output::StoreStatements(request) => {
                let blocks = Blocks(&node.committed_blocks);
                Input::StatementsStored(handle_store_request(&mut node.store, &blocks, request))
            }
        };
        self.inputs.push_back((sender, answer));
    }

    fn send_batch(&mut self, sender: NodeId, recipients: Recipients, batch: Arc<Batch>) {
        let batch = VerifiedBatch::verify(batch, &GENESIS).expect("replicas send valid batches");
        self.route_input(sender, recipients, Input::Batch { sender, batch });
    }

    fn route_input(&mut self, sender: NodeId, recipients: Recipients, input: Input) {
        for node_id in iter_node_ids().filter(|node_id| *node_id != sender) {
            if [Recipients::All, Recipients::One(node_id)].contains(&recipients) {
                self.inputs.push_back((node_id, input.clone()));
            }
        }
    }

    fn record_commit(&mut self, node_id: NodeId, commit: &Commit) {
        for full_block in commit.blocks.iter().map(|block| &block.full_block) {
            let id = full_block.id;
            let first_digest = *self.committed_digests.entry(id.height).or_insert(id.digest);
            assert_eq!(first_digest, id.digest, "two blocks are committed at height {}", id.height);
            self.nodes[usize::from(node_id.0)].committed_blocks.push(full_block.block.clone());
        }
    }
}
