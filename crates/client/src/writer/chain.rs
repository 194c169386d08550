//! Calls that wait for space in the queue. They take turns in the order in which they start.

use std::pin::{Pin, pin};
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, MaybeDone, maybe_done};
use nuvale_flow::Timestamp;
use tokio::sync::OwnedMutexGuard;
use tokio::task::unconstrained;
use tokio::time::timeout_at;

use super::inbox::{Admission, Inbox, Recipient};
use super::{PendingAppend, attach_future};
use crate::clock::{convert_to_instant, read_time};
use crate::{AppendError, CommittedEntry, Error};

/// A waiting call checks this often per timeout whether its caller has kept polling it.
const CHECKS_PER_TIMEOUT: u32 = 4;

/// What restarts the timeout of a waiting call.
#[derive(Clone, Copy, PartialEq, Eq)]
enum TimeoutRestart {
    Never,
    /// A pause of the caller, during which the caller's earlier calls could not proceed either.
    OnPause,
}

/// Appends one input without a gap: after an entry has timed out, the later ones commit only if it does.
/// The writer's later calls wait until the chain is dropped.
pub struct AppendChain {
    inbox: Arc<Inbox>,
    turn: MaybeDone<BoxFuture<'static, OwnedMutexGuard<u64>>>,
    call_index: u64,
    /// Assigned with the turn.
    chain_id: Option<u64>,
    is_entry_limit_confirmed: bool,
    /// False for a single call that only waits for its turn.
    has_chained_entry: bool,
    /// Whether the newest entry has not reached the inbox, so that dropping the chain cancels it.
    has_waiting_entry: bool,
    /// Why an entry was not queued. Every later one is rejected too.
    failure: Option<Error>,
}

impl AppendChain {
    pub(super) fn new(inbox: Arc<Inbox>) -> Self {
        let call_index = inbox.open_chain();
        let mut turn = match inbox.turn.clone().try_lock_owned() {
            Ok(guard) => MaybeDone::Done(guard),
            Err(_) => maybe_done(unconstrained(inbox.turn.clone().lock_owned()).boxed()),
        };
        // The first poll joins the lock's queue.
        (&mut turn).now_or_never();
        Self {
            inbox,
            turn,
            call_index,
            chain_id: None,
            is_entry_limit_confirmed: false,
            has_chained_entry: false,
            has_waiting_entry: false,
            failure: None,
        }
    }

    /// Like [`super::StreamWriter::append_when_ready`], for the next entry of the chain. Each entry has its own
    /// timeout from its call, so an input of any length succeeds.
    ///
    /// If the call is cancelled, the chain's next entry replaces `payload`.
    pub fn append_when_ready(&mut self, payload: Bytes) -> impl Future<Output = PendingAppend> {
        // The chain already precedes later calls, so a future that is never polled counts as cancelled.
        (self.has_waiting_entry, self.has_chained_entry) = (true, true);
        self.append_next_entry(payload)
    }

    async fn append_next_entry(&mut self, payload: Bytes) -> PendingAppend {
        let deadline = self.wait_for_admission(Some(payload.len()), TimeoutRestart::OnPause).await;
        self.queue_entry(payload, deadline, self.chain_id)
    }

    /// Appends one entry that is independent of the chain's others. Its timeout includes the whole
    /// wait for space.
    pub fn append_within_timeout(
        mut self,
        payload: Bytes,
    ) -> impl Future<Output = Result<CommittedEntry, AppendError>> {
        self.has_waiting_entry = true;
        self.append_last_entry(payload)
    }

    async fn append_last_entry(mut self, payload: Bytes) -> Result<CommittedEntry, AppendError> {
        let inbox = self.inbox.clone();
        let deadline = self.wait_for_admission(Some(payload.len()), TimeoutRestart::Never).await;
        let pending = self.queue_entry(payload, deadline, None);
        // The writer ends entries in order, and an earlier one may have a later deadline.
        let is_postponed = inbox.get_last_deadline() > deadline;
        drop(self);
        if !is_postponed {
            return pending.await;
        }
        let outcome = timeout_at(convert_to_instant(deadline), pending).await;
        outcome.unwrap_or_else(|_| Err(AppendError::Unknown(inbox.build_timeout_error())))
    }

    pub(super) async fn append_single_entry(mut self, payload: Bytes) -> PendingAppend {
        self.has_waiting_entry = true;
        let deadline = self.wait_for_admission(Some(payload.len()), TimeoutRestart::OnPause).await;
        self.queue_entry(payload, deadline, None)
    }

