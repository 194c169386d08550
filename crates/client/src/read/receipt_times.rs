//! Keeps a node from postdating a receipt. Every later certificate proves an entry too.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use nuvale_flow::{StreamQuery, get_queue_cost};
use nuvale_types::{Certificate, NodeId, Position, Receipt};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::entry_query::CertificateChoice;
use super::page_length::is_short_page;
use crate::client::Node;
use crate::clock::read_time;
use crate::confirmation_state::ReachabilityProbe;
use crate::quorum::AnswerLength;
use crate::{Client, CommittedEntry, Error, NodeError};

/// A certificate is this close to its entry's block time, unless an outage interrupted the append.
pub(super) const MAX_CERTIFICATE_DELAY: Duration = Duration::from_secs(1);
/// A page can have a certificate per entry, and each check takes a round trip.
const MAX_CONCURRENT_ANCHOR_CHECKS: usize = 32;
/// Nodes may lack block times while their archives are unreachable.
const BLOCK_TIME_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_CONFIRMATION_DURATION: Duration = Duration::from_secs(5);
/// A complete page of this length is checked by block times, because copies of it would fill a slow link.
const MAX_COPIED_BYTES: usize = 64 << 10;

/// Nodes that are only slow to send a page answer a probe within this time.
const MIN_SILENCE_DURATION: Duration = Duration::from_secs(1);

/// Between two attempts to confirm a page that starts with a postdated receipt.
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// A proved entry of a page.
pub(crate) trait CertifiedEntry: Send + Sync {
    fn get_position(&self) -> Position;
    fn get_payload(&self) -> &Bytes;
    fn get_certificate(&self) -> &Certificate;
    fn shares_proof(&self, other: &Self) -> bool;
}

impl CertifiedEntry for CommittedEntry {
    fn get_position(&self) -> Position {
        self.position
    }

    fn get_payload(&self) -> &Bytes {
        &self.payload
    }

    fn get_certificate(&self) -> &Certificate {
        self.certificate()
    }

    fn shares_proof(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.proof, &other.proof)
    }
}

impl CertifiedEntry for Receipt {
    fn get_position(&self) -> Position {
        self.position
    }

    fn get_payload(&self) -> &Bytes {
        &self.entry.payload
    }

    fn get_certificate(&self) -> &Certificate {
        &self.certificate
    }

    fn shares_proof(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.certificate, &other.certificate)
    }
}

impl Client {
    /// [`Client::confirm_page_times`] for consecutive entries of a stream.
    pub(crate) async fn confirm_receipt_times(
        &self,
        origin: NodeId,
        entries: &mut Vec<CommittedEntry>,
        requested_count: u64,
    ) -> Result<(), Error> {
        let max_count = entries.len() as u64;
        let is_proved =
            max_count == requested_count && entries.iter().all(|entry| entry.proof.is_timely);
        let Some(first) = entries.first().filter(|_| !is_proved) else { return Ok(()) };
        let (stream, query) =
            (first.stream(), StreamQuery::Range { from_sequence: first.sequence, max_count });
        let read_copy = |node: Node| node.read_stream(stream, query, CertificateChoice::Earliest);
        self.confirm_page_times(origin, entries, requested_count, read_copy).await
    }

    /// Gives `entries`, which `origin` sent, certificates that are close to their block times or as early
    /// as an honest node's. It may keep only a part of them. While at most `max_faulty` nodes are reachable,
    /// linked headers must prove their times. `read_copy` returns the first of the same entries from another node.
    pub(super) async fn confirm_page_times<T: CertifiedEntry, Page>(
        &self,
        origin: NodeId,
        entries: &mut Vec<T>,
        requested_count: u64,
        read_copy: impl Fn(Node) -> Page,
    ) -> Result<(), Error>
    where
        Page: Future<Output = Result<Vec<T>, NodeError>>,
    {
        let deadline = Instant::now() + self.0.options.timeout;
        while !self.compare_page_times(origin, entries, requested_count, &read_copy).await {
            let timely_count = self.count_timely_entries(entries).boxed().await?;
            let Some(first) = entries.first().filter(|_| timely_count == 0) else {
                entries.truncate(timely_count);
                break;
            };
            let cause = NodeError::from_violation(format!(
                "the blocks have an earlier certificate of position {}, and no other node has sent it",
                first.get_position()
            ));
            self.0.router.record_slow_node(origin, read_time());
            if Instant::now() >= deadline {
                return Err(self.build_timeout_error(origin, cause));
            }
            sleep(RETRY_INTERVAL).await;
        }
        Ok(())
    }

