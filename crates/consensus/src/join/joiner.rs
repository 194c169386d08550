//! J2 and J3: finds a snapshot that a quorum attests, and fetches it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use nuvale_enclave::Counter;
use nuvale_execution::{JoinSnapshot, Recovered, SnapshotId};
use nuvale_types::{
    Committee, Epoch, EpochChain, EpochProof, KeyedStreams, NodeId, StreamHead, StreamKey,
    VerifyError,
};

use super::attestation_poll::AttestationPoll;
use super::provider::{MAX_ATTESTED_SNAPSHOTS, MAX_EPOCH_PROOFS};
use super::{SnapshotReply, SnapshotRequest};
use crate::{Timestamp, Transfer, TransferGoal};

/// After this long without a snapshot, the node also catches up block by block.
const SUSPENSION_TIMEOUT: Duration = Duration::from_secs(10);
/// The least limit on a snapshot, which covers all that is not a stream head. A key window has at most 68 MB.
const MAX_SNAPSHOT_BYTES: usize = 512 << 20;
const STREAM_HEAD_BYTES: usize = size_of::<(StreamKey, StreamHead)>();

/// A stream outlasts its member's removal and a lower limit, so every epoch counts.
fn compute_max_snapshot_bytes(epochs: &EpochChain) -> usize {
    let committees =
        (0..=epochs.current().epoch().0).flat_map(|it| epochs.get_committee(Epoch(it)));
    let mut stream_counts = BTreeMap::<_, u32>::new();
    for configuration in committees.map(|committee| committee.configuration()) {
        for member in &configuration.members {
            let count = stream_counts.entry(member.id).or_default();
            let has_keyed_streams = configuration.format_version.has_key_conflicts();
            let keyed_count = if has_keyed_streams { KeyedStreams::COUNT } else { 0 };
            *count = (configuration.limits.max_streams_per_member + keyed_count).max(*count);
        }
    }
    let head_bytes = stream_counts.values().map(|count| *count as usize * STREAM_HEAD_BYTES);
    MAX_SNAPSHOT_BYTES + head_bytes.sum::<usize>()
}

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
pub struct Joiner {
    node_id: NodeId,
    epochs: EpochChain,
    /// Of the recovery plan that a quorum of operators has signed (C5).
    planned_id: Option<SnapshotId>,
    /// J3: a smaller snapshot would hide logged entries from a survivor's report (C6).
    logged_size: u64,
    /// The newest attestation of each peer.
    attestations: BTreeMap<NodeId, Vec<SnapshotId>>,
    fetched_id: Option<SnapshotId>,
    transfer: Transfer<Vec<u8>>,
    polls: BTreeMap<NodeId, AttestationPoll>,
    suspension_end: Timestamp,
}

impl Joiner {
    pub fn new(
        node_id: NodeId,
        epochs: EpochChain,
        recovered: &Recovered,
        planned_id: Option<SnapshotId>,
        now: Timestamp,
    ) -> Self {
        let sizes = recovered.uncommitted_blocks.iter().map(|it| it.block.header.checkpoint.size);
        Self {
            node_id,
            epochs,
            planned_id,
            logged_size: sizes.max().unwrap_or(0),
            attestations: BTreeMap::new(),
            fetched_id: None,
            transfer: Transfer::new(0..1, MAX_SNAPSHOT_BYTES),
            polls: BTreeMap::new(),
            suspension_end: now + SUSPENSION_TIMEOUT,
        }
    }

    /// Of the newest known epoch. The driver passes only replies from the keys that it lists.
    pub fn committee(&self) -> &Arc<Committee> {
        self.epochs.current()
    }

