//! J2 and J3: finds a snapshot that a quorum attests, and fetches it from one of those nodes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use nuvale_enclave::Counter;
use nuvale_execution::{JoinSnapshot, Recovered, SnapshotId};
use nuvale_types::{Committee, Epoch, EpochChain, EpochProof, NodeId, VerifyError};

use super::provider::{MAX_ATTESTED_SNAPSHOTS, MAX_EPOCH_PROOFS};
use super::{SnapshotReply, SnapshotRequest};
use crate::Timestamp;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// After this long without a snapshot, the node also catches up block by block.
const SUSPENSION_TIMEOUT: Duration = Duration::from_secs(10);
/// For the whole snapshot, or a peer could hold it by sending one byte at a time. It doubles with
/// each failure of the peer, so that a slow link succeeds in a later turn.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_TIMEOUT_DOUBLINGS: u32 = 8;
/// Above 10 million stream heads.
const MAX_SNAPSHOT_BYTES: usize = 512 << 20;

/// J3: whether the node's log lacks the block of its last vote. Any other node catches up block by
/// block, because it needs that block's chain to report (V2).
pub fn may_join(recovered: &Recovered, counter: &Counter) -> bool {
    counter.has_lost_state || counter.last_vote.is_none() || lacks_last_vote(recovered, counter)
}

/// Whether the counter's last vote is for a block beyond the log, which S3 excludes for a current one.
pub fn lacks_last_vote(recovered: &Recovered, counter: &Counter) -> bool {
    counter.last_vote.is_some_and(|vote| {
        (counter.epoch, vote.block.height) > recovered.state.get_epoch_and_height()
            && recovered.uncommitted_blocks.iter().all(|block| block.id != vote.block)
    })
}

#[derive(Clone, Debug)]
struct Transfer {
    peer: NodeId,
    id: SnapshotId,
    bytes: Vec<u8>,
    /// When the next chunk is requested, or requested again.
    request_at: Timestamp,
    deadline: Timestamp,
}

#[derive(Clone, Debug)]
pub struct Joiner {
    node_id: NodeId,
    epochs: EpochChain,
    /// Of the recovery plan that a quorum of operators has signed (C5).
    planned_id: Option<SnapshotId>,
    /// The newest attestation of each peer.
    attestations: BTreeMap<NodeId, Vec<SnapshotId>>,
    failure_counts: BTreeMap<NodeId, u32>,
    transfer: Option<Transfer>,
    poll_at: Timestamp,
    suspension_end: Timestamp,
}

impl Joiner {
    pub fn new(
        node_id: NodeId,
        epochs: EpochChain,
        planned_id: Option<SnapshotId>,
        now: Timestamp,
    ) -> Self {
        let suspension_end = now + SUSPENSION_TIMEOUT;
        let (attestations, failure_counts, transfer, poll_at) = Default::default();
        Self {
            node_id,
            epochs,
            planned_id,
            attestations,
            failure_counts,
            transfer,
            poll_at,
            suspension_end,
        }
    }

    /// Of the newest known epoch. The driver passes only replies from the keys that it lists.
    pub fn committee(&self) -> &Arc<Committee> {
        self.epochs.current()
    }

    /// J3: whether the replica should wait instead of fetching blocks. Only more than `f` peers, or
    /// a timeout, end that.
    pub fn is_snapshot_expected(&self, now: Timestamp) -> bool {
        now < self.suspension_end
    }

    /// Call it after each reply, and several times a second. A snapshot of fewer than `min_size`
    /// entries is of no use.
    pub fn poll_requests(
        &mut self,
        now: Timestamp,
        min_size: u64,
    ) -> Vec<(NodeId, SnapshotRequest)> {
        if self.transfer.as_ref().is_some_and(|transfer| now >= transfer.deadline) {
            self.fail_transfer();
        }
        let mut requests = Vec::new();
        // Polls continue during a transfer, so that the next attempt has current attestations.
        if now >= self.poll_at {
            self.poll_at = now + POLL_INTERVAL;
            let request =
                SnapshotRequest::Attestation { known_epoch: self.committee().epoch(), min_size };
            let voters = self.committee().configuration().nodes.iter();
            requests.extend(voters.filter(|it| it.id != self.node_id).map(|it| (it.id, request)));
        }
        if self.transfer.is_none() {
            self.transfer = self.select_transfer(now, min_size);
        }
        if let Some(transfer) = self.transfer.as_mut().filter(|it| now >= it.request_at) {
            transfer.request_at = now + TRANSFER_TIMEOUT / 2;
            let (digest, offset) = (transfer.id.digest, transfer.bytes.len() as u64);
            requests.push((transfer.peer, SnapshotRequest::Chunk { digest, offset }));
        }
        requests
    }

