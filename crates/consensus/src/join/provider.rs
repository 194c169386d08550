//! J1: attests this node's snapshots to joining peers, and sends them one.

use std::collections::BTreeMap;
use std::ops::DerefMut;
use std::sync::Arc;
use std::time::Duration;

use nuvale_execution::{JoinSnapshot, SnapshotId};
use nuvale_types::{Digest, NodeId};

use super::recorder::CAPTURE_COUNT;
use super::{SnapshotRecorder, SnapshotReply, SnapshotRequest};
use crate::Timestamp;

pub(super) const MAX_ATTESTED_SNAPSHOTS: usize = 2 * CAPTURE_COUNT;
pub(super) const MAX_EPOCH_PROOFS: usize = 4;
pub(super) const CHUNK_BYTES: usize = 1 << 20;
/// Bounds the copying and hashing that requests cause, however many there are.
const REFRESH_INTERVAL: Duration = Duration::from_millis(200);
/// After a longer pause the earlier snapshots are withdrawn. A quorum would agree on one of those
/// first, and the joining node would have to catch up from there.
const MAX_REFRESH_GAP: Duration = Duration::from_secs(2);
/// The snapshots are dropped this long after the last request.
const RETENTION_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Debug)]
struct Attested {
    snapshot: JoinSnapshot,
    encoded: Option<Arc<[u8]>>,
}

/// Its methods take a function that locks the recorder, so that commits do not wait for hashing.
#[derive(Clone, Debug, Default)]
pub struct SnapshotProvider {
    attested: BTreeMap<SnapshotId, Attested>,
    /// What each peer is fetching. It outlasts `attested`, so that a slow transfer completes.
    transfers: BTreeMap<NodeId, (Digest, Arc<[u8]>)>,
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
            SnapshotRequest::Attestation { known_epoch, min_size } => (known_epoch, min_size),
            SnapshotRequest::Chunk { digest, offset } => {
                return self.read_chunk(sender, digest, offset);
            }
        };
        let mut recorder = lock_recorder();
        if recorder.state().tip().checkpoint.size < min_size {
            return SnapshotReply::Attestation { ids: Vec::new(), epoch_proofs: Vec::new() };
        }
        let proofs = recorder.state().epochs().proofs().iter().skip(known_epoch.0 as usize);
        let epoch_proofs = proofs.take(MAX_EPOCH_PROOFS).cloned().collect();
        if now >= self.refresh_at + MAX_REFRESH_GAP {
            self.attested.clear();
            recorder.stop_capturing();
        }
        if now >= self.refresh_at {
            self.refresh_at = now + REFRESH_INTERVAL;
            let snapshots = recorder.take_snapshots();
            drop(recorder);
            snapshots.into_iter().for_each(|snapshot| self.insert_snapshot(snapshot));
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
        self.attested.entry(id).or_insert(Attested { snapshot, encoded: None });
        if self.attested.len() > MAX_ATTESTED_SNAPSHOTS {
            self.attested.pop_first();
        }
    }

    fn read_chunk(&mut self, peer: NodeId, digest: Digest, offset: u64) -> SnapshotReply {
        if let Some((_, Attested { snapshot, encoded })) =
            self.attested.iter_mut().find(|(id, _)| id.digest == digest)
        {
            let encoded = encoded.get_or_insert_with(|| snapshot.encode().into());
            self.transfers.insert(peer, (digest, encoded.clone()));
        }
        let transfer = self.transfers.get(&peer).filter(|(transferred, _)| *transferred == digest);
        let remaining = transfer.and_then(|(_, encoded)| encoded.get(offset as usize..));
        let remaining = remaining.unwrap_or_default();
        let bytes = remaining[..remaining.len().min(CHUNK_BYTES)].to_vec();
        SnapshotReply::Chunk { digest, offset, is_last: bytes.len() == remaining.len(), bytes }
    }
}
