//! Proves that a client's checkpoints are prefixes of its highest one.
//!
//! The proof for an old checkpoint may need an unreachable archive. It must not delay the others.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt};
use nuvale_types::Checkpoint;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::{Client, Error, TrustedCheckpoint};

/// How often the background task proves the checkpoints consistent, while there are several.
const LINK_INTERVAL: Duration = Duration::from_millis(100);
const MAX_CONCURRENT_LINKS: usize = 32;
/// Above this count, a read waits for consistency proofs instead of adding another checkpoint.
const MAX_UNLINKED_CHECKPOINTS: usize = 1024;

impl Client {
    /// Proves that every checkpoint so far is a prefix of the highest, and returns that one. A
    /// background task does the same within about 100 ms; call this before saving the checkpoint.
    pub async fn link_checkpoints(&self) -> Result<Checkpoint, Error> {
        self.link_checkpoints_except(&[]).await
    }

    /// Like [`Client::link_checkpoints`], and leaves `excluded` to the background task.
    pub async fn link_checkpoints_except(
        &self,
        excluded: &[TrustedCheckpoint],
    ) -> Result<Checkpoint, Error> {
        let (mut unlinked, highest) = {
            let checkpoints = self.0.checkpoints.lock();
            checkpoints.check_fork()?;
            (checkpoints.get_unlinked().to_vec(), checkpoints.get_highest().clone())
        };
        unlinked.retain(|checkpoint| !excluded.contains(checkpoint));
        futures::stream::iter(unlinked.into_iter().rev())
            .map(Ok)
            .try_for_each_concurrent(MAX_CONCURRENT_LINKS, |lower| self.link_pair(lower, &highest))
            .await?;
        Ok(highest.checkpoint)
    }

    /// The checkpoints that are not yet proved to be prefixes of the highest, in ascending order. A
    /// process that exits with any should save their certificates too, or it can miss a fork.
    pub fn list_unlinked_checkpoints(&self) -> Vec<TrustedCheckpoint> {
        self.0.checkpoints.lock().get_unlinked().to_vec()
    }

    async fn link_pair(
        &self,
        lower: TrustedCheckpoint,
        higher: &TrustedCheckpoint,
    ) -> Result<(), Error> {
        self.retry(|node| node.get_consistency_proof(&lower, higher)).await?;
        self.0.checkpoints.lock().record_link(lower.checkpoint);
        Ok(())
    }

    /// Responses are checked against the highest checkpoint, and an epoch's end may have superseded
    /// `known_checkpoint` without a proof.
    pub(crate) async fn link_supplied_checkpoint(&self) -> Result<(), Error> {
        if self.0.options.known_checkpoint.is_some()
            && let Some(supplied) =
                self.list_unlinked_checkpoints().into_iter().find(|it| !it.can_link_later())
        {
            Box::pin(self.link_pair(supplied, &self.get_trusted_checkpoint())).await?;
        }
        Ok(())
    }

    /// Applies [`MAX_UNLINKED_CHECKPOINTS`], by waiting for the proofs of the newer half.
    pub(crate) async fn limit_unlinked_checkpoints(&self) -> Result<(), Error> {
        self.link_supplied_checkpoint().await?;
        if self.0.checkpoints.lock().get_unlinked().len() > MAX_UNLINKED_CHECKPOINTS {
            let mut oldest = self.list_unlinked_checkpoints();
            oldest.truncate(MAX_UNLINKED_CHECKPOINTS / 2);
            self.link_checkpoints_except(&oldest).await?;
        }
        Ok(())
    }

    pub(super) fn spawn_link_task(&self) {
        let state = Arc::downgrade(&self.0);
        tokio::spawn(async move {
            let (mut requests, mut requested_sizes) = (FuturesUnordered::new(), BTreeSet::new());
            let mut due = Vec::<TrustedCheckpoint>::new();
            // Each request holds the client, which must not keep this task running.
            while state.strong_count() > requests.len() {
                let deadline = Instant::now() + LINK_INTERVAL;
                loop {
                    while let Some(lower) = due.pop_if(|_| requests.len() < MAX_CONCURRENT_LINKS) {
                        let Some(client) = state.upgrade().map(Client) else { return };
                        let size = lower.checkpoint.size;
                        requested_sizes.insert(size);
                        requests.push(async move {
                            (size, client.link_pair(lower, &client.get_trusted_checkpoint()).await)
                        });
                    }
                    let Ok(Some((size, result))) = timeout_at(deadline, requests.next()).await
                    else {
                        break;
                    };
                    requested_sizes.remove(&size);
                    if let Err(error) = result {
                        tracing::warn!(%error, size, "a checkpoint is not proved consistent");
                    }
                }
                sleep_until(deadline).await;
                let Some(client) = state.upgrade().map(Client) else { return };
                // Nodes refuse consistency proofs to a host key.
                let has_host_key = client.has_host_key();
                let checkpoints = client.0.checkpoints.lock();
                if has_host_key
                    || checkpoints.get_unlinked().is_empty()
                    || checkpoints.check_fork().is_err()
                {
                    client.0.is_linking.store(false, Ordering::Relaxed);
                    return;
                }
                due = checkpoints.get_unlinked().to_vec();
                due.retain(|lower| !requested_sizes.contains(&lower.checkpoint.size));
            }
        });
    }
}
