//! J1: attests this node's snapshots to joining peers, and sends them one.

use std::collections::BTreeMap;
use std::ops::DerefMut;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use nuvale_execution::{JoinSnapshot, SnapshotId};
use nuvale_types::encoding::encode;
use nuvale_types::{Digest, NodeId};

use super::recorder::CAPTURE_COUNT;
use super::{SnapshotRecorder, SnapshotReply, SnapshotRequest};
use crate::{Page, PageRequest, Timestamp};

pub(super) const MAX_ATTESTED_SNAPSHOTS: usize = 2 * CAPTURE_COUNT;
pub(super) const MAX_EPOCH_PROOFS: usize = 4;
/// Bounds the copying and hashing that requests cause, however many there are.
const REFRESH_INTERVAL: Duration = Duration::from_millis(200);
/// After a longer pause the earlier snapshots are withdrawn. A quorum would agree on one of those
/// first, and the joining node would have to catch up from there.
const MAX_REFRESH_GAP: Duration = Duration::from_secs(2);
/// The snapshots are dropped this long after the last request.
const RETENTION_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug)]
struct Attested {
    digest: Digest,
    snapshot: JoinSnapshot,
    encoded: OnceLock<Vec<u8>>,
}

/// Its methods take a function that locks the recorder, so that commits do not wait for hashing.
#[derive(Clone, Debug, Default)]
pub struct SnapshotProvider {
    attested: BTreeMap<SnapshotId, Arc<Attested>>,
    /// What each peer is fetching. It outlasts `attested`, so that a slow transfer completes.
    transfers: BTreeMap<NodeId, Arc<Attested>>,
    refresh_at: Timestamp,
    expires_at: Option<Timestamp>,
}

impl SnapshotProvider {
    pub fn handle_request<Recorder: DerefMut<Target = SnapshotRecorder>>(
        &mut self,
        now: Timestamp,
        sender: NodeId,
        request: SnapshotRequest,
        lock_recorder: impl FnOnce() -> Recorder,
    ) -> SnapshotReply {
        self.expires_at = Some(now + RETENTION_TIMEOUT);
        let (known_epoch, min_size) = match request {
            SnapshotRequest::Attestation { known_epoch, min_size, fetched_digest } => {
                if let Some(digest) = fetched_digest {
                    self.retain_snapshot(sender, digest);
                }
                (known_epoch, min_size)
            }
            SnapshotRequest::Page { digest, request } => {
                return SnapshotReply::Page {
                    digest,
                    page: self.read_page(sender, digest, request),
                };
            }
        };
        let mut recorder = lock_recorder();
        if recorder.state().tip().checkpoint.size < min_size {
            return SnapshotReply::Attestation { ids: Vec::new(), epoch_proofs: Vec::new() };
        }
        // C12: the joining node needs only the newest committee, and the snapshot has the others.
        let epochs = recorder.state().epochs();
        let mut epoch_proofs = epochs.list_required_proofs(known_epoch, epochs.current().epoch());
        epoch_proofs.truncate(MAX_EPOCH_PROOFS);
        if now >= self.refresh_at + MAX_REFRESH_GAP {
            self.attested.clear();
            recorder.stop_capturing();
        }
        if now >= self.refresh_at {
            self.refresh_at = now + REFRESH_INTERVAL;
            let snapshots = recorder.take_snapshots();
            drop(recorder);
            // I4: no node could vote from a snapshot without a key window.
            let usable = snapshots.into_iter().filter(|it| it.state().key_window().is_some());
            usable.for_each(|snapshot| self.insert_snapshot(snapshot));
        }
        SnapshotReply::Attestation { ids: self.attested.keys().copied().collect(), epoch_proofs }
    }

    pub fn remove_expired<Recorder: DerefMut<Target = SnapshotRecorder>>(
        &mut self,
        now: Timestamp,
        lock_recorder: impl FnOnce() -> Recorder,
    ) {
        if self.expires_at.is_some_and(|expires_at| now >= expires_at) {
            *self = Self::default();
            lock_recorder().stop_capturing();
        }
    }

    fn insert_snapshot(&mut self, snapshot: JoinSnapshot) {
        let id = snapshot.state().compute_snapshot_id();
        self.attested.entry(id).or_insert_with(|| {
            Arc::new(Attested { digest: id.digest, snapshot, encoded: OnceLock::new() })
        });
        if self.attested.len() > MAX_ATTESTED_SNAPSHOTS {
            self.attested.pop_first();
        }
    }

    fn retain_snapshot(&mut self, peer: NodeId, digest: Digest) -> Option<&Arc<Attested>> {
        if let Some(attested) = self.attested.values().find(|it| it.digest == digest) {
            self.transfers.insert(peer, attested.clone());
        }
        self.transfers.get(&peer).filter(|attested| attested.digest == digest)
    }

    fn read_page(&mut self, peer: NodeId, digest: Digest, request: PageRequest) -> Page<Vec<u8>> {
        let Some(attested) = self.retain_snapshot(peer, digest) else {
            return Page::from_items(request, []);
        };
        let encoded = attested.encoded.get_or_init(|| encode(&attested.snapshot.encode()));
        Page::from_encoded_item(request, encoded)
    }
}
