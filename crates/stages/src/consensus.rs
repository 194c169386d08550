//! Runs the replica in turns.

use std::time::Duration;

use nuvale_consensus::{
    Input, MAX_CLOCK_OFFSET_MS, NodeState, Output, StateMachine, Status, Timestamp,
};
use nuvale_flow::peer::{ConnectionId, InputQueue};

/// How long a stopping node keeps running, so that the next view starts with its help.
const HANDOVER_TIME: Duration = Duration::from_millis(200);
/// How much longer it waits for the statement store (P5), whose disk may be full or hung.
const STORE_TIMEOUT: Duration = Duration::from_secs(5);
/// Above the rounding of two clock readings.
const WALL_CLOCK_TOLERANCE_MS: u64 = 2;

/// The clocks and the I/O around a [`ConsensusStage`].
pub trait ConsensusHost {
    type Error;

    fn read_time(&self) -> Timestamp;
    /// How far the wall clock is ahead of [`ConsensusHost::read_time`].
    fn measure_wall_offset_ms(&self) -> i64;
    /// The total time for which the machine was suspended, which [`ConsensusHost::read_time`] omits.
    fn measure_suspension_ms(&self) -> u64 {
        0
    }
    /// The number of committed entries that clients can read.
    fn get_readable_size(&self) -> u64;
    fn observe_input(&mut self, _input: &Input) {}
    /// Gets each output at once, so that a vote does not wait for the rest of the turn.
    fn perform_output(&mut self, output: Output) -> Result<(), Self::Error>;
}

/// A turn passes all that is ready to [`ConsensusStage::handle_input`] and
/// [`ConsensusStage::queue_peer_inputs`], and ends with [`ConsensusStage::finish_turn`].
pub struct ConsensusStage<Machine: ?Sized, Permit> {
    pub replica: Box<Machine>,
    peer_inputs: InputQueue<Input, Permit>,
    serving_gate: ServingGate,
    /// What the replica was last told.
    wall_offset_ms: i64,
    suspension_ms: u64,
    stop_at: Option<Timestamp>,
}

impl<Machine: StateMachine + ?Sized, Permit> ConsensusStage<Machine, Permit> {
    pub fn new(replica: Box<Machine>) -> Self {
        Self {
            replica,
            peer_inputs: InputQueue::default(),
            serving_gate: ServingGate::default(),
            wall_offset_ms: 0,
            suspension_ms: 0,
            stop_at: None,
        }
    }

    /// Takes an input of this node's own, which waits behind no peer's.
    pub fn handle_input<Host: ConsensusHost>(
        &mut self,
        input: Input,
        host: &mut Host,
    ) -> Result<(), Host::Error> {
        let now = host.read_time();
        if matches!(input, Input::Shutdown) {
            self.stop_at.get_or_insert(now + HANDOVER_TIME);
        }
        host.observe_input(&input);
        self.replica.handle_input(now, input);
        self.perform_outputs(host)
    }

    /// `permit` is dropped with the last of `inputs`.
    pub fn queue_peer_inputs(
        &mut self,
        connection_id: ConnectionId,
        inputs: Vec<Input>,
        permit: Permit,
    ) {
        if !inputs.is_empty() {
            self.peer_inputs.push_inputs(connection_id, inputs, permit);
        }
    }

    /// Returns the status to publish.
    pub fn finish_turn<Host: ConsensusHost>(
        &mut self,
        host: &mut Host,
    ) -> Result<Status, Host::Error> {
        let offset_ms = host.measure_wall_offset_ms();
        // It is measured second, so that `offset_ms` includes no suspension that the replica does not know.
        let suspension_ms = host.measure_suspension_ms();
        if suspension_ms > self.suspension_ms + MAX_CLOCK_OFFSET_MS {
            self.suspension_ms = suspension_ms;
            self.handle_input(Input::HostSuspended, host)?;
        }
        if offset_ms.abs_diff(self.wall_offset_ms) > WALL_CLOCK_TOLERANCE_MS {
            self.wall_offset_ms = offset_ms;
            self.handle_input(Input::WallClockOffset { offset_ms }, host)?;
        }
        while let Some(input) =
            self.peer_inputs.pop_input(host.read_time(), |peer| self.replica.is_peer_paused(peer))
        {
            self.handle_input(input, host)?;
        }
        self.replica.advance(host.read_time());
        self.perform_outputs(host)?;
        let status = self.replica.get_status();
        let state = self.serving_gate.limit_state(
            status.state,
            status.committed_size,
            host.get_readable_size(),
        );
        Ok(Status { state, ..status })
    }

    /// When the next turn is due if no input arrives.
    pub fn get_deadline(&self, now: Timestamp) -> Timestamp {
        let has_input = self.peer_inputs.has_input(|peer| self.replica.is_peer_paused(peer));
        if has_input { now } else { self.replica.get_deadline() }
    }

    /// Whether the handover after [`Input::Shutdown`] is over, and its statements are stored.
    pub fn has_stopped(&self, now: Timestamp) -> bool {
        self.stop_at.is_some_and(|stop_at| {
            self.replica.has_stored_statements(stop_at) || now >= stop_at + STORE_TIMEOUT
        })
    }

    fn perform_outputs<Host: ConsensusHost>(&mut self, host: &mut Host) -> Result<(), Host::Error> {
        std::iter::from_fn(|| self.replica.poll_output())
            .try_for_each(|output| host.perform_output(output))
    }
}

/// R1: clients read what the committer has applied, so the node keeps catching up until that reaches
/// the replica's committed size when it started to serve.
#[derive(Default)]
struct ServingGate {
    min_served_size: Option<u64>,
}

impl ServingGate {
    fn limit_state(
        &mut self,
        state: NodeState,
        committed_size: u64,
        applied_size: u64,
    ) -> NodeState {
        self.min_served_size = (state != NodeState::CatchingUp)
            .then(|| self.min_served_size.unwrap_or(committed_size));
        if self.min_served_size > Some(applied_size) { NodeState::CatchingUp } else { state }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_serves_once_the_committer_has_applied_its_catch_up() {
        use NodeState::{Active, CatchingUp, Rejoining};
        let mut gate = ServingGate::default();
        let steps = [
            (CatchingUp, 5, 5, CatchingUp),
            (Rejoining, 10, 5, CatchingUp),
            (Active, 20, 9, CatchingUp),
            (Active, 30, 10, Active),
            (CatchingUp, 30, 30, CatchingUp),
            (Active, 40, 30, CatchingUp),
        ];
        for (state, committed_size, applied_size, expected) in steps {
            assert_eq!(gate.limit_state(state, committed_size, applied_size), expected);
        }
    }
}
