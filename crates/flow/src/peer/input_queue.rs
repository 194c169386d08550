//! Shares the consensus thread's time equally among the connections that have inputs waiting.
//!
//! A vote therefore waits neither behind a backlog of batches nor behind a faulty peer's flood of
//! signatures: see `journal/peer-channels.md`.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use nuvale_types::NodeId;

use super::Channel;
use crate::Timestamp;

/// After this time the replica advances, and the driver looks for new inputs.
const MAX_STEP_DURATION: Duration = Duration::from_micros(250);

pub type ConnectionId = (NodeId, Channel);

struct Connection<Input, Permit> {
    /// No chunk is empty. Its permit is dropped with its last input.
    chunks: VecDeque<(std::vec::IntoIter<Input>, Permit)>,
    /// The time that its inputs have taken, plus the share that it left unused while idle.
    used_time: Duration,
}

/// Keeps the order of each connection's inputs.
pub struct InputQueue<Input, Permit> {
    connections: BTreeMap<ConnectionId, Connection<Input, Permit>>,
    /// The connections with inputs, other than that of `step`, by their used time.
    waiting: BTreeSet<(Duration, ConnectionId)>,
    /// The used time of the connection that had the last turn, before that turn.
    current_used_time: Duration,
    step: Option<Step>,
}

#[derive(Clone, Copy)]
struct Step {
    started_at: Timestamp,
    /// Whose input is being handled, and since when.
    connection_id: ConnectionId,
    popped_at: Timestamp,
}

impl<Input, Permit> Default for InputQueue<Input, Permit> {
    fn default() -> Self {
        Self {
            connections: BTreeMap::new(),
            waiting: BTreeSet::new(),
            current_used_time: Duration::ZERO,
            step: None,
        }
    }
}

impl<Input, Permit> InputQueue<Input, Permit> {
    /// Call it between steps.
    pub fn push_inputs(&mut self, connection_id: ConnectionId, inputs: Vec<Input>, permit: Permit) {
        assert!(
            self.step.is_none() && !inputs.is_empty(),
            "expected inputs, and no step in progress"
        );
        let idle = Connection { chunks: VecDeque::new(), used_time: Duration::ZERO };
        let connection = self.connections.entry(connection_id).or_insert(idle);
        if connection.chunks.is_empty() {
            connection.used_time = connection.used_time.max(self.current_used_time);
            self.waiting.insert((connection.used_time, connection_id));
        }
        connection.chunks.push_back((inputs.into_iter(), permit));
    }

    /// Between steps: whether an input of a peer that is not paused waits.
    pub fn has_input(&self, is_paused: impl Fn(NodeId) -> bool) -> bool {
        self.find_next_turn(is_paused).is_some()
    }

    fn find_next_turn(
        &self,
        is_paused: impl Fn(NodeId) -> bool,
    ) -> Option<(Duration, ConnectionId)> {
        self.waiting.iter().copied().find(|&(_, (peer, _))| !is_paused(peer))
    }

    /// A step calls this until it returns `None`. The time between two calls is charged to the input
    /// that the first one returned.
    pub fn pop_input(
        &mut self,
        now: Timestamp,
        is_paused: impl Fn(NodeId) -> bool,
    ) -> Option<Input> {
        let started_at = self.step.map_or(now, |step| step.started_at);
        self.charge_last_input(now);
        if now >= started_at + MAX_STEP_DURATION {
            return None;
        }
        let (used_time, connection_id) = self.find_next_turn(is_paused)?;
        self.waiting.remove(&(used_time, connection_id));
        // A paused connection saves up no time.
        self.current_used_time = self.current_used_time.max(used_time);
        self.get_connection(connection_id).used_time = self.current_used_time;
        self.step = Some(Step { started_at, connection_id, popped_at: now });
        let chunks = &mut self.get_connection(connection_id).chunks;
        let input = chunks[0].0.next();
        chunks.pop_front_if(|(inputs, _)| inputs.len() == 0);
        input
    }

    fn charge_last_input(&mut self, now: Timestamp) {
        let Some(Step { connection_id, popped_at, .. }) = self.step.take() else { return };
        let connection = self.get_connection(connection_id);
        connection.used_time += now.saturating_sub(popped_at);
        let turn = (!connection.chunks.is_empty()).then_some((connection.used_time, connection_id));
        self.waiting.extend(turn);
    }

    fn get_connection(&mut self, connection_id: ConnectionId) -> &mut Connection<Input, Permit> {
        self.connections.get_mut(&connection_id).expect("push_inputs has created it")
    }
}

#[cfg(test)]
mod tests {
    use std::rc::Rc;

    use super::*;

    const BATCHES: ConnectionId = (NodeId(0), Channel::Payload);
    const VOTES: ConnectionId = (NodeId(1), Channel::Control);

    /// Each input is the number of microseconds that it takes.
    fn run_step<Permit>(queue: &mut InputQueue<u64, Permit>) -> Vec<u64> {
        let mut now = Timestamp::ZERO;
        let handle_next =
            || queue.pop_input(now, |_| false).inspect(|us| now += Duration::from_micros(*us));
        std::iter::from_fn(handle_next).collect()
    }

    #[test]
    fn cheap_inputs_overtake_a_backlog_of_expensive_ones() {
        let mut queue = InputQueue::default();
        queue.push_inputs(BATCHES, vec![150, 151, 152, 153], ());
        assert_eq!(run_step(&mut queue), [150, 151]);
        assert!(queue.has_input(|_| false));
        queue.push_inputs(VOTES, vec![1, 2, 3], ());
        assert_eq!(run_step(&mut queue), [1, 2, 3, 152, 153]);
        assert!(!queue.has_input(|_| false));
    }

    #[test]
    fn an_idle_connection_saves_up_no_time() {
        let mut queue = InputQueue::default();
        queue.push_inputs(VOTES, vec![10; 9], ());
        run_step(&mut queue);
        queue.push_inputs(BATCHES, vec![20, 21], ());
        queue.push_inputs(VOTES, vec![1], ());
        assert_eq!(run_step(&mut queue), [20, 1, 21]);
    }

    #[test]
    fn a_paused_peer_keeps_its_inputs_delays_no_other_and_saves_up_no_time() {
        let (mut queue, is_paused) = (InputQueue::default(), |peer| peer == BATCHES.0);
        queue.push_inputs(BATCHES, vec![20, 21], ());
        assert!(!queue.has_input(is_paused));
        queue.push_inputs(VOTES, vec![100, 10], ());
        let inputs = [0, 100, 110].map(|us| queue.pop_input(Duration::from_micros(us), is_paused));
        assert_eq!(inputs, [Some(100), Some(10), None]);
        queue.push_inputs(VOTES, vec![1], ());
        assert_eq!(run_step(&mut queue), [20, 1, 21]);
    }

    #[test]
    fn a_permit_is_held_until_the_last_input_of_its_chunk() {
        let (mut queue, permit) = (InputQueue::default(), Rc::new(()));
        queue.push_inputs(VOTES, vec![1000, 1000], permit.clone());
        for expected_count in [2, 1] {
            run_step(&mut queue);
            assert_eq!(Rc::strong_count(&permit), expected_count);
        }
    }
}
