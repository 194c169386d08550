//! Reads after an append, range reads and tail subscribers, each under a `nuvale_flow::Request`.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use nuvale_flow::limits::LONG_POLL_WAIT;
use nuvale_flow::{Request, RequestAction, RequestOptions, Target};

use super::channel::Client;
use crate::timed::executor::{Queue, draw_random, read_time, round_to_tick, sleep_for, spawn_task};
use crate::timed::protocol::{Caller, Method};

const RESUBSCRIBE_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
pub enum ReadKind {
    AfterAppend,
    Random,
}

/// Returns the number of leaves in the page, or `None` if the request fails.
pub async fn read_page(
    client: &Rc<Client>,
    from_position: u64,
    max_count: u64,
    min_size: u64,
) -> Option<u64> {
    let session = &client.session;
    let options = RequestOptions {
        client_id: if let Caller::Member(member_id) = session.caller { member_id.0 } else { 0 },
        timeout: session.process.recorder.timeout,
        wait: if min_size > session.known_size.get() { LONG_POLL_WAIT } else { Duration::ZERO },
        random_seed: draw_random(),
    };
    let mut request = Request::new(&session.router, Target::Default, options, read_time());
    let (mut attempts, results) = (BTreeMap::new(), Rc::new(Queue::default()));
    loop {
        while let Some(action) = request.poll_action(read_time()) {
            match action {
                RequestAction::Start(node_id) => {
                    let (client, results) = (client.clone(), results.clone());
                    let attempt = spawn_task(async move {
                        let method = Method::Read { from_position, max_count };
                        results.push_item((
                            node_id,
                            client.call_node(node_id, min_size, method).await,
                        ));
                    });
                    attempts.insert(node_id, attempt);
                }
                RequestAction::Cancel(node_id) => drop(attempts.remove(&node_id)),
                RequestAction::DropConnection(node_id) => client.discard_connection(node_id),
                RequestAction::Fail(_) => return None,
            }
        }
        results.wait_until(Some(round_to_tick(request.get_wake_time()))).await;
        match results.pop_item().filter(|(node_id, _)| attempts.remove(node_id).is_some()) {
            Some((node_id, Ok(reply))) => {
                for unresponsive in request.handle_success(node_id, read_time()) {
                    client.discard_connection(unresponsive);
                }
                return Some(reply.page.leaf_count);
            }
            Some((node_id, Err(failure))) => request.handle_failure(node_id, failure, read_time()),
            None => {}
        }
    }
}

/// Reads up to the end of the ledger. Returns `None` if a request fails.
async fn read_range(client: &Rc<Client>, mut position: u64, leaf_count: u64) -> Option<()> {
    let end = position + leaf_count;
    loop {
        let page_length = read_page(client, position, end - position, 0).await?;
        position += page_length;
        if page_length == 0 || position >= end.min(client.session.known_size.get()) {
            return Some(());
        }
    }
}

pub fn spawn_read(client: &Rc<Client>, kind: ReadKind, from_position: u64, leaf_count: u64) {
    let (client, started_at) = (client.clone(), read_time());
    let recorder = client.session.process.recorder.clone();
    recorder.pending_count.update(|count| count + 1);
    let task = spawn_task(async move {
        let has_failed = read_range(&client, from_position, leaf_count).await.is_none();
        let min_latency = if has_failed { recorder.timeout } else { Duration::ZERO };
        let observed = &mut recorder.measurements.borrow_mut().observed;
        observed.failed_read_count += u64::from(has_failed);
        let latencies = match kind {
            ReadKind::AfterAppend => &mut observed.reads_after_append,
            ReadKind::Random => &mut observed.random_reads,
        };
        latencies.record_ns((read_time() - started_at).max(min_latency).as_nanos() as u64, 1);
        recorder.pending_count.update(|count| count - 1);
    });
    task.detach();
}

/// Never returns.
pub async fn follow_tail(client: Rc<Client>) {
    let recorder = client.session.process.recorder.clone();
    let mut position = client.session.known_size.get();
    loop {
        // A long poll also times out on an idle cluster.
        let page_length = match read_page(&client, position, u64::MAX, position + 1).await {
            None => read_page(&client, position, u64::MAX, 0).await,
            page_length => page_length,
        };
        if page_length.is_none() {
            recorder.measurements.borrow_mut().observed.failed_read_count += 1;
            sleep_for(RESUBSCRIBE_DELAY).await;
        }
        recorder.measurements.borrow_mut().observed.tail_entry_count += page_length.unwrap_or(0);
        position += page_length.unwrap_or(0);
    }
}