    /// Counts up to the first entry whose certificate is much later than one that the blocks carry.
    async fn count_timely_entries(&self, entries: &[impl CertifiedEntry]) -> Result<usize, Error> {
        let groups = entries.chunk_by(|left, right| {
            left.get_certificate().header == right.get_certificate().header
        });
        let checks = Vec::from_iter(groups.map(|group| {
            let (header, position) = (group[0].get_certificate().header, group[0].get_position());
            let entry_count = group.len();
            async move {
                Ok::<_, Error>(
                    self.is_close_to_anchors(header, position).await?.then_some(entry_count),
                )
            }
            .boxed()
        }));
        let (mut results, mut timely_count) =
            (stream::iter(checks).buffered(MAX_CONCURRENT_ANCHOR_CHECKS), 0);
        while let Some(Some(entry_count)) = results.try_next().await? {
            timely_count += entry_count;
        }
        Ok(timely_count)
    }

    /// Returns whether `max_faulty` further nodes have confirmed the times.
    async fn compare_page_times<T: CertifiedEntry, Page>(
        &self,
        origin: NodeId,
        entries: &mut Vec<T>,
        requested_count: u64,
        read_copy: &impl Fn(Node) -> Page,
    ) -> bool
    where
        Page: Future<Output = Result<Vec<T>, NodeError>>,
    {
        if self.are_other_nodes_silent().await {
            return false;
        }
        let confirm = Box::pin(async {
            // In an archive, block times cost a node more than the page does.
            let payload_bytes = entries.iter().map(|entry| entry.get_payload().len()).sum();
            let prefers_copies = (entries.len() as u64) < requested_count
                || entries.iter().map(|entry| get_queue_cost(entry.get_payload())).sum::<usize>()
                    < MAX_COPIED_BYTES;
            let is_unavailable = self.0.confirmation.lock().is_unavailable;
            let needs_copies = prefers_copies && is_short_page(entries.len(), payload_bytes)
                || is_unavailable
                || !self.are_certificates_timely(entries).boxed().await;
            !needs_copies || self.adopt_earlier_certificates(origin, entries, read_copy).await
        });
        let max_duration = MAX_CONFIRMATION_DURATION.min(self.0.options.timeout / 2);
        let result = timeout(max_duration, confirm).await;
        result.inspect_err(|_| self.start_reachability_probe(origin)).unwrap_or(false)
    }

    /// Whether a probe has been waiting for `max_faulty` further nodes since [`MIN_SILENCE_DURATION`] ago.
    async fn are_other_nodes_silent(&self) -> bool {
        let Some(mut probe) = self.0.confirmation.lock().reachability_probe.clone() else {
            return false;
        };
        probe.is_in_use.store(true, Ordering::Relaxed);
        let deadline = probe.started_at + MIN_SILENCE_DURATION.min(self.0.options.timeout / 8);
        timeout_at(deadline, probe.end.changed()).await.is_err() && probe.end.has_changed().is_ok()
    }

