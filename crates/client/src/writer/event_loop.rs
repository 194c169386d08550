//! The few threads that run all writers of a process.
//!
//! A turn takes everything that is ready, and runs each affected writer once. Tokio keeps what is rare:
//! connecting, queries and epoch proofs.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::{Duration, Instant};
use std::{io, thread};

use foldhash::HashMap;
use nuvale_api::event_loop::{EventLoop, LoopEvent, Mailbox, Readiness, Registry, Token};
use nuvale_api::process_local::ProcessLocal;
use parking_lot::Mutex;

const CORES_PER_THREAD: usize = 2;
const MAX_THREAD_COUNT: usize = 8;
/// A thread with several busy writers sleeps between its turns, so that callers and nodes need not wake it.
const TURN_INTERVAL_PER_WRITER: Duration = Duration::from_micros(1);
const MIN_TURN_INTERVAL: Duration = Duration::from_micros(150);
const MAX_TURN_INTERVAL: Duration = Duration::from_micros(500);

pub(super) trait Task: Send {
    fn handle_readiness(&mut self, readiness: Readiness);

    /// Does everything that is due.
    fn run_turn(&mut self, registry: &Registry) -> TaskState;
}

pub(super) enum TaskState {
    /// Until its sockets are ready, it is woken, or this time.
    Waiting(Option<Instant>),
    Finished,
}

/// A task to start, or none to wake the one with this token.
type Message = (Token, Option<Box<dyn Task>>);

#[derive(Clone)]
pub(super) struct TaskHandle {
    mailbox: Mailbox<Message>,
    /// For all sockets of the task.
    pub token: Token,
}

#[derive(Default)]
struct Threads {
    max_count: usize,
    mailboxes: Vec<Mailbox<Message>>,
    task_count: usize,
}

impl TaskHandle {
    /// Assigns the threads in turn, and starts each at its first use.
    pub fn allocate() -> io::Result<Self> {
        static THREADS: ProcessLocal<Mutex<Option<Threads>>> = ProcessLocal::new();
        let mut threads = THREADS.get_value().lock();
        let threads = threads.get_or_insert_with(|| {
            let core_count = thread::available_parallelism().map_or(1, usize::from);
            let max_count =
                (core_count / CORES_PER_THREAD).clamp(core_count.min(2), MAX_THREAD_COUNT);
            Threads { max_count, ..Threads::default() }
        });
        let index = threads.task_count % threads.max_count;
        if index == threads.mailboxes.len() {
            let event_loop = EventLoop::new()?;
            let mailbox = event_loop.get_mailbox();
            thread::Builder::new().name("nuvale-writer".into()).spawn(|| run_tasks(event_loop))?;
            threads.mailboxes.push(mailbox);
        }
        threads.task_count += 1;
        Ok(Self { mailbox: threads.mailboxes[index].clone(), token: Token(threads.task_count) })
    }

    pub fn start_task(&self, task: impl Task + 'static) {
        self.mailbox.send_message((self.token, Some(Box::new(task))));
    }

    pub fn wake_task(&self) {
        self.mailbox.send_message((self.token, None));
    }
}

struct Slot {
    task: Box<dyn Task>,
    /// Its earliest entry in the timer heap.
    wake_time: Option<Instant>,
}

fn run_tasks(mut event_loop: EventLoop<Message>) -> ! {
    let mut slots = HashMap::<Token, Slot>::default();
    let mut timers = BinaryHeap::<Reverse<(Instant, Token)>>::new();
    let (mut events, mut due_tokens) = (Vec::new(), Vec::new());
    loop {
        event_loop.wait_for_events(timers.peek().map(|Reverse((time, _))| *time), &mut events);
        let now = Instant::now();
        due_tokens.extend(events.drain(..).map(|event| match event {
            LoopEvent::Message((token, task)) => {
                slots.extend(task.map(|task| (token, Slot { task, wake_time: None })));
                token
            }
            LoopEvent::Socket(readiness) => {
                slots
                    .entry(readiness.token)
                    .and_modify(|slot| slot.task.handle_readiness(readiness));
                readiness.token
            }
        }));
        while let Some(&Reverse((time, token))) = timers.peek().filter(|timer| timer.0.0 <= now) {
            timers.pop();
            let armed = slots
                .get_mut(&token)
                .and_then(|slot| slot.wake_time.take_if(|armed| *armed == time));
            due_tokens.extend(armed.map(|_| token));
        }
        due_tokens.sort_unstable();
        due_tokens.dedup();
        let is_busy = due_tokens.len() > 1;
        for token in due_tokens.drain(..) {
            let Some(slot) = slots.get_mut(&token) else { continue };
            // A panic in one writer's callback must not end the others.
            match catch_unwind(AssertUnwindSafe(|| slot.task.run_turn(event_loop.get_registry()))) {
                Ok(TaskState::Waiting(Some(time)))
                    if slot.wake_time.is_none_or(|armed| time < armed) =>
                {
                    slot.wake_time = Some(time);
                    timers.push(Reverse((time, token)));
                }
                Ok(TaskState::Waiting(_)) => {}
                Ok(TaskState::Finished) | Err(_) => drop(slots.remove(&token)),
            }
        }
        if is_busy {
            let interval = (TURN_INTERVAL_PER_WRITER * slots.len() as u32)
                .clamp(MIN_TURN_INTERVAL, MAX_TURN_INTERVAL);
            thread::sleep(interval.saturating_sub(now.elapsed()));
        }
    }
}
