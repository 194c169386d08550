//! The invariants. The checker sees every signature, commit and acknowledgement of every host.

mod certificates;
mod evidence;
mod keys;
mod ledger;
mod poll;
mod rejoin;
mod times;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use nuvale_consensus::{Envelope, Message, Output, Timestamp};
use nuvale_enclave::Response;
use nuvale_types::{
    BlockId, Committee, Digest, Epoch, EpochChain, EvidenceKind, Header, Height, NodeId, Statement,
    VerifyError, View,
};

use self::certificates::Votes;
pub(crate) use self::evidence::{Observation, Observations};
use self::ledger::Ledger;
pub(crate) use self::poll::ObservedPoll;
use self::rejoin::StateLosses;
use self::times::{BlockTimes, Clocks};
use crate::identity::{EnclaveId, Identity};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("votes exist that commit two blocks at height {height} of epoch {epoch}")]
    ConflictingCertificates { epoch: Epoch, height: Height },
    #[error("a node committed {0:?}, for which too few votes exist")]
    UncertifiedCommit(BlockId),
    #[error("two commits or receipts disagree on position {0}")]
    ForkedLedger(u64),
    #[error("the entry at position {0} repeats or skips a sequence number")]
    NotExactlyOnce(u64),
    #[error("I3: the entries at positions {first} and {second} have the same idempotency key")]
    DuplicateKey { first: u64, second: u64 },
    #[error("I3: node {0} has no key window, or another one than the other nodes")]
    WrongKeyWindow(NodeId),
    #[error("I5: the ledger contradicts the outcome of a keyed append: {0}")]
    WrongKeyOutcome(String),
    #[error("C7: the entry at position {0} is not signed by a member of its epoch")]
    UnauthorizedEntry(u64),
    #[error("P1: no honest host has the acknowledged entry at position {0} on its disk")]
    LostEntry(u64),
    #[error("{block:?} committed {logged_bytes} bytes of submissions to append {appended_bytes}")]
    WastedBytes { block: BlockId, logged_bytes: usize, appended_bytes: usize },
    #[error("the ledger has {actual} entries, and clients submitted {expected}")]
    WrongEntryCount { actual: u64, expected: u64 },
    #[error("S3: node {node_id} asked to vote for {block:?} before the block was durable")]
    VoteBeforeFsync { node_id: NodeId, block: BlockId },
    #[error("node {node_id} cannot replay its log: {error}")]
    UnreadableLog { node_id: NodeId, error: VerifyError },
    #[error("evidence names node {0}, whose enclave is intact and has no undetected loss of state")]
    FalseEvidence(NodeId),
    #[error("R2: node {0} declared lost state, and its counter is intact")]
    FalseStateLoss(NodeId),
    #[error("V2: node {0} has intact disks, and cannot report its last vote")]
    CannotReport(NodeId),
    #[error("R1: node {0} signed before enough peers had replied to its poll")]
    SignedBeforePoll(NodeId),
    #[error("R2: node {0} signed without recording a rollback that a peer had shown it")]
    UndetectedRollback(NodeId),
    #[error("R4: node {node_id} signed {statement:?} after a loss of state that covers its view")]
    SignedInForgottenView { node_id: NodeId, statement: Statement },
    #[error(
        "R1: node {node_id} served {served_size} entries, and {expected_size} were acknowledged before its start"
    )]
    StaleRead { node_id: NodeId, served_size: u64, expected_size: u64 },
    #[error(
        "node {node_id} has no {kind:?} evidence on node {signer_id} in epoch {epoch}, whose statements honest nodes received"
    )]
    MissingEvidence { node_id: NodeId, signer_id: NodeId, epoch: Epoch, kind: EvidenceKind },
    #[error(
        "node {node_id} does not store the highest committed vote of node {signer_id} in view {view} of epoch {epoch}, which an honest node received"
    )]
    MissingVote { node_id: NodeId, signer_id: NodeId, epoch: Epoch, view: View },
    #[error(
        "C5: node {node_id} asked for a signature in epoch {epoch}, whose recovery proof it has"
    )]
    SignedInTerminatedEpoch { node_id: NodeId, epoch: Epoch },
    #[error(
        "B3: the block or certificate at height {height} has the time {actual_ms}, expected {expected_ms:?}"
    )]
    WrongTime { height: Height, actual_ms: u64, expected_ms: RangeInclusive<u64> },
    #[error("T2: closed_until is {actual_ms} after {block:?}, expected {expected_ms}")]
    WrongClosedUntil { block: BlockId, actual_ms: u64, expected_ms: u64 },
    #[error("T4: the leaf at position {0} has a block time in a range that was complete")]
    ChangedTimeRange(u64),
    #[error("J2: node {0} adopted a snapshot that the ledger does not give")]
    FalseSnapshot(NodeId),
    #[error("C6: the disaster recovery failed: {0}")]
    FailedRecovery(String),
    #[error("the cluster did not converge: {0}")]
    NoProgress(String),
    #[error("the cluster keeps writing or sending without load: {0}")]
    NeverIdle(String),
    #[error("the run does not end: it is at {time:?}, after {step_count} steps at that time")]
    EndlessRun { time: Timestamp, step_count: u64 },
    #[error("panic: {0}")]
    Panic(String),
}

