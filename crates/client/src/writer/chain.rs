//! Calls that wait for space in the queue. They take turns in the order in which they start.

use std::pin::Pin;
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

/// Appends one input without a gap: after an entry has timed out, the later ones commit only if it does.
/// The writer's other calls that wait for space wait until the chain is dropped.
pub struct AppendChain {
    inbox: Arc<Inbox>,
    turn: MaybeDone<BoxFuture<'static, OwnedMutexGuard<u64>>>,
    /// Assigned with the turn.
    chain_id: Option<u64>,
    is_entry_limit_confirmed: bool,
    /// Why an entry was not queued. Every later one is rejected too.
    failure: Option<Error>,
}

impl AppendChain {
    pub(super) fn new(inbox: Arc<Inbox>) -> Self {
        let mut turn = match inbox.turn.clone().try_lock_owned() {
            Ok(guard) => MaybeDone::Done(guard),
            Err(_) => maybe_done(unconstrained(inbox.turn.clone().lock_owned()).boxed()),
        };
        // The first poll joins the lock's queue.
        (&mut turn).now_or_never();
        Self { inbox, turn, chain_id: None, is_entry_limit_confirmed: false, failure: None }
    }

    /// Like [`super::StreamWriter::append_when_ready`], for the next entry of the chain.
    pub async fn append_when_ready(&mut self, payload: Bytes) -> PendingAppend {
        let deadline = self.wait_while_committing(payload.len()).await;
        self.queue_entry(payload, deadline, self.chain_id)
    }

    /// Appends one entry that is independent of the chain's others. Its timeout includes the whole
    /// wait for space.
    pub async fn append_within_timeout(
        mut self,
        payload: Bytes,
    ) -> Result<CommittedEntry, AppendError> {
        let (inbox, deadline) = (self.inbox.clone(), read_time() + self.inbox.timeout);
        self.wait_for_admission(payload.len(), || deadline).await;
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
        let deadline = self.wait_while_committing(payload.len()).await;
        self.queue_entry(payload, deadline, None)
    }

    /// Returns the entry's deadline, which each commit during the wait renews.
    async fn wait_while_committing(&mut self, length: usize) -> Timestamp {
        let (inbox, started_at) = (self.inbox.clone(), read_time());
        let get_deadline = || started_at.max(inbox.get_last_commit_time()) + inbox.timeout;
        self.wait_for_admission(length, get_deadline).await;
        get_deadline()
    }

    /// Sets `failure` at the deadline.
    async fn wait_for_admission(&mut self, length: usize, get_deadline: impl Fn() -> Timestamp) {
        if self.failure.is_some() {
            return;
        }
        let inbox = self.inbox.clone();
        let wait_for_deadline = async {
            while let Some(deadline) = Some(get_deadline()).filter(|time| *time > read_time()) {
                tokio::time::sleep_until(convert_to_instant(deadline)).await;
            }
        };
        self.failure = tokio::select! {
            biased;
            result = self.wait_for_turn_and_space(length) => result.err(),
            () = wait_for_deadline => Some(inbox.build_timeout_error()),
        };
    }

    async fn wait_for_turn_and_space(&mut self, length: usize) -> Result<(), Error> {
        (&mut self.turn).await;
        let chain_count = Pin::new(&mut self.turn).output_mut().expect("the chain has its turn");
        self.chain_id.get_or_insert_with(|| {
            **chain_count += 1;
            **chain_count
        });
        let client = &self.inbox.client;
        let is_allowed = || length <= client.cluster().get_max_entry_bytes();
        if !self.is_entry_limit_confirmed && !is_allowed() {
            // The operators may have raised the limit since the last response of a node.
            Box::pin(client.fetch_epochs_until(is_allowed)).await?;
            self.is_entry_limit_confirmed = !is_allowed();
        }
        self.inbox.wait_for_space().await;
        Ok(())
    }

    fn queue_entry(
        &self,
        payload: Bytes,
        deadline: Timestamp,
        chain_id: Option<u64>,
    ) -> PendingAppend {
        let (entry, pending) = attach_future(payload);
        let admission = match &self.failure {
            Some(error) => Admission::Failed(error),
            None => Admission::Granted { deadline, chain_id },
        };
        self.inbox.push_entries([entry], admission, Recipient::reject);
        pending
    }
}
