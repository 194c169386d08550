//! The task of a keyed writer: performs the actions of its queue.

use std::pin::pin;
use std::sync::Arc;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use nuvale_flow::{KeyAction, Timestamp};
use nuvale_types::envelope::KEYED_STREAM_ID;
use nuvale_types::{MemberId, StreamKey};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::sleep_until;

use super::lookups::run_lookup;
use super::originals::read_originals;
use super::shared::SharedQueue;
use super::single_stream::Rounds;
use crate::Client;
use crate::clock::convert_to_instant;
use crate::writer::{KeyedOutcomes, KeyedSender, TaskHandle};

/// Of one writer, apart from those that have stalled.
const MAX_CONCURRENT_READS: usize = 8;

/// The runtime may drop the task at any time, even before its first poll.
struct ShutdownGuard(Arc<SharedQueue>);

impl Drop for ShutdownGuard {
    fn drop(&mut self) {
        self.0.shut_down();
    }
}

pub(super) fn start_driver(
    client: Client,
    member_id: MemberId,
    task: TaskHandle,
) -> Arc<SharedQueue> {
    let is_single_stream = client.cluster().get_committee().find_keyed_streams().is_none();
    let (sender, receiver) = is_single_stream.then(mpsc::unbounded_channel).unzip();
    let queue = Arc::new(SharedQueue::new(client, member_id, sender));
    let guard = ShutdownGuard(queue.clone());
    tokio::spawn(async move {
        let queue = &guard.0;
        if let Some(mut receiver) = receiver {
            let stream = StreamKey { member_id, stream_id: KEYED_STREAM_ID };
            let rounds = Rounds::new(queue.client.clone(), stream, queue.failure.clone());
            let Some(requests) = Box::pin(rounds.run(&mut receiver)).await else { return };
            queue.adopt_requests(requests, receiver);
        }
        perform_actions(queue, task).await;
    });
    queue
}

/// Ends once the writer is dropped and every entry has its outcome.
async fn perform_actions(queue: &Arc<SharedQueue>, task: TaskHandle) {
    let owner = queue.clone();
    let deliver_outcomes =
        move |KeyedOutcomes { outcomes, group_interval, get_cause }: KeyedOutcomes| {
            owner.update_queue(get_cause, |queue| {
                queue.set_group_interval(group_interval);
                outcomes
                    .into_iter()
                    .for_each(|(id, outcome)| queue.handle_append_outcome(id, outcome));
            });
        };
    let sender =
        KeyedSender::start(&queue.client, queue.member_id, task, Box::new(deliver_outcomes));
    let read_permits = Semaphore::new(MAX_CONCURRENT_READS);
    let (mut actions, mut operations) = (Vec::new(), FuturesUnordered::new());
    let (mut timer, mut timer_time) =
        (pin!(sleep_until(convert_to_instant(Timestamp::ZERO))), Timestamp::MAX);
    while let Some(wake_time) = queue.take_actions(&mut actions) {
        for action in actions.drain(..) {
            match action {
                KeyAction::LookUp { lookup_id, kind, digests } => {
                    operations.push(run_lookup(queue, lookup_id, kind, digests).boxed())
                }
                KeyAction::Append(entries) => {
                    if !sender.push_entries(entries) {
                        return;
                    }
                }
                KeyAction::ReadOriginals(uses) => {
                    operations.push(read_originals(queue, &read_permits, uses).boxed())
                }
                KeyAction::ChangeOrigin => sender.change_origin(),
            }
        }
        // A turn that is too early costs less than moving the timer for each deadline.
        if wake_time < timer_time {
            timer_time = wake_time;
            timer.as_mut().reset(convert_to_instant(wake_time));
        }
        tokio::select! {
            biased;
            Some(()) = operations.next() => {}
            () = queue.wake_signal.notified() => {}
            () = &mut timer, if timer_time < Timestamp::MAX => timer_time = Timestamp::MAX,
        }
    }
}
