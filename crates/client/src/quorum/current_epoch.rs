//! One of `max_faulty + 1` voters is honest only while their epoch lasts. Afterward the operators may have
//! raised `max_faulty` or retired a stolen key. So their answers count once the epoch is known to be current.
//!
//! A recent certificate shows that, and a busy client has one without a request. On an idle ledger, and the first time,
//! a quorum states that it has no newer epoch. Without a quorum, one node commits a nonce. `journal/current-epoch.md` has the alternatives.

use std::time::Duration;

use nuvale_api::proto::GetStatusRequest;
use nuvale_types::encoding::{decode, encode};
use nuvale_types::{CommitProof, Committee, Digest, Epoch, NodeId};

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

    /// Afterward the client knows every epoch that started more than `MAX_EPOCH_LEASE_DURATION` before the call.
    pub(crate) async fn confirm_current_epoch(&self) -> Result<(), Error> {
        let (lease, time) = (self.cluster().get_epoch_lease(), ClockReading::read_clocks());
        let is_confirmed = || {
            lease.covers_time(time)
                || (self.get_trusted_checkpoint().certificate)
                    .is_some_and(|it| lease.is_recent_certificate(time, &it))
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
        // A recovering node sends epoch proofs, but no certificate.
        let ask_node = |node: Node| async move {
            let certificate = node.clone().fetch_newest_certificate().await?;
            Ok(match lease.is_recent_certificate(time, &certificate) {
                true => Answer::RecentCertificate,
                false => Answer::NoNewerEpoch { time_ms: node.fetch_epochs_and_time().await? },
            })
        };
        let commit_nonce = async {
            tokio::time::sleep(CONFIRMATION_TIMEOUT).await;
            let sent_at = ClockReading::read_clocks();
            Box::pin(self.retry(Node::commit_nonce)).await.map(|()| sent_at)
        };
        tokio::select! {
            answers = self.collect_quorum_answers(ask_node, |it| it.find_time_ms().is_none()) => {
                if let Some(times_ms) = answers?.iter().map(Answer::find_time_ms).collect() {
                    let max_faulty = self.cluster().get_committee().quorums().max_faulty;
                    lease.record_node_times(started_at, times_ms, max_faulty);
                    lease.record_confirmation(started_at);
                }
            }
            Ok(sent_at) = commit_nonce => lease.record_confirmation(sent_at),
        }
        Ok(())
    }
}

enum Answer {
    RecentCertificate,
    NoNewerEpoch { time_ms: Option<u64> },
}

impl Answer {
    /// Returns `None` for an answer that needs no quorum.
    fn find_time_ms(&self) -> Option<Option<u64>> {
        match self {
            Self::RecentCertificate => None,
            Self::NoNewerEpoch { time_ms } => Some(*time_ms),
        }
    }
}

impl Node {
    /// Succeeds only if a quorum of the newest known epoch has voted since the call.
    async fn commit_nonce(mut self) -> Result<(), NodeError> {
        let nonce = Digest(rand::random());
        let request =
            GetStatusRequest { commit_nonce: nonce.0.to_vec().into(), ..Default::default() };
        let encoded = self.rpc.get_status(request).await?.into_inner().commit_proof;
        if encoded.is_empty() {
            return Err(NodeError::Unavailable("its version commits no nonce".into()));
        }
        let proof = decode::<CommitProof>(&encoded).ok().filter(|it| it.covers_nonce(nonce));
        let proof =
            proof.ok_or_else(|| NodeError::from_violation("commit_proof lacks the nonce"))?;
        let epoch = self.verify_certificate(&encode(&proof.certificate)).await?.header.epoch;
        let error = || NodeError::Unavailable(format!("its commit is of the ended epoch {epoch}"));
        (epoch == self.client.cluster().get_newest_epoch()).then_some(()).ok_or_else(error)
    }
}
