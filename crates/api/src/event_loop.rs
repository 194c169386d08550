//! What one thread waits for: its sockets, messages from other threads, and a deadline.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::{Events, Poll, Waker};
pub use mio::{Registry, Token};
use parking_lot::Mutex;

/// Of the waker and the timer.
const INTERNAL_TOKEN: Token = Token(usize::MAX);
const MAX_EVENTS_PER_TURN: usize = 1024;

struct Queue<Message> {
    messages: Vec<Message>,
    is_owner_blocked: bool,
    is_closed: bool,
}

/// Sends messages to an [`EventLoop`]. The senders bound their number. A message costs a system call
/// only if the loop is blocked.
pub struct Mailbox<Message>(Arc<(Mutex<Queue<Message>>, Waker)>);

impl<Message> Clone for Mailbox<Message> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<Message> Mailbox<Message> {
    /// Drops `message` if the loop has ended.
    pub fn send_message(&self, message: Message) {
        let (mut queue, waker) = (self.0.0.lock(), &self.0.1);
        if queue.is_closed {
            return;
        }
        queue.messages.push(message);
        if std::mem::take(&mut queue.is_owner_blocked) {
            drop(queue);
            waker.wake().expect("the waker's descriptor is open");
        }
    }
}

/// A socket has become ready. It is reported again only after an operation on it has had to wait.
#[derive(Clone, Copy, Debug)]
pub struct Readiness {
    pub token: Token,
    pub is_readable: bool,
    pub is_writable: bool,
    pub is_closed: bool,
    pub has_urgent_data: bool,
    /// The connection has ended in both directions, for example by a reset.
    pub has_failed: bool,
}

pub enum LoopEvent<Message> {
    Message(Message),
    Socket(Readiness),
}

pub struct EventLoop<Message> {
    poll: Poll,
    events: Events,
    mailbox: Mailbox<Message>,
    #[cfg(target_os = "linux")]
    timer: crate::timer::TimerDescriptor,
}

impl<Message> EventLoop<Message> {
    pub fn new() -> io::Result<Self> {
        let poll = Poll::new()?;
        let queue = Queue { messages: Vec::new(), is_owner_blocked: false, is_closed: false };
        Ok(Self {
            mailbox: Mailbox(Arc::new((
                queue.into(),
                Waker::new(poll.registry(), INTERNAL_TOKEN)?,
            ))),
            events: Events::with_capacity(MAX_EVENTS_PER_TURN),
            #[cfg(target_os = "linux")]
            timer: crate::timer::TimerDescriptor::register(poll.registry(), INTERNAL_TOKEN)?,
            poll,
        })
    }

    pub fn get_mailbox(&self) -> Mailbox<Message> {
        self.mailbox.clone()
    }

    pub fn get_registry(&self) -> &Registry {
        self.poll.registry()
    }

    /// Adds all that is ready to `events`. Blocks until there is something, or at most until `deadline`.
    pub fn wait_for_events(
        &mut self,
        deadline: Option<Instant>,
        events: &mut Vec<LoopEvent<Message>>,
    ) {
        let is_due = deadline.is_some_and(|deadline| deadline <= Instant::now());
        let must_block = {
            let mut queue = self.mailbox.0.0.lock();
            queue.is_owner_blocked = !is_due && queue.messages.is_empty();
            queue.is_owner_blocked
        };
        let timeout = match must_block {
            true => deadline.and_then(|deadline| self.prepare_timeout(deadline)),
            false => Some(Duration::ZERO),
        };
        if let Err(error) = self.poll.poll(&mut self.events, timeout) {
            assert_eq!(error.kind(), io::ErrorKind::Interrupted, "cannot poll: {error}");
        }
        let mut queue = self.mailbox.0.0.lock();
        queue.is_owner_blocked = false;
        events.extend(queue.messages.drain(..).map(LoopEvent::Message));
        drop(queue);
        events.extend(self.events.iter().filter(|event| event.token() != INTERNAL_TOKEN).map(
            |event| {
                LoopEvent::Socket(Readiness {
                    token: event.token(),
                    is_readable: event.is_readable(),
                    is_writable: event.is_writable(),
                    is_closed: event.is_read_closed() || event.is_error(),
                    has_urgent_data: event.is_priority(),
                    has_failed: event.is_error(),
                })
            },
        ));
    }

    /// Returns the timeout for the poll, which has a resolution of 1 ms.
    fn prepare_timeout(&mut self, deadline: Instant) -> Option<Duration> {
        cfg_select! {
            target_os = "linux" => {
                self.timer.expire_by(deadline);
                None
            }
            _ => Some(deadline.saturating_duration_since(Instant::now())),
        }
    }
}

impl<Message> Drop for EventLoop<Message> {
    fn drop(&mut self) {
        let closed = Queue { messages: Vec::new(), is_owner_blocked: false, is_closed: true };
        let queue = std::mem::replace(&mut *self.mailbox.0.0.lock(), closed);
        drop(queue);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_message_from_another_thread_is_missed() {
        let (mut event_loop, mut events) = (EventLoop::new().unwrap(), Vec::new());
        let mailbox = event_loop.get_mailbox();
        std::thread::spawn(move || (0..100_000).for_each(|index| mailbox.send_message(index)));
        while events.len() < 100_000 {
            event_loop.wait_for_events(None, &mut events);
        }
        assert!(matches!(events.last(), Some(LoopEvent::Message(99_999))));
    }

    #[test]
    fn an_earlier_deadline_replaces_a_later_one() {
        let (mut event_loop, mut events) = (EventLoop::<()>::new().unwrap(), Vec::new());
        event_loop.prepare_timeout(Instant::now() + Duration::from_secs(86_400));
        for _ in 0..3 {
            event_loop
                .wait_for_events(Some(Instant::now() + Duration::from_micros(200)), &mut events);
        }
        assert!(events.is_empty());
    }
}
