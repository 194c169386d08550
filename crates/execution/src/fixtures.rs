//! Builds valid chains without running consensus, for the tests of every crate.

mod branch;
mod keyed_chain;
mod tampering;

use std::sync::Arc;

use nuvale_types::fixtures::{
    build_certificate, collect_signatures, derive_operator_key, sign_configuration_record,
    sign_keyed_submission, sign_statement, sign_submission,
};
use nuvale_types::{
    Batch, BatchHeader, Block, BlockRef, Committee, ControlRecord, EpochChain, Header,
    Justification, MemberId, NodeId, RecoveryPlan, SkipList, Statement, StreamHead, StreamId,
    StreamKey, Submission, View,
};

pub use self::branch::Branch;
pub use self::tampering::Tampering;
use crate::{Commit, CommittedState, ExecutedBlock, Execution, FullBlock, KeyTable};

const FALSE_STREAM: StreamKey = StreamKey { member_id: MemberId(u32::MAX), stream_id: StreamId(0) };

/// Adds the head of a stream that has no entry, and that no commit changes.
pub fn add_false_stream_head(state: &mut CommittedState) {
    state.streams.set_head(FALSE_STREAM, StreamHead { next_sequence: 1, ..StreamHead::EMPTY });
}

pub fn has_false_stream_head(state: &CommittedState) -> bool {
    state.streams.get_head(FALSE_STREAM) != StreamHead::EMPTY
}

/// Commits one block at a time in view 1, with the keys of `nuvale_types::fixtures`.
#[derive(Clone)]
pub struct ChainBuilder {
    pub state: CommittedState,
    /// Of the next blocks.
    pub timestamp_ms: u64,
}

impl ChainBuilder {
    pub fn new(genesis: Committee) -> Self {
        Self { state: CommittedState::new(genesis), timestamp_ms: 0 }
    }

    /// Signs a submission that continues the committed head of `stream`.
    pub fn sign_next_submission(
        &self,
        stream: StreamKey,
        payloads: &[impl AsRef<[u8]>],
    ) -> Submission {
        sign_submission(
            self.state.committee(),
            stream,
            self.state.streams().get_head(stream),
            payloads,
        )
    }

    /// Like [`ChainBuilder::sign_next_submission`], with an entry for each of `keys`.
    pub fn sign_next_keys(
        &self,
        stream: StreamKey,
        read_size: u64,
        keys: &[impl AsRef<str>],
    ) -> Submission {
        let head = self.state.streams().get_head(stream);
        sign_keyed_submission(self.state.committee(), stream, head, read_size, keys)
    }

    pub fn build_batch(
        &self,
        submissions: Vec<Submission>,
        control_records: Vec<ControlRecord>,
    ) -> Arc<Batch> {
        let (epoch, nonce) = (self.state.committee().epoch(), self.state.tip().height.0);
        Arc::new(Batch::new(
            BatchHeader { epoch, origin: NodeId(0), nonce, control_records },
            submissions,
        ))
    }

    /// Commits a block of `batches` with a one-round certificate. Its `prepared` is its parent.
    pub fn commit_batches(&mut self, batches: Vec<Arc<Batch>>) -> Commit {
        let execution = execute_with_window(&self.state, &[], &batches);
        self.commit_execution(batches, execution)
    }

    /// Like [`ChainBuilder::commit_batches`], and claims that `execution` is the batches' effect.
    pub fn commit_execution(&mut self, batches: Vec<Arc<Batch>>, execution: Execution) -> Commit {
        let (committee, parent) = (self.state.committee().clone(), self.state.tip());
        let header = build_header(&committee, parent, &batches, &execution);
        let header = Header { timestamp_ms: self.timestamp_ms, ..header };
        let parent = self.state.certificate().map(|certificate| &certificate.header);
        let full_block =
            sign_block(&committee, header, parent, batches, &execution.skipped_submissions);
        let certificate = build_certificate(&committee, header, committee.quorums().fast_quorum);
        let commit = Commit {
            blocks: vec![Arc::new(ExecutedBlock { full_block, execution })],
            certificate: certificate.verify(&committee).expect("the fixture is valid"),
        };
        self.state.apply_commit(&commit);
        commit
    }

    /// Commits a block with one submission.
    pub fn commit_entries(&mut self, stream: StreamKey, payloads: &[impl AsRef<[u8]>]) -> Commit {
        let batch = self.build_batch(vec![self.sign_next_submission(stream, payloads)], Vec::new());
        self.commit_batches(vec![batch])
    }
}

