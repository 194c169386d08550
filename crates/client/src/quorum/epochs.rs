//! Finds the newest epoch. One valid proof shows a newer one, and only a quorum shows that there is none.

use std::future::ready;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use nuvale_api::proto::GetStatusRequest;

use super::confirmations::AnswerLength;
use crate::client::Node;
use crate::{Client, Error, NodeError};

/// How long [`Client::refresh_epochs`] waits for further nodes if fewer than a quorum answer.
const SILENT_NODE_TIMEOUT: Duration = Duration::from_secs(1);

impl Node {
    async fn fetch_epochs_after_commit(self) -> Result<(), NodeError> {
        let request = GetStatusRequest { awaits_commit: true, ..Default::default() };
        match self.clone().get_status(request).await?.cause {
            Some(cause) => Err(NodeError::Unavailable(cause)),
            None => self.fetch_epochs().await,
        }
    }
}

impl Client {
    /// Fetches and verifies the epochs that a quorum knows, or else the reachable nodes or the pinned
    /// one. It works after a disaster too, so unlike [`Client::fetch_epochs_until`] it does not show
    /// that there is no newer epoch.
    pub async fn refresh_epochs(&self) -> Result<(), Error> {
        self.retry(Node::fetch_epochs).await?;
        if !self.is_pinned() {
            self.fetch_epochs_from_reachable_nodes().await;
        }
        Ok(self.check_fork()?)
    }

    /// Like [`Client::refresh_epochs`], and fails unless a quorum answers, or `max_faulty + 1` voters or the
    /// pinned node that have committed a block since the call.
    pub async fn confirm_epochs(&self) -> Result<(), Error> {
        self.retry(Node::fetch_epochs).await?;
        if self.is_pinned() {
            Box::pin(self.confirm_epochs_of_pinned_node()).await?;
        } else if !self.fetch_epochs_from_reachable_nodes().await {
            tokio::select! {
                result = self.fetch_epochs_until(|| false) => result?,
                Ok(()) = Box::pin(self.fetch_epochs_from_ready_nodes()) => {}
            }
        }
        Ok(self.check_fork()?)
    }

    /// The pinned node may be cut off. A quorum is the faster witness, because an idle ledger commits only five
    /// requested blocks a second.
    async fn confirm_epochs_of_pinned_node(&self) -> Result<(), Error> {
        let ask_quorum = async {
            if !self.fetch_epochs_from_reachable_nodes().await {
                self.fetch_epochs_until(|| false).await?;
            }
            Ok::<_, Error>(())
        };
        let result = tokio::select! {
            Ok(()) = ask_quorum => Ok(()),
            result = self.retry(Node::fetch_epochs_after_commit) => result,
        };
        self.close_surplus_channels_later();
        result
    }

    /// For a client that reaches no quorum. One of these nodes is honest, and has committed a block since the call.
    async fn fetch_epochs_from_ready_nodes(&self) -> Result<(), Error> {
        loop {
            let committee = self.cluster().get_committee();
            let result = self
                .collect_answers(
                    None,
                    AnswerLength::Long,
                    Node::fetch_epochs_after_commit,
                    |_, ()| {},
                )
                .await;
            if self.cluster().get_committee().epoch() == committee.epoch() {
                return result;
            }
        }
    }

    /// Returns whether a quorum of the newest epoch has answered.
    pub(crate) async fn fetch_epochs_from_reachable_nodes(&self) -> bool {
        loop {
            let committee = self.cluster().get_committee();
            let voters = committee.configuration().nodes.iter();
            let nodes = voters.filter_map(|voter| self.get_node(voter.id).ok());
            let requests: FuturesUnordered<_> = nodes.map(Node::fetch_epochs).collect();
            let answers = requests.filter_map(|result| ready(result.ok()));
            let timeout = SILENT_NODE_TIMEOUT.min(self.0.options.timeout);
            let quorum = answers.take(committee.quorums().quorum).count();
            let answer_count = tokio::time::timeout(timeout, quorum).await;
            if self.cluster().get_committee().epoch() == committee.epoch() {
                return answer_count == Ok(committee.quorums().quorum);
            }
        }
    }

    /// Fetches the known epochs that this client has skipped, which changed only members and auditors. That
    /// takes one whole configuration per epoch.
    pub async fn fetch_skipped_epochs(&self) -> Result<(), Error> {
        let last_epoch = self.cluster().get_committee().epoch();
        loop {
            let complete_epoch = self.cluster().get_epochs().get_complete_epoch();
            if complete_epoch >= last_epoch {
                return Ok(());
            }
            // Each request has its own timeout.
            self.retry(|node| node.fetch_skipped_epochs(complete_epoch.next())).await?;
        }
    }

    /// Fetches epochs until `is_sufficient` holds, or until a quorum has no newer one.
    pub async fn fetch_epochs_until(&self, is_sufficient: impl Fn() -> bool) -> Result<(), Error> {
        if is_sufficient() {
            return Ok(());
        }
        let is_sufficient = &is_sufficient;
        let fetch = |node: Node| async move {
            node.clone().fetch_epochs().await?;
            // Even a recovering node sends proofs. Its lack of one counts only after its read barrier.
            if node.awaits_validated_blocks && !is_sufficient() {
                node.fetch_newest_certificate().await?;
            }
            Ok(())
        };
        Box::pin(self.read_from_quorum(fetch, |()| is_sufficient())).await.map(drop)
    }
}