pub(crate) struct Checker {
    epochs: EpochChain,
    /// Every header that a host has validated, by digest.
    headers: BTreeMap<Digest, Header>,
    votes: Votes,
    ledger: Ledger,
    broken_enclaves: BTreeSet<EnclaveId>,
    /// Set once votes prove nothing, because more than `f` nodes of a timed run have had behaviors.
    ignores_votes: bool,
    pub state_losses: StateLosses,
    pub clocks: Clocks,
    pub block_times: BlockTimes,
    /// When an honest node last did more than an idle one does.
    pub last_activity_at: Timestamp,
}

impl Checker {
    pub fn new(genesis: Committee) -> Self {
        Self {
            epochs: EpochChain::from_committee(genesis),
            headers: BTreeMap::new(),
            votes: Votes::default(),
            ledger: Ledger::default(),
            broken_enclaves: BTreeSet::new(),
            ignores_votes: false,
            state_losses: StateLosses::default(),
            clocks: Clocks::default(),
            block_times: BlockTimes::default(),
            last_activity_at: Timestamp::ZERO,
        }
    }

    pub fn get_newest_committee(&self) -> &Arc<Committee> {
        self.epochs.current()
    }

    pub fn get_epochs_up_to(&self, epoch: Epoch) -> EpochChain {
        let mut epochs = EpochChain::from_committee(Committee::clone(self.get_committee(Epoch(0))));
        for proof in &self.epochs.proofs()[..epoch.0 as usize] {
            epochs.extend(proof.clone()).expect("the proof was verified");
        }
        epochs
    }

    pub fn get_committee(&self, epoch: Epoch) -> &Arc<Committee> {
        self.epochs.get_committee(epoch).expect("a host enters an epoch through a commit")
    }

    pub fn record_header(&mut self, header: &Header) {
        self.headers.insert(header.compute_digest(), *header);
    }

    /// Takes the outputs of an honest node.
    pub fn check_output(
        &mut self,
        identity: &Identity,
        output: &Output,
        now: Timestamp,
    ) -> Result<(), Violation> {
        match output {
            // V1: a timeout is repeated even if no other node joins it.
            Output::Send(
                _,
                Envelope {
                    message:
                        Message::Heartbeat { .. } | Message::Clock { .. } | Message::Timeouts(_),
                    ..
                },
            ) => {}
            _ if identity.is_listed(self.get_newest_committee()) => self.last_activity_at = now,
            _ => {}
        }
        self.state_losses.check_output(identity, output)
    }

    /// Takes the signatures that leave an enclave.
    pub fn check_response(
        &mut self,
        identity: &Identity,
        response: &Response,
    ) -> Result<(), Violation> {
        let Response::Signed { epoch, statements } = response else { return Ok(()) };
        let is_intact = !self.broken_enclaves.contains(&identity.get_enclave_id());
        for (statement, _) in statements {
            if is_intact {
                self.state_losses.check_statement(identity, *epoch, statement)?;
            }
            if let Statement::Vote(block) = statement {
                self.check_vote(identity.node_id(), block.digest)?;
            }
        }
        Ok(())
    }

    /// A fault schedule may give behaviors to any number of nodes, for example one after another.
    pub fn record_behavior(&mut self, identity: &Identity) -> Result<(), Violation> {
        self.broken_enclaves.insert(identity.get_enclave_id());
        self.ignores_votes =
            self.broken_enclaves.len() > self.get_newest_committee().quorums().max_faulty;
        self.check_all_votes()
    }

    pub fn record_broken_enclave(&mut self, identity: &Identity) -> Result<(), Violation> {
        self.broken_enclaves.insert(identity.get_enclave_id());
        self.check_all_votes()
    }
}
