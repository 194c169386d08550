//! One of `max_faulty + 1` voters is honest only while their epoch lasts. Afterward the operators may have
//! raised `max_faulty` or retired a stolen key. So their answers count once the epoch is known to be current.
//!
//! A recent certificate shows that, and a busy client has one without a request. On an idle ledger, and the first time,
//! a quorum states that it has no newer epoch. `journal/current-epoch.md` has the alternatives.

use std::time::Duration;

use nuvale_api::proto::GetStatusRequest;
use nuvale_types::{Committee, Epoch, NodeId};

use super::CONFIRMATION_TIMEOUT;
use crate::client::Node;
use crate::cluster::ClockReading;
use crate::{Client, Error, NodeError};

/// After this long without enough answers, the client looks for a newer epoch.
const EPOCH_SEARCH_DELAY: Duration = Duration::from_secs(1);
/// Thousands of requests would contend for a shared signal.
const EPOCH_POLL_INTERVAL: Duration = Duration::from_millis(20);

impl Client {
    /// Returns the result of `answers`, which asks voters of `committee`, if those were the current voters when it
    /// completed. Otherwise it fails, and the client knows a later epoch.
    pub(super) async fn require_current_voters<T>(
        &self,
        committee: &Committee,
        answers: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let wait_for_new_voters = async {
            self.search_epochs_after_delay().await;
            if self.has_voters_of(committee) {
                std::future::pending::<()>().await;
            }
        };
        let answer = tokio::select! {
            result = answers => result?,
            () = wait_for_new_voters => return Err(Error::NoAgreement),
        };
        self.confirm_current_epoch().await?;
        self.has_voters_of(committee).then_some(answer).ok_or(Error::NoAgreement)
    }

    /// For a request whose answers have no certificate, which would reveal that the voters have moved.
    pub(crate) async fn search_epochs_after_delay(&self) {
        tokio::time::sleep(EPOCH_SEARCH_DELAY.min(self.0.options.timeout / 4)).await;
        Box::pin(self.fetch_epochs_from_reachable_nodes()).await;
        self.close_surplus_channels_later();
    }

    /// Returns `None` once the client knows a later epoch than `epoch`, and looks for one if `request` is slow.
    pub(crate) async fn run_in_epoch<T>(
        &self,
        epoch: Epoch,
        request: impl Future<Output = T>,
    ) -> Option<T> {
        let wait_for_later_epoch = async {
            while self.cluster().get_newest_epoch() == epoch {
                tokio::time::sleep(EPOCH_POLL_INTERVAL).await;
            }
        };
        let search_epochs = async {
            loop {
                self.search_epochs_after_delay().await;
            }
        };
        tokio::select! {
            biased;
            result = request => Some(result),
            () = wait_for_later_epoch => None,
            never = search_epochs => never,
        }
    }

    /// Whether the newest known epoch has the voters and the `max_faulty` of `committee`.
    fn has_voters_of(&self, committee: &Committee) -> bool {
        let newest = self.cluster().get_committee();
        newest.epoch() == committee.epoch()
            || newest.quorums() == committee.quorums()
                && newest.configuration().nodes == committee.configuration().nodes
    }

    /// Whether the newest known epoch gives `node_id` another host key than `committee`. A confirmation counts a node
    /// by its ID, so it would take an answer under the retired key for that of the current voter.
    pub(crate) fn has_replaced_host_key(&self, committee: &Committee, node_id: NodeId) -> bool {
        let find_host_key =
            |committee: &Committee| committee.find_node(node_id).map(|it| it.host_key);
        let keys = find_host_key(committee).zip(find_host_key(&self.cluster().get_committee()));
        keys.is_some_and(|(earlier, newest)| earlier != newest)
    }

    /// Afterward the client knows every epoch that started more than a lease's duration before the call.
    pub(crate) async fn confirm_current_epoch(&self) -> Result<(), Error> {
        let (lease, time) = (self.cluster().get_epoch_lease(), ClockReading::read_clocks());
        let is_confirmed = || {
            lease.covers_time(time)
                || lease.is_initialized()
                    && self
                        .get_trusted_checkpoint()
                        .certificate
                        .is_some_and(|it| time.is_covered_by(&it))
        };
        if is_confirmed() {
            return Ok(());
        }
        // The holder may be stalled, or have a revoked key.
        let _guard = tokio::time::timeout(CONFIRMATION_TIMEOUT, lease.renewal_lock.lock()).await;
        match is_confirmed() {
            true => Ok(()),
            false => Box::pin(self.renew_epoch_lease(time)).await,
        }
    }

    async fn renew_epoch_lease(&self, time: ClockReading) -> Result<(), Error> {
        let (lease, started_at) = (self.cluster().get_epoch_lease(), ClockReading::read_clocks());
        let is_initialized = lease.is_initialized();
        // A recovering node sends epoch proofs, but no certificate.
        let fetch_recent_certificate = |node: Node| async move {
            let certificate = node.clone().fetch_newest_certificate().await?;
            let is_recent = is_initialized && time.is_covered_by(&certificate);
            if !is_recent {
                node.fetch_epochs().await?;
            }
            Ok(is_recent)
        };
        // For a client that reaches no quorum of an idle ledger.
        let request_commit = |node: Node| async move {
            node.clone()
                .get_status(GetStatusRequest { awaits_commit: true, ..Default::default() })
                .await?;
            let error = || NodeError::Unavailable("it has no recent certificate".into());
            let is_recent = match is_initialized {
                true => fetch_recent_certificate(node).await?,
                false => time.precedes_certificate(&node.fetch_newest_certificate().await?),
            };
            is_recent.then_some(()).ok_or_else(error)
        };
        let wait_for_commit = async {
            tokio::time::sleep(CONFIRMATION_TIMEOUT).await;
            Box::pin(self.retry(request_commit)).await
        };
        tokio::select! {
            answers = self.collect_quorum_answers(fetch_recent_certificate, |it| *it) => {
                if !answers?.contains(&true) {
                    lease.record_confirmation(started_at);
                }
            }
            Ok(()) = wait_for_commit => {}
        }
        lease.mark_initialized();
        Ok(())
    }
}