    /// For entries that were given space when the call with `call_index` started.
    pub(super) async fn wait_for_turn(&mut self, call_index: u64) -> Admission<'_> {
        self.call_index = call_index;
        let deadline = self.wait_for_admission(None, TimeoutRestart::OnPause).await;
        self.get_admission(deadline, None)
    }

    /// Waits for the turn, and for space for an entry of `length`. Returns the deadline, and sets `failure`
    /// if that passes.
    async fn wait_for_admission(
        &mut self,
        length: Option<usize>,
        restart: TimeoutRestart,
    ) -> Timestamp {
        let (inbox, interval) = (self.inbox.clone(), self.inbox.timeout / CHECKS_PER_TIMEOUT);
        let mut deadline = read_time() + inbox.timeout;
        if self.failure.is_some() {
            return deadline;
        }
        self.failure = {
            let mut admission = pin!(self.wait_for_turn_and_space(length));
            loop {
                let check_time = deadline.min(read_time() + interval);
                let result = timeout_at(convert_to_instant(check_time), &mut admission).await;
                let now = read_time();
                if restart == TimeoutRestart::OnPause && now > check_time + interval {
                    deadline = now + inbox.timeout;
                }
                match result {
                    Ok(result) => break result.err(),
                    Err(_) if now >= deadline => break Some(inbox.build_timeout_error()),
                    Err(_) => {}
                }
            }
        };
        deadline
    }

    async fn wait_for_turn_and_space(&mut self, length: Option<usize>) -> Result<(), Error> {
        (&mut self.turn).await;
        let chain_count = Pin::new(&mut self.turn).output_mut().expect("the chain has its turn");
        self.chain_id.get_or_insert_with(|| {
            **chain_count += 1;
            **chain_count
        });
        let Some(length) = length else { return Ok(()) };
        let client = &self.inbox.client;
        let is_allowed = || length <= client.cluster().get_max_entry_bytes();
        if !self.is_entry_limit_confirmed && !self.inbox.has_fixed_sequences && !is_allowed() {
            // The operators may have raised the limit since the last response of a node.
            Box::pin(client.fetch_epochs_until(is_allowed)).await?;
            self.is_entry_limit_confirmed = !is_allowed();
        }
        self.inbox.wait_for_space(self.has_chained_entry).await;
        Ok(())
    }

    fn queue_entry(
        &mut self,
        payload: Bytes,
        deadline: Timestamp,
        chain_id: Option<u64>,
    ) -> PendingAppend {
        self.has_waiting_entry = false;
        let (entry, pending) = attach_future(payload);
        self.inbox.push_entries([entry], self.get_admission(deadline, chain_id), Recipient::reject);
        pending
    }

    fn get_admission(&self, deadline: Timestamp, chain_id: Option<u64>) -> Admission<'_> {
        let call_index = self.call_index;
        match &self.failure {
            Some(error) => Admission::Failed { error, call_index },
            None => Admission::Granted { deadline, chain_id, call_index },
        }
    }
}

impl Drop for AppendChain {
    fn drop(&mut self) {
        if self.has_waiting_entry {
            self.inbox.record_cancellation(self.call_index);
        }
        self.inbox.close_chain();
    }
}

impl Inbox {
    /// Queues accepted entries once the chains that are open now have ended.
    pub(super) fn defer_entries(
        self: &Arc<Self>,
        entries: Vec<(Bytes, Recipient)>,
        call_index: u64,
    ) {
        let chain = AppendChain::new(self.clone());
        self.runtime.spawn(
            DeferredEntries { inbox: self.clone(), entries, call_index, chain }.queue_entries(),
        );
    }
}

/// Accepted entries that wait for their turn in a task of the writer's runtime.
struct DeferredEntries {
    inbox: Arc<Inbox>,
    entries: Vec<(Bytes, Recipient)>,
    call_index: u64,
    chain: AppendChain,
}

impl DeferredEntries {
    async fn queue_entries(mut self) {
        let admission = self.chain.wait_for_turn(self.call_index).await;
        self.inbox.push_deferred_entries(std::mem::take(&mut self.entries), admission);
    }
}

impl Drop for DeferredEntries {
    /// Entries remain only if the runtime has shut down. `chain` holds back later calls until they have failed.
    fn drop(&mut self) {
        if !self.entries.is_empty() {
            self.inbox.reject_later_entries();
            let admission =
                Admission::Failed { error: &Error::Shutdown, call_index: self.call_index };
            self.inbox.push_deferred_entries(std::mem::take(&mut self.entries), admission);
        }
    }
}