/// Applies I3 like an honest leader. Without a window it skips no keyed submission.
fn execute_with_window(
    state: &CommittedState,
    ancestors: &[&Execution],
    batches: &[Arc<Batch>],
) -> Execution {
    let has_keys =
        batches.iter().flat_map(|it| it.submissions()).any(|it| it.read_version().is_some());
    match has_keys.then(|| KeyTable::from_state(state)).flatten() {
        Some(table) => state.execute_with_keys(ancestors, batches, &table),
        None => state.execute(ancestors, batches, SkipList::EMPTY),
    }
}

/// A header of view 1 whose `prepared` is its parent.
fn build_header(
    committee: &Committee,
    parent: BlockRef,
    batches: &[Arc<Batch>],
    execution: &Execution,
) -> Header {
    let batch_digests: Vec<_> = batches.iter().map(|batch| batch.digest()).collect();
    Header {
        format_version: committee.format_version(),
        ledger_id: committee.ledger_id(),
        epoch: committee.epoch(),
        view: View(1),
        height: parent.height.next(),
        parent: parent.digest,
        batch_list_digest: Header::hash_block_content(
            &batch_digests,
            &execution.skipped_submissions,
        ),
        checkpoint: execution.checkpoint,
        prepared: parent,
        timestamp_ms: 0,
    }
}

/// Adds the leader's signature, and the justification that `header` needs after `parent`.
fn sign_block(
    committee: &Committee,
    header: Header,
    parent: Option<&Header>,
    batches: Vec<Arc<Batch>>,
    skip_list: &SkipList,
) -> Arc<FullBlock> {
    let justify = |kind: fn(_) -> Justification| {
        let statement = kind(Vec::new()).get_statement(&header);
        kind(collect_signatures(committee, statement, committee.quorums().quorum))
    };
    let justification = match parent
        .filter(|parent| (parent.epoch, parent.view) == (header.epoch, header.view))
    {
        None => Some(justify(Justification::ViewStarts)),
        Some(parent) => (parent.prepared != header.prepared).then(|| justify(Justification::Votes)),
    };
    let id = header.compute_id();
    let proposal =
        sign_statement(committee, committee.get_leader(id.view), Statement::Proposal(id));
    let batch_digests = batches.iter().map(|batch| batch.digest()).collect();
    let block = Block {
        header,
        batch_digests,
        proposal_signature: proposal.signature,
        justification,
        skipped_submissions: skip_list.clone(),
    };
    Arc::new(FullBlock { id, block: block.into(), batches })
}

impl ChainBuilder {
    /// The epochs after a recovery that keeps the committed blocks, and whose tail is unproved.
    pub fn build_recovered_epochs(&self) -> EpochChain {
        self.build_epochs_with_certified_size(self.state.tip().checkpoint.size)
    }

    /// Like [`ChainBuilder::build_recovered_epochs`], and no certificate covers the entries from `certified_size` on.
    pub fn build_epochs_with_certified_size(&self, certified_size: u64) -> EpochChain {
        let committee = self.state.committee();
        let record = sign_configuration_record(committee, committee.configuration().clone());
        let batch = self.build_batch(Vec::new(), vec![ControlRecord::Configuration(record.into())]);
        let Execution { seal, checkpoint, .. } = self.state.execute(&[], &[batch], SkipList::EMPTY);
        let seal = seal.expect("the batch has a configuration record");
        let (record, proof) = (seal.record.clone(), seal.inclusion_proof.clone());
        let mut plan = RecoveryPlan::new(committee, self.state.tip(), record, proof, checkpoint);
        plan.mark_unproved_tail();
        plan.set_certified_size(certified_size);
        let operator_ids = committee.configuration().operators.iter().map(|operator| operator.id);
        let signatures =
            Vec::from_iter(operator_ids.map(|id| plan.sign(id, &derive_operator_key(id))));
        let proof = plan.build_proof(committee, &signatures).expect("all operators have signed");
        let mut epochs = self.state.epochs().clone();
        epochs.extend(proof.into()).expect("the proof ends the newest epoch");
        epochs
    }

    /// Commits a change to an equal configuration.
    pub fn commit_epoch_end(&mut self) -> Commit {
        let committee = self.state.committee();
        let record = sign_configuration_record(committee, committee.configuration().clone());
        let batch = self.build_batch(Vec::new(), vec![ControlRecord::Configuration(record.into())]);
        self.commit_batches(vec![batch])
    }
}