    /// Returns the snapshot once it is complete and verified.
    pub fn handle_reply(
        &mut self,
        sender: NodeId,
        reply: SnapshotReply,
    ) -> Result<Option<JoinSnapshot>, VerifyError> {
        match reply {
            SnapshotReply::Attestation { ids, epoch_proofs } => {
                self.handle_attestation(sender, ids, epoch_proofs).map(|()| None)
            }
            SnapshotReply::Chunk { digest, offset, bytes, is_last } => {
                let expected = (self.transfer.as_ref()).map(|transfer| {
                    (transfer.peer, transfer.id.digest, transfer.bytes.len() as u64)
                });
                if expected != Some((sender, digest, offset)) {
                    return Ok(None);
                }
                self.append_chunk(&bytes, is_last).inspect_err(|_| self.fail_transfer())
            }
        }
    }

    fn handle_attestation(
        &mut self,
        sender: NodeId,
        ids: Vec<SnapshotId>,
        epoch_proofs: Vec<Arc<EpochProof>>,
    ) -> Result<(), VerifyError> {
        VerifyError::check_limit("the snapshot count", ids.len(), MAX_ATTESTED_SNAPSHOTS)?;
        VerifyError::check_limit("the epoch proof count", epoch_proofs.len(), MAX_EPOCH_PROOFS)?;
        self.committee().get_voter(sender)?;
        self.attestations.insert(sender, ids);
        let empty_count = self.attestations.values().filter(|ids| ids.is_empty()).count();
        if empty_count > self.committee().quorums().max_faulty {
            self.suspension_end = Timestamp::ZERO;
        }
        for proof in epoch_proofs {
            if proof.record.change.epoch > self.committee().epoch() {
                self.epochs.extend(proof)?;
                // The new epoch may have removed their senders, or replaced those senders' keys.
                (self.attestations, self.transfer, self.poll_at) = Default::default();
            }
        }
        Ok(())
    }

    /// J2: with this node, if it votes, the attesters are a quorum. More than `f` of them are others.
    fn count_required_attesters(&self, id: &SnapshotId) -> usize {
        if self.planned_id == Some(*id) {
            return 1;
        }
        let quorums = self.committee().quorums();
        let is_voter = self.committee().get_voter(self.node_id).is_ok();
        (quorums.quorum - usize::from(is_voter)).max(quorums.max_faulty + 1)
    }

    fn iter_attesters(&self, id: SnapshotId) -> impl Iterator<Item = NodeId> {
        self.attestations.iter().filter(move |(_, ids)| ids.contains(&id)).map(|(peer, _)| *peer)
    }

    /// The highest snapshot that has enough attesters, from the one with the fewest failures.
    fn select_transfer(&self, now: Timestamp, min_size: u64) -> Option<Transfer> {
        let is_usable = |id: &&SnapshotId| {
            id.epoch == self.committee().epoch()
                && id.size >= min_size
                && self.iter_attesters(**id).count() >= self.count_required_attesters(id)
        };
        let id = *self.attestations.values().flatten().filter(is_usable).max()?;
        let count_failures = |peer| (self.failure_counts.get(&peer).copied().unwrap_or(0), peer);
        let (failure_count, peer) = self.iter_attesters(id).map(count_failures).min()?;
        let deadline = now + TRANSFER_TIMEOUT * (1 << failure_count.min(MAX_TIMEOUT_DOUBLINGS));
        Some(Transfer { peer, id, bytes: Vec::new(), request_at: now, deadline })
    }

    fn append_chunk(
        &mut self,
        bytes: &[u8],
        is_last: bool,
    ) -> Result<Option<JoinSnapshot>, VerifyError> {
        let transfer = self.transfer.as_mut().expect("the chunk is of the current transfer");
        let total_bytes = transfer.bytes.len() + bytes.len();
        VerifyError::check_limit("the snapshot's length", total_bytes, MAX_SNAPSHOT_BYTES)?;
        transfer.bytes.extend_from_slice(bytes);
        transfer.request_at = Timestamp::ZERO;
        if !is_last {
            return Ok(None);
        }
        let genesis = Committee::clone(self.epochs.get_committee(Epoch(0))?);
        let snapshot = JoinSnapshot::decode(genesis, &transfer.bytes)?;
        let state = snapshot.state();
        let is_attested = state.compute_snapshot_id() == transfer.id
            && state.committee().genesis_block() == self.epochs.current().genesis_block();
        let error = VerifyError::InvalidProof("the snapshot is not the attested one");
        is_attested.then_some(Some(snapshot)).ok_or(error)
    }

    /// The peer is asked again only after its next attestation.
    fn fail_transfer(&mut self) {
        let Some(Transfer { peer, .. }) = self.transfer.take() else { return };
        *self.failure_counts.entry(peer).or_default() += 1;
        self.attestations.remove(&peer);
    }
}
