//! The threads that read batches or committed blocks from peers, and hash and verify them.

use nuvale_api::event_loop::{EventLoop, LoopEvent, Mailbox};

use crate::driver::DriverMessage;
use crate::peer::{OpenConnection, PeerReaders};

pub fn run_payload_loop(
    mut event_loop: EventLoop<Option<OpenConnection>>,
    driver: &Mailbox<DriverMessage>,
) -> ! {
    let (mut readers, mut events) =
        (PeerReaders::with_mailbox(event_loop.get_mailbox()), Vec::new());
    loop {
        event_loop.wait_for_events(readers.get_deadline(), &mut events);
        for event in events.drain(..) {
            match event {
                LoopEvent::Message(None) => {}
                LoopEvent::Message(Some(connection)) => {
                    readers.add_connection(connection, event_loop.get_registry())
                }
                LoopEvent::Socket(readiness) => readers.handle_readiness(readiness),
            }
        }
        readers.read_connections(|inputs| driver.send_message(DriverMessage::PeerInputs(inputs)));
    }
}
