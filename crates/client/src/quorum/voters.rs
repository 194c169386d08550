//! Answers that have no proof. A certificate shows that a prefix is committed, and not that it is the newest.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use nuvale_flow::get_max_transfer_duration;
use nuvale_flow::limits::CATCH_UP_WAIT;
use nuvale_types::{Committee, NodeId, VerifiedCertificate};

use crate::client::Node;
use crate::clock::read_time;
use crate::cluster::ClockReading;
use crate::{Client, Error, NodeError};

/// How long a voter may be silent on an existing connection before it is asked on a new one too.
const RECONNECT_DELAY: Duration = Duration::from_secs(2);
const CLEANUP_INTERVAL: Duration = Duration::from_secs(1);
const TRANSFER_POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Client {
    /// For a request about the state of single nodes: like [`Client::collect_quorum_answers`], except that
    /// a pinned client asks only its node.
    pub(crate) async fn ask_quorum<T, Attempt: Future<Output = Result<T, NodeError>>>(
        &self,
        attempt: impl Fn(Node) -> Attempt,
        is_conclusive: impl Fn(&T) -> bool,
    ) -> Result<Vec<T>, Error> {
        match self.is_pinned() {
            true => Ok(vec![self.retry(attempt).await?]),
            false => self.collect_quorum_answers(attempt, is_conclusive).await,
        }
    }

    /// Returns at the first answer that `is_conclusive` accepts, or when `quorum` voting nodes of the
    /// newest epoch that any answer reveals have answered.
    pub(crate) async fn collect_quorum_answers<
        T,
        Attempt: Future<Output = Result<T, NodeError>>,
    >(
        &self,
        attempt: impl Fn(Node) -> Attempt,
        is_conclusive: impl Fn(&T) -> bool,
    ) -> Result<Vec<T>, Error> {
        // These answers have no certificate, which would reveal that the known voters have changed.
        let search_epochs = async {
            tokio::time::sleep(CATCH_UP_WAIT).await;
            Box::pin(self.fetch_epochs_from_reachable_nodes()).await;
            std::future::pending().await
        };
        let collect_answers = async {
            match self.retry(&attempt).await? {
                answer if is_conclusive(&answer) => Ok(vec![answer]),
                _ => self.ask_newest_voters(&attempt, is_conclusive).await,
            }
        };
        tokio::select! {
            result = collect_answers => result,
            never = search_epochs => never,
        }
    }

    /// The highest certificate of a quorum, or the first that commits `sufficient_size` leaves.
    pub(crate) async fn fetch_highest_certificate(
        &self,
        sufficient_size: u64,
    ) -> Result<VerifiedCertificate, Error> {
        let get_size = |certificate: &VerifiedCertificate| certificate.checkpoint().size;
        let is_sufficient = |certificate: &_| get_size(certificate) >= sufficient_size;
        let certificates =
            self.read_from_quorum(Node::fetch_newest_certificate, is_sufficient).await?;
        Ok(certificates.into_iter().max_by_key(get_size).expect("a quorum has answered"))
    }

    /// Like [`Client::read_from_voters`], unless the answer of the client's own node is conclusive.
    pub(crate) async fn read_from_quorum<T, Attempt: Future<Output = Result<T, NodeError>>>(
        &self,
        read: impl Fn(Node) -> Attempt,
        is_conclusive: impl Fn(&T) -> bool,
    ) -> Result<Vec<T>, Error> {
        match self.retry(&read).await? {
            answer if is_conclusive(&answer) => Ok(vec![answer]),
            _ => self.read_from_voters(read, is_conclusive).await,
        }
    }

    /// Like [`Client::collect_quorum_answers`] for a read. Unless an answer is conclusive,
    /// one of the answers includes every entry that any client had a receipt for before this call.
    ///
    /// Committed prefixes alone do not ensure that: during a leader change, the nodes that hold the
    /// newest certificate may all be silent. One of its honest voters is in every quorum, though, and
    /// answers only after its read barrier.
    pub(crate) async fn read_from_voters<T, Attempt: Future<Output = Result<T, NodeError>>>(
        &self,
        read: impl Fn(Node) -> Attempt,
        is_conclusive: impl Fn(&T) -> bool,
    ) -> Result<Vec<T>, Error> {
        let (read, is_conclusive) = (&read, &is_conclusive);
        let read_after_barrier = |node: Node| async move {
            let current = Box::pin(async {
                let answer = read(Node { awaits_validated_blocks: true, ..node.clone() }).await?;
                // The last certificate of an epoch does not show that other voters have continued.
                if !is_conclusive(&answer) {
                    node.clone().fetch_epochs().await?;
                }
                Ok(answer)
            });
            // A node that cannot pass its barrier may still have a proof.
            let committed = async {
                tokio::time::sleep(CATCH_UP_WAIT).await;
                Box::pin(read(node.clone())).await.ok().filter(is_conclusive)
            };
            tokio::select! {
                result = current => result,
                Some(answer) = committed => Ok(answer),
            }
        };
        let started_at = ClockReading::read_clocks();
        let answers = self.ask_newest_voters(read_after_barrier, is_conclusive).await?;
        if !answers.iter().any(is_conclusive) {
            self.cluster().get_epoch_lease().record_confirmation(started_at);
        }
        Ok(answers)
    }

    async fn ask_newest_voters<T, Attempt: Future<Output = Result<T, NodeError>>>(
        &self,
        attempt: impl Fn(Node) -> Attempt,
        is_conclusive: impl Fn(&T) -> bool,
    ) -> Result<Vec<T>, Error> {
        loop {
            let committee = self.cluster().get_committee();
            let answers = self.ask_voters(&committee, &attempt, &is_conclusive).await;
            self.close_surplus_channels_later();
            if let Some(answers) = answers? {
                return Ok(answers);
            }
        }
    }

    /// The quorum may need this node, and a firewall may have dropped its connection without a reset.
    async fn ask_voter<T, Attempt: Future<Output = Result<T, NodeError>>>(
        &self,
        node_id: NodeId,
        attempt: impl Fn(Node) -> Attempt,
    ) -> Result<T, Error> {
        let was_connected = self.0.connections.may_be_connected(node_id);
        let ask_on_new_connection = async {
            let transfer_deadline = read_time() + get_max_transfer_duration(self.0.options.timeout);
            tokio::time::sleep(RECONNECT_DELAY.min(self.0.options.timeout / 2)).await;
            // The meter also counts other requests' responses, which may arrive on another connection.
            while read_time() < transfer_deadline && self.is_receiving_from(node_id) {
                tokio::time::sleep(TRANSFER_POLL_INTERVAL).await;
            }
            self.0.connections.replace_silent_connection(node_id, RECONNECT_DELAY);
            Box::pin(self.retry_on_node(node_id, &attempt)).await.ok()
        };
        tokio::select! {
            result = self.retry_on_node(node_id, &attempt) => result,
            Some(answer) = ask_on_new_connection, if was_connected => Ok(answer),
        }
    }

    /// Returns `None` once `committee` is known to have ended.
    async fn ask_voters<T, Attempt: Future<Output = Result<T, NodeError>>>(
        &self,
        committee: &Committee,
        attempt: impl Fn(Node) -> Attempt,
        is_conclusive: impl Fn(&T) -> bool,
    ) -> Result<Option<Vec<T>>, Error> {
        let (voters, quorums) = (&committee.configuration().nodes, committee.quorums());
        let mut requests: FuturesUnordered<_> =
            voters.iter().map(|node| self.ask_voter(node.id, &attempt)).collect();
        let (mut answers, mut failure_count, mut refusal_count) = (Vec::new(), 0, 0);
        while answers.len() < quorums.quorum {
            // A retired node reveals the next epoch, and its request keeps failing.
            let result = tokio::time::timeout(CATCH_UP_WAIT, requests.next()).await.ok();
            match result.map(|result| result.expect("a quorum of requests has not failed")) {
                Some(Ok(answer)) if is_conclusive(&answer) => return Ok(Some(vec![answer])),
                Some(Err(error @ Error::Fork(_))) => return Err(error),
                _ if self.cluster().get_committee().epoch() > committee.epoch() => return Ok(None),
                None => {}
                Some(Ok(answer)) => answers.push(answer),
                Some(Err(error)) => {
                    let is_refusal = matches!(error, Error::Refused { .. });
                    failure_count += 1;
                    refusal_count += usize::from(is_refusal);
                    if voters.len() - failure_count < quorums.quorum {
                        let is_unconfirmed = is_refusal && refusal_count <= quorums.max_faulty;
                        return Err(if is_unconfirmed { Error::NoAgreement } else { error });
                    }
                }
            }
        }
        Ok(Some(answers))
    }

    /// After a request to every node. A client that only appends makes no later read, which would
    /// close those channels.
    pub(super) fn close_surplus_channels_later(&self) {
        let Some(permit) = self.0.connections.try_acquire_cleanup_permit() else {
            return;
        };
        let state = Arc::downgrade(&self.0);
        let kept_count = 1 + self.cluster().get_committee().quorums().max_faulty;
        tokio::spawn(async move {
            let _permit = permit;
            tokio::time::sleep(CLEANUP_INTERVAL).await;
            while state.upgrade().is_some_and(|it| !it.connections.close_idle_channels(kept_count))
            {
                tokio::time::sleep(CLEANUP_INTERVAL).await;
            }
        });
    }
}
