//! The threads that read batches or committed blocks from peers, and hash and verify them.
//!
//! A wake-up for one batch costs more than verifying it, and a follower needs no batch before its block.
//! A follower's thread therefore pauses after each turn, until a block waits for a batch. The sockets
//! collect what arrives meanwhile. See `journal/append-budget.md`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use nuvale_api::event_loop::{EventLoop, LoopEvent, Mailbox};
use nuvale_consensus::Status;
use nuvale_types::NodeId;
use parking_lot::{Condvar, Mutex};

use crate::driver::DriverMessage;
use crate::peer::{OpenConnection, PeerReaders};

/// The longest time from the start of a turn to the end of its pause.
const TURN_INTERVAL: Duration = Duration::from_micros(1500);

#[derive(Clone, Copy, Default)]
struct DemandState {
    is_follower: bool,
    /// Counts the turns of the consensus thread after which it needed batches.
    request_count: u64,
}

/// Tells the payload threads when the consensus thread needs batches at once.
#[derive(Clone)]
pub struct BatchDemand {
    node_id: NodeId,
    shared: Arc<(Mutex<DemandState>, Condvar)>,
}

impl BatchDemand {
    pub fn new(node_id: NodeId) -> Self {
        Self { node_id, shared: Arc::default() }
    }

    /// Call it after each turn of the consensus thread.
    pub fn publish_status(&self, status: &Status) {
        self.publish_demand(status.leader_id != self.node_id, status.has_pending_blocks);
    }

    fn publish_demand(&self, is_follower: bool, has_pending_blocks: bool) {
        let (state, requested) = &*self.shared;
        let is_request = has_pending_blocks || !is_follower;
        let mut state = state.lock();
        state.is_follower = is_follower;
        state.request_count += u64::from(is_request);
        drop(state);
        if is_request {
            requested.notify_all();
        }
    }

    fn get_request_count(&self) -> u64 {
        self.shared.0.lock().request_count
    }

    /// Returns at `deadline`, or once there is a request after the first `request_count`.
    fn wait_for_request(&self, request_count: u64, deadline: Instant) {
        let (state, requested) = &*self.shared;
        let must_wait =
            |state: &mut DemandState| state.is_follower && state.request_count == request_count;
        requested.wait_while_until(&mut state.lock(), must_wait, deadline);
    }
}

/// A loop without a `demand` never pauses.
pub fn run_payload_loop(
    mut event_loop: EventLoop<Option<OpenConnection>>,
    driver: &Mailbox<DriverMessage>,
    demand: Option<BatchDemand>,
) -> ! {
    let (mut readers, mut events) =
        (PeerReaders::with_mailbox(event_loop.get_mailbox()), Vec::new());
    loop {
        event_loop.wait_for_events(readers.get_deadline(), &mut events);
        let start_time = Instant::now();
        for event in events.drain(..) {
            match event {
                LoopEvent::Message(None) => {}
                LoopEvent::Message(Some(connection)) => {
                    readers.add_connection(connection, event_loop.get_registry())
                }
                LoopEvent::Socket(readiness) => readers.handle_readiness(readiness),
            }
        }
        // A delivery causes a turn of the consensus thread, which repeats a request that is still open.
        let mut request_count = None;
        readers.read_connections(|inputs| {
            request_count = demand.as_ref().map(BatchDemand::get_request_count);
            driver.send_message(DriverMessage::PeerInputs(inputs));
        });
        if let Some((demand, request_count)) = demand.as_ref().zip(request_count)
            && !readers.is_relay()
            && readers.get_deadline().is_none()
        {
            demand.wait_for_request(request_count, start_time + TURN_INTERVAL);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_follower_without_a_pending_block_pauses() {
        let (demand, pause) = (BatchDemand::new(NodeId(0)), Duration::from_millis(20));
        for (is_follower, has_pending_blocks) in [(true, true), (false, false)] {
            demand.publish_demand(true, false);
            let request_count = demand.get_request_count();
            let deadline = Instant::now() + pause;
            demand.wait_for_request(request_count, deadline);
            assert!(Instant::now() >= deadline);

            let deadline = Instant::now() + Duration::from_secs(60);
            std::thread::scope(|scope| {
                scope.spawn(|| demand.wait_for_request(request_count, deadline));
                std::thread::sleep(pause);
                demand.publish_demand(is_follower, has_pending_blocks);
            });
            assert!(Instant::now() < deadline);
        }
    }
}
