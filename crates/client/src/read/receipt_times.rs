//! Keeps a node from postdating a receipt. Every later certificate proves an entry too.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use nuvale_flow::{StreamQuery, get_queue_cost};
use nuvale_types::NodeId;
use tokio::sync::watch;
use tokio::time::{Instant, timeout, timeout_at};

use super::entry_query::CertificateChoice;
use super::short_pages::is_short_page;
use crate::client::Node;
use crate::clock::read_time;
use crate::confirmation_state::ReachabilityProbe;
use crate::{Client, CommittedEntry, NodeError};

/// A certificate is this close to its entry's block time, unless an outage interrupted the append.
const MAX_CERTIFICATE_DELAY: Duration = Duration::from_secs(1);
/// Nodes may lack block times while their archives are unreachable.
const BLOCK_TIME_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_CONFIRMATION_DURATION: Duration = Duration::from_secs(5);
/// A complete page of this length is checked by block times, because copies of it would fill a slow link.
const MAX_COPIED_BYTES: usize = 64 << 10;

/// Nodes that are only slow to send a page answer a probe within this time.
const MIN_SILENCE_DURATION: Duration = Duration::from_secs(1);

impl Client {
    /// Gives `entries`, which `origin` sent, certificates that are close to their block times or as early
    /// as an honest node's. It may keep only a part of them. In an outage that leaves at most
    /// `max_faulty` nodes, they stay as they are.
    pub(crate) async fn confirm_receipt_times(
        &self,
        origin: NodeId,
        entries: &mut Vec<CommittedEntry>,
        requested_count: u64,
    ) {
        let is_proved = entries.len() as u64 == requested_count
            && entries.iter().all(|entry| entry.proof.is_timely);
        if is_proved || entries.is_empty() || self.are_other_nodes_silent().await {
            return;
        }
        let confirm = Box::pin(async {
            // In an archive, block times cost a node more than the page does.
            let payload_bytes = entries.iter().map(|entry| entry.payload.len()).sum();
            let prefers_copies = (entries.len() as u64) < requested_count
                || entries.iter().map(|entry| get_queue_cost(&entry.payload)).sum::<usize>()
                    < MAX_COPIED_BYTES;
            let is_unavailable = self.0.confirmation.lock().is_unavailable;
            if prefers_copies && is_short_page(entries.len(), payload_bytes)
                || is_unavailable
                || !self.are_certificates_timely(entries).await
            {
                self.adopt_earlier_certificates(origin, entries).await;
            }
        });
        let max_duration = MAX_CONFIRMATION_DURATION.min(self.0.options.timeout / 2);
        if timeout(max_duration, confirm).await.is_err() {
            self.start_reachability_probe(origin);
        }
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
                let request = client.poll_known_voters(
                    Some(origin),
                    Node::fetch_newest_certificate,
                    |_, _| {},
                );
                // An attempt that fails early leaves the next page to ask the nodes itself.
                if timeout_at(deadline, request).await.is_ok() {
                    return;
                }
            }
        });
    }

    async fn are_certificates_timely(&self, entries: &[CommittedEntry]) -> bool {
        let groups = entries.chunk_by(|left, right| Arc::ptr_eq(&left.proof, &right.proof));
        let (positions, times): (Vec<_>, Vec<_>) =
            groups.map(|group| (group[0].position, get_recorded_time(&group[0]))).unzip();
        let Ok(Ok(block_times)) =
            timeout(BLOCK_TIME_TIMEOUT, self.get_block_times(&positions)).await
        else {
            return false;
        };
        times.into_iter().zip(block_times).all(|(time, block_time)| {
            time.is_some_and(|time| time <= SystemTime::from(block_time) + MAX_CERTIFICATE_DELAY)
        })
    }

    async fn adopt_earlier_certificates(&self, origin: NodeId, entries: &mut Vec<CommittedEntry>) {
        let (stream, from_sequence) = (entries[0].stream(), entries[0].sequence);
        let max_count = entries.len() as u64;
        let committee = self.cluster().get_committee();
        let voter_ids = committee.configuration().nodes.iter().map(|node| node.id);
        // The voters that have neither sent a page nor had a connection error.
        let pending_ids =
            &watch::Sender::new(BTreeSet::from_iter(voter_ids.filter(|id| *id != origin)));
        let read = |node: Node| async move {
            let query = StreamQuery::Range { from_sequence, max_count };
            let node_id = node.id;
            let result = node.read_stream(stream, query, CertificateChoice::Earliest).await;
            if matches!(result.as_deref(), Ok([_, ..]) | Err(NodeError::Connection(_))) {
                pending_ids.send_modify(|node_ids| _ = node_ids.remove(&node_id));
            }
            let page = result?;
            match page.is_empty() {
                true => Err(NodeError::from_violation("it omits a committed entry")),
                false => Ok(page),
            }
        };
        let record_page = |node_id, page: Vec<CommittedEntry>| {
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
        let confirm = self.poll_known_voters(Some(origin), read, record_page);
        let mut pending_receiver = pending_ids.subscribe();
        let is_confirmed = tokio::select! {
            biased;
            result = confirm => result.is_ok(),
            _ = pending_receiver.wait_for(BTreeSet::is_empty) => false,
        };
        self.0.confirmation.lock().is_unavailable = !is_confirmed;
    }
}

fn get_recorded_time(entry: &CommittedEntry) -> Option<SystemTime> {
    entry.certificate().get_time().map(SystemTime::from)
}
