//! The interface of a behavior, and what it can do.

use std::sync::Arc;
use std::time::Duration;

use nuvale_consensus::{
    EnclaveChannel, Envelope, Input, Message, Output, Recipients, Replica, TestSwitch, Timestamp,
    Vote,
};
use nuvale_types::{BlockId, Committee, Signature, SignedStatement, Statement};

/// Intercepts the inputs and outputs of a replica. The default methods change nothing.
pub(super) trait Behavior: Send {
    fn handle_input(&mut self, context: &mut Context, input: Input) {
        context.deliver_input(input);
    }

    fn handle_output(&mut self, context: &mut Context, output: Output) {
        context.emit_output(output);
    }

    /// Runs before each [`Replica::advance`].
    fn advance(&mut self, _context: &mut Context) {}

    fn get_deadline(&self) -> Option<Timestamp> {
        None
    }

    /// Runs before the behavior is removed.
    fn stop(&mut self, _context: &mut Context) {}

    /// See `StateMachine::get_relay_delay`.
    fn get_relay_delay(&self) -> Duration {
        Duration::ZERO
    }
}

/// What the replica has asked of its driver. A clone of the replica expects answers to the same.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct DriverRequests {
    pub appended_record_count: u64,
    is_channel_busy: [bool; 2],
}

impl DriverRequests {
    pub fn record_output(&mut self, output: &Output) {
        match output {
            Output::Append(_) => self.appended_record_count += 1,
            Output::CallEnclave(channel, ..) => self.is_channel_busy[*channel as usize] = true,
            _ => {}
        }
    }

    pub fn record_input(&mut self, input: &Input) {
        match input {
            Input::EnclaveResponse(channel, _) => self.is_channel_busy[*channel as usize] = false,
            Input::EnclaveRestarted(_) => self.is_channel_busy = [false; 2],
            _ => {}
        }
    }

    pub fn is_channel_busy(&self, channel: EnclaveChannel) -> bool {
        self.is_channel_busy[channel as usize]
    }
}

/// The surroundings of one call of a behavior.
pub(super) struct Context<'node> {
    pub replica: &'node Replica,
    pub requests: DriverRequests,
    pub now: Timestamp,
    test_switch: &'node mut TestSwitch,
    inputs: Vec<Input>,
    outputs: Vec<Output>,
}

impl<'node> Context<'node> {
    pub fn new(
        replica: &'node Replica,
        requests: DriverRequests,
        now: Timestamp,
        test_switch: &'node mut TestSwitch,
    ) -> Self {
        Self { replica, requests, now, test_switch, inputs: Vec::new(), outputs: Vec::new() }
    }

    pub fn finish(self) -> (Vec<Input>, Vec<Output>) {
        (self.inputs, self.outputs)
    }

    /// Passes `input` toward the replica.
    pub fn deliver_input(&mut self, input: Input) {
        self.inputs.push(input);
    }

    /// Passes `output` toward the driver.
    pub fn emit_output(&mut self, output: Output) {
        self.outputs.push(output);
    }

    pub fn send_message(&mut self, recipients: Recipients, message: Message) {
        let epoch = self.committee().epoch();
        self.emit_output(Output::Send(recipients, Envelope { epoch, message }));
    }

    pub fn committee(&self) -> &'node Arc<Committee> {
        self.replica.committed_state().committee()
    }

    /// Whether this node leads the current view and that view has committed a block.
    pub fn is_leading(&self) -> bool {
        let status = self.replica.get_status();
        let certified = self.replica.committed_state().certificate().map(|known| &known.header);
        status.leader_id == self.replica.node_id()
            && certified
                .is_some_and(|header| (header.epoch, header.view) == (status.epoch, status.view))
    }

    /// E6: signs past the enclave's rules. Returns `None` while the enclave is unavailable.
    pub fn sign_statement(&mut self, statement: Statement) -> Option<SignedStatement> {
        let committee = self.committee();
        let message = statement.encode_signed_bytes(committee.ledger_id(), committee.epoch());
        let signature = (self.test_switch)(&message)?;
        Some(SignedStatement { node_id: self.replica.node_id(), statement, signature })
    }

    pub fn sign_vote(&mut self, block: BlockId, proposal_signature: Signature) -> Option<Vote> {
        let signature = self.sign_statement(Statement::Vote(block))?.signature;
        Some(Vote { block, signature, proposal_signature })
    }
}

/// Whether `message` shows its recipient which chain a leader is building.
pub(super) fn reveals_chain(message: &Message) -> bool {
    matches!(
        message,
        Message::Proposal { .. }
            | Message::Echoes(_)
            | Message::Lock(_)
            | Message::Votes(_)
            | Message::Heartbeat { .. }
            | Message::Certificate(_)
            | Message::Blocks(_)
    )
}
