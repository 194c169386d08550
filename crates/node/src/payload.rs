//! The threads that read batches or committed blocks from peers, and hash and verify them.
//!
//! A wake-up for one batch costs more than verifying it, and a follower needs no batch before its block.
//! A follower's thread therefore leaves a batch in its socket until a block waits for one, and then takes
//! all that have arrived. See `journal/append-budget.md`.

use std::time::{Duration, Instant};

use nuvale_api::event_loop::{EventLoop, LoopEvent, Mailbox};

use crate::batch_demand::BatchDemand;
use crate::driver::DriverMessage;
use crate::peer::{PeerReaders, Reader};

/// The longest time for which a batch stays unread. Under load, the verification of a block's batches
/// then overlaps with their arrival.
const MAX_READ_DELAY: Duration = Duration::from_micros(1500);

/// A loop without a `demand` reads committed blocks: at once, and at a low priority.
pub fn run_payload_loop(
    mut event_loop: EventLoop<Option<Box<Reader>>>,
    driver: &Mailbox<DriverMessage>,
    demand: Option<BatchDemand>,
) -> ! {
    if demand.is_none() {
        nuvale_storage::lower_thread_priority();
    }
    let (mut readers, mut events) = (PeerReaders::default(), Vec::new());
    loop {
        let deadline = readers.get_deadline();
        event_loop.wait_for_events(deadline, &mut events);
        // A thread with unread data is behind, and other nodes wait for a relay.
        if let Some(demand) = demand.as_ref().filter(|_| deadline.is_none() && !readers.is_relay())
            && demand.wait_until_urgent(MAX_READ_DELAY)
        {
            event_loop.wait_for_events(Some(Instant::now()), &mut events);
        }
        for event in events.drain(..) {
            match event {
                LoopEvent::Message(None) => {}
                LoopEvent::Message(Some(reader)) => {
                    readers.add_reader(reader, event_loop.get_registry())
                }
                LoopEvent::Socket(readiness) => readers.handle_readiness(readiness),
            }
        }
        readers.read_connections(|inputs| driver.send_message(DriverMessage::PeerInputs(inputs)));
        readers.move_readers(event_loop.get_registry(), |reader| {
            driver.send_message(DriverMessage::InlineReader(reader))
        });
    }
}
