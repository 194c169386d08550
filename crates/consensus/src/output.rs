//! What a replica asks its driver to do, in order.

use std::collections::VecDeque;
use std::sync::Arc;

use nuvale_enclave::Request;
use nuvale_execution::{Commit, LogRecord};
use nuvale_flow::DiscardedBatch;
use nuvale_flow::peer::Roles;
use nuvale_types::{Batch, Epoch, EpochChain, NodeId, VerifiedEvidence};

use crate::{Envelope, Message, PageRequest, SpooledVote, StoreRequest};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recipients {
    One(NodeId),
    /// Every other node, voting or standby.
    All,
}

/// A connection to the enclave. Each has at most one request in flight.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EnclaveChannel {
    /// Proposals and echoes, which wait for no fsync.
    Proposal,
    /// Requests that move the counter.
    Counter,
}

#[derive(Clone, Debug)]
pub enum Output {
    Send(Recipients, Envelope),
    SendBatch(Recipients, Arc<Batch>),
    /// This node's batch will not be proposed. Its submissions need another batch, and its bytes no
    /// longer count against the node's credit.
    DiscardBatch(DiscardedBatch),
    /// For the routes of batches, and for the append stage.
    SetRoles(Arc<Roles>),
    /// Append to the log, and report progress with `Input::LogDurable`.
    Append(LogRecord),
    /// Answer with `Input::EnclaveResponse`.
    CallEnclave(EnclaveChannel, Request),
    /// Make these blocks readable and acknowledge their entries. They were appended earlier.
    Commit(Commit),
    /// P5: make it durable on another thread.
    StoreEvidence(VerifiedEvidence),
    /// C5: the last proof is a recovery proof from a peer. Make the proofs durable before any later
    /// output, and pass them to `Replica::install_recovery_plans` at every later start.
    StoreEpochs(Box<EpochChain>),
    /// Answer a `Message::FetchCommitted` from storage.
    ServePage {
        recipient: NodeId,
        epoch: Epoch,
        request: PageRequest,
    },
    /// Run [`crate::handle_store_request`] on another thread, and answer with `Input::StatementsStored`.
    StoreStatements(StoreRequest),
    /// P5: make these durable on another thread, keep them for [`crate::SPOOL_RETENTION`], and pass those that
    /// remain to the next process as `Input::SpooledVotes`.
    SpoolVotes(Vec<SpooledVote>),
}

/// The outputs that the driver has not taken yet.
#[derive(Clone, Debug)]
pub(crate) struct Outbox {
    /// The epoch that messages name.
    epoch: Epoch,
    outputs: VecDeque<Output>,
}

impl Outbox {
    pub fn new(epoch: Epoch) -> Self {
        Self { epoch, outputs: VecDeque::new() }
    }

    pub fn set_epoch(&mut self, epoch: Epoch) {
        self.epoch = epoch;
    }

    pub fn push(&mut self, output: Output) {
        self.outputs.push_back(output);
    }

    pub fn pop(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    pub fn send(&mut self, recipient: NodeId, message: Message) {
        self.push(Output::Send(
            Recipients::One(recipient),
            Envelope { epoch: self.epoch, message },
        ));
    }

    pub fn broadcast(&mut self, message: Message) {
        self.push(Output::Send(Recipients::All, Envelope { epoch: self.epoch, message }));
    }
}
