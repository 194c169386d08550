//! One end of a connection.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;

use super::Interface;
use super::interface::Pipe;
use crate::costs::Costs;
use crate::timed::machine::{Thread, Threads};

/// A flight of the TLS handshake, with its key share or its certificate and signature.
const HANDSHAKE_BYTES: usize = 1000;

enum Item<Message> {
    Handshake,
    Message(Message),
    Close,
}

/// The items of a pipe, each with its length.
struct Channel<Message> {
    pipe: Rc<Pipe>,
    items: RefCell<VecDeque<(Item<Message>, usize)>>,
}

impl<Message> Channel<Message> {
    fn new(source: &Rc<Interface>, destination: &Rc<Interface>) -> Rc<Self> {
        Rc::new(Self { pipe: Rc::new(Pipe::new(source, destination)), items: RefCell::default() })
    }

    fn push_item(&self, item: Item<Message>, bytes: usize) {
        self.items.borrow_mut().push_back((item, bytes));
        self.pipe.push_message(bytes as u64);
    }

    /// `Close` stays in the channel.
    fn pop_item(&self) -> Option<(Item<Message>, usize)> {
        let is_ready = |(item, _): &mut _| self.pipe.has_message() && !matches!(item, Item::Close);
        self.items.borrow_mut().pop_front_if(is_ready).inspect(|_| self.pipe.pop_message())
    }
}

/// Dropping it closes the connection.
pub struct Socket<Outbound, Inbound> {
    outbound: Rc<Channel<Outbound>>,
    inbound: Rc<Channel<Inbound>>,
}

impl<Outbound, Inbound> Socket<Outbound, Inbound> {
    pub(super) fn create_pair(
        local: &Rc<Interface>,
        remote: &Rc<Interface>,
    ) -> (Self, Socket<Inbound, Outbound>) {
        let (outbound, inbound) = (Channel::new(local, remote), Channel::new(remote, local));
        let remote_end = Socket { outbound: inbound.clone(), inbound: outbound.clone() };
        (Self { outbound, inbound }, remote_end)
    }

    pub(super) fn get_costs(&self) -> &Costs {
        &self.outbound.pipe.source.machine.profile.costs
    }

    /// Costs no CPU time. What exceeds the socket buffer waits in the sender's memory.
    pub fn push_message(&self, message: Outbound, bytes: usize) {
        self.outbound.push_item(Item::Message(message), bytes);
    }

    pub async fn write_message(&self, thread: &mut Thread<'_>, message: Outbound, bytes: usize) {
        thread.spend_time(self.get_costs().get_write_ns(bytes)).await;
        self.push_message(message, bytes);
    }

    /// Waits until the socket buffer holds everything that was written.
    pub async fn wait_for_space(&self) {
        while !self.outbound.pipe.has_space() {
            self.outbound.pipe.writable.wait_until(None).await;
        }
    }

    /// Waits for a message or the end of the connection.
    pub async fn wait_for_input(&self) {
        while !self.inbound.pipe.has_message() {
            self.inbound.pipe.readable.wait_until(None).await;
        }
    }

    /// Costs no CPU time. Directly after [`Socket::wait_for_input`], `None` means the end.
    pub fn pop_message(&self) -> Option<(Inbound, usize)> {
        self.inbound.pop_item().map(|(item, bytes)| match item {
            Item::Message(message) => (message, bytes),
            Item::Handshake | Item::Close => unreachable!("the handshake is complete"),
        })
    }

    /// Returns the thread that has read the message, or `None` at the end of the connection.
    pub async fn read_message<'threads>(
        &self,
        threads: &'threads Threads,
    ) -> Option<(Inbound, Thread<'threads>)> {
        self.wait_for_input().await;
        let mut thread = threads.acquire_thread().await;
        let (message, bytes) = self.pop_message()?;
        thread.defer_cost(self.get_costs().get_read_ns(bytes));
        Some((message, thread))
    }

    pub(super) fn push_handshake(&self) {
        self.outbound.push_item(Item::Handshake, HANDSHAKE_BYTES);
    }

    pub(super) async fn read_handshake(&self) -> Option<()> {
        self.wait_for_input().await;
        self.inbound.pop_item().map(drop)
    }
}

impl<Outbound, Inbound> Drop for Socket<Outbound, Inbound> {
    fn drop(&mut self) {
        let kept_count = self.outbound.pipe.discard_unsent_messages();
        self.outbound.items.borrow_mut().truncate(kept_count);
        self.outbound.push_item(Item::Close, 1);
    }
}