    pub fn get_epochs(&self) -> &EpochChain {
        &self.epochs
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
        let min_size = min_size.max(self.logged_size);
        let peers: Vec<_> = self.attestations.keys().copied().collect();
        let max_faulty = self.committee().quorums().max_faulty;
        // A newer snapshot replaces the fetched one only if no honest peer is sure to have that.
        if (self.fetched_id.is_none() || self.transfer.count_possible_servers(&peers) <= max_faulty)
            && let Some(id) =
                self.select_snapshot(min_size).filter(|id| Some(*id) != self.fetched_id)
        {
            self.fetched_id = Some(id);
            self.polls.values_mut().for_each(AttestationPoll::skip_interval);
            self.transfer.restart(0..1);
            self.transfer.set_max_item_bytes(compute_max_snapshot_bytes(&self.epochs));
        }
        let (mut requests, fetched_digest) = (Vec::new(), self.fetched_id.map(|id| id.digest));
        let committee = self.epochs.current();
        for voter in committee.configuration().nodes.iter().filter(|it| it.id != self.node_id) {
            let poll = self.polls.entry(voter.id).or_default();
            if let Some(known_epoch) = poll.poll_request(now, committee.epoch()) {
                requests.push((
                    voter.id,
                    SnapshotRequest::Attestation { known_epoch, min_size, fetched_digest },
                ));
            }
        }
        if let Some(digest) = fetched_digest {
            let goal =
                TransferGoal { peers: &peers, max_faulty, end_index: 1, bytes_per_second: None };
            let pages = self.transfer.poll_requests(now, goal).into_iter();
            requests.extend(
                pages.map(|(peer, request)| (peer, SnapshotRequest::Page { digest, request })),
            );
        }
        requests
    }

    /// Returns the snapshot once it is complete and verified.
    pub fn handle_reply(
        &mut self,
        now: Timestamp,
        sender: NodeId,
        reply: SnapshotReply,
    ) -> Result<Option<JoinSnapshot>, VerifyError> {
        let (digest, page) = match reply {
            SnapshotReply::Attestation { ids, epoch_proofs } => {
                return self.handle_attestation(sender, ids, epoch_proofs).map(|()| None);
            }
            SnapshotReply::Page { digest, page } => (digest, page),
        };
        let Some(id) = self.fetched_id.filter(|id| id.digest == digest) else { return Ok(None) };
        self.transfer.handle_page(now, sender, page);
        let Some((peer, bytes)) = self.transfer.take_item() else { return Ok(None) };
        self.verify_snapshot(id, &bytes).map(Some).inspect_err(|error| {
            self.transfer.ban_peer(peer, error);
            self.transfer.rewind(0, []);
        })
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
        self.polls.entry(sender).or_default().record_reply();
        self.attestations.insert(sender, ids);
        let empty_count = self.attestations.values().filter(|ids| ids.is_empty()).count();
        if empty_count > self.committee().quorums().max_faulty {
            self.suspension_end = Timestamp::ZERO;
        }
        for proof in epoch_proofs {
            if proof.record.change.epoch > self.committee().epoch() {
                self.epochs.extend(proof)?;
                // The new epoch may have removed their senders, or replaced those senders' keys.
                (self.attestations, self.fetched_id) = Default::default();
                self.polls.values_mut().for_each(AttestationPoll::skip_interval);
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

    /// The highest snapshot that has enough attesters.
    fn select_snapshot(&self, min_size: u64) -> Option<SnapshotId> {
        let is_usable = |id: &&SnapshotId| {
            id.epoch == self.committee().epoch()
                && id.size >= min_size
                && self.iter_attesters(**id).count() >= self.count_required_attesters(id)
        };
        self.attestations.values().flatten().filter(is_usable).max().copied()
    }

    fn verify_snapshot(&self, id: SnapshotId, bytes: &[u8]) -> Result<JoinSnapshot, VerifyError> {
        let genesis = Committee::clone(self.epochs.get_committee(Epoch(0))?);
        let snapshot = JoinSnapshot::decode(genesis, bytes)?;
        let state = snapshot.state();
        let is_attested = state.compute_snapshot_id() == id
            && state.committee().genesis_block() == self.epochs.current().genesis_block();
        let error = VerifyError::InvalidProof("the snapshot is not the attested one");
        is_attested.then_some(snapshot).ok_or(error)
    }
}

#[cfg(test)]
mod tests {
    use nuvale_types::fixtures::build_configuration;

    use super::*;

    #[test]
    fn the_limit_on_a_snapshot_covers_every_allowed_stream() {
        let mut configuration = build_configuration(4, 400);
        configuration.limits.max_streams_per_member = 1 << 16;
        let max_bytes = compute_max_snapshot_bytes(&EpochChain::new(configuration).unwrap());
        assert!(max_bytes > (400 << 16) * 48, "{max_bytes}");
    }
}