    /// The probe ends when enough nodes answer, or when the client reads no more receipts.
    fn start_reachability_probe(&self, origin: NodeId) {
        let current = &mut self.0.confirmation.lock().reachability_probe;
        if current.as_ref().is_some_and(|probe| probe.end.has_changed().is_ok()) {
            return;
        }
        let ((end_sender, end), is_in_use) = (watch::channel(()), Arc::new(AtomicBool::new(true)));
        *current = Some(ReachabilityProbe {
            started_at: Instant::now(),
            is_in_use: is_in_use.clone(),
            end,
        });
        let client = self.clone();
        tokio::spawn(async move {
            let _end_sender = end_sender;
            while is_in_use.swap(false, Ordering::Relaxed) {
                let deadline = Instant::now() + MAX_CONFIRMATION_DURATION;
                let request = client.probe_all_voters(origin, Node::fetch_newest_certificate);
                // An attempt that fails early leaves the next page to ask the nodes itself.
                if timeout_at(deadline, request).await.is_ok() {
                    return;
                }
            }
        });
    }

    async fn are_certificates_timely(&self, entries: &[impl CertifiedEntry]) -> bool {
        let groups = entries.chunk_by(CertifiedEntry::shares_proof);
        let (positions, times): (Vec<_>, Vec<_>) =
            groups.map(|group| (group[0].get_position(), get_recorded_time(&group[0]))).unzip();
        let Ok(Ok(block_times)) =
            timeout(BLOCK_TIME_TIMEOUT, self.get_block_times(&positions)).await
        else {
            return false;
        };
        times.into_iter().zip(block_times).all(|(time, block_time)| {
            time.is_some_and(|time| time <= SystemTime::from(block_time) + MAX_CERTIFICATE_DELAY)
        })
    }

    /// Returns whether enough nodes have sent their copies.
    async fn adopt_earlier_certificates<T: CertifiedEntry, Page>(
        &self,
        origin: NodeId,
        entries: &mut Vec<T>,
        read_copy: &impl Fn(Node) -> Page,
    ) -> bool
    where
        Page: Future<Output = Result<Vec<T>, NodeError>>,
    {
        let max_count = entries.len() as u64;
        let committee = self.cluster().get_committee();
        let voter_ids = committee.configuration().nodes.iter().map(|node| node.id);
        // The voters that have neither sent a page nor had a connection error.
        let pending_ids =
            &watch::Sender::new(BTreeSet::from_iter(voter_ids.filter(|id| *id != origin)));
        let read = |node: Node| async move {
            let node_id = node.id;
            let result = read_copy(node).await;
            if matches!(result.as_deref(), Ok([_, ..]) | Err(NodeError::Connection(_))) {
                pending_ids.send_modify(|node_ids| _ = node_ids.remove(&node_id));
            }
            let page = result?;
            match page.is_empty() {
                true => Err(NodeError::from_violation("it omits a committed entry")),
                false => Ok(page),
            }
        };
        let record_page = |node_id, page: Vec<T>| {
            self.inspect_stream_page(node_id, &page, max_count, CertificateChoice::Earliest);
            let is_shorter = page.len() < entries.len();
            entries.truncate(page.len());
            for (entry, other) in entries.iter_mut().zip(page) {
                let (time, other_time) = (get_recorded_time(entry), get_recorded_time(&other));
                if other_time.is_some() && (time.is_none() || other_time < time) {
                    if other_time.map(|time| time + MAX_CERTIFICATE_DELAY) < time {
                        self.0.router.record_slow_node(origin, read_time());
                    }
                    *entry = other;
                } else if is_shorter
                    && time.is_some_and(|time| Some(time + MAX_CERTIFICATE_DELAY) < other_time)
                {
                    // Late certificates make a short page look as if it had reached their limit.
                    self.0.router.record_slow_node(node_id, read_time());
                }
            }
        };
        let confirm = self.poll_known_voters(Some(origin), AnswerLength::Long, read, record_page);
        let mut pending_receiver = pending_ids.subscribe();
        let is_confirmed = tokio::select! {
            biased;
            result = confirm => result.is_ok(),
            _ = pending_receiver.wait_for(BTreeSet::is_empty) => false,
        };
        self.0.confirmation.lock().is_unavailable = !is_confirmed;
        is_confirmed
    }
}

fn get_recorded_time(entry: &impl CertifiedEntry) -> Option<SystemTime> {
    entry.get_certificate().get_time().map(SystemTime::from)
}
