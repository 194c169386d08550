//! J1: the state after one committed block, from which a node can continue without earlier blocks.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::encoding::{decode, decode_prefix, encode, encode_into};
use nuvale_types::{
    Block, BlockRef, Committee, Digest, Domain, Epoch, EpochChain, Height, ProofOrigin, VerifyError,
};

use crate::{
    CloseState, CommittedState, KeyWindow, RECENT_BLOCK_COUNT, Recovered, StreamTable,
    check_justification_kind, verify_block_signatures,
};

/// No signature covers the tip of a snapshot without blocks, so this prevents overflows of its height.
const MAX_HEIGHT: u64 = 1 << 48;

/// Names a committed state. It is equal on all nodes that have committed the same block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct SnapshotId {
    pub epoch: Epoch,
    pub height: Height,
    pub size: u64,
    /// Covers the block, and the stream heads, the key window and the close state, which no certificate covers.
    pub digest: Digest,
}

impl SnapshotId {
    pub fn compute(
        committee: &Committee,
        tip: BlockRef,
        streams: &StreamTable,
        key_window: Option<&KeyWindow>,
        close_state: CloseState,
    ) -> Self {
        let mut bytes = Domain::Snapshot.encode(&(tip, streams));
        if committee.format_version().has_key_conflicts() {
            encode_into(&mut bytes, &key_window.map(KeyWindow::compute_digest));
        }
        bytes.extend(close_state.encode_suffix());
        let digest = Digest::hash_parts(&[&bytes]);
        Self { epoch: committee.epoch(), height: tip.height, size: tip.checkpoint.size, digest }
    }
}

impl CommittedState {
    pub fn compute_snapshot_id(&self) -> SnapshotId {
        SnapshotId::compute(
            self.committee(),
            self.tip,
            &self.streams,
            self.key_window(),
            self.close_state,
        )
    }

    /// J4: the ID that a part of the history must reach. It omits the key window and the close state, which a snapshot after a
    /// loss lacks (J6), and from which no node votes.
    pub fn compute_history_id(&self) -> SnapshotId {
        SnapshotId::compute(self.committee(), self.tip, &self.streams, None, CloseState::default())
    }
}

/// Its size depends on the number of streams and epochs and on the key window, and not on the number of entries.
#[derive(Clone, Debug)]
pub struct JoinSnapshot {
    /// Without a certificate, because nodes hold none for most blocks.
    state: CommittedState,
    /// The tip and its ancestors, lowest first: `RECENT_BLOCK_COUNT`, or all of the epoch. A snapshot of
    /// [`JoinSnapshot::from_state`] has none.
    blocks: Vec<Arc<Block>>,
}

impl JoinSnapshot {
    /// `chain` is consecutive committed blocks up to the tip of `state`, lowest first. Returns `None`
    /// if they are too few.
    pub fn new(state: CommittedState, chain: &[Arc<Block>]) -> Option<Self> {
        let start = chain.len().checked_sub(count_blocks(&state))?;
        Some(Self { state: state.apply_uncertified(&[]), blocks: chain[start..].to_vec() })
    }

    /// J6: a snapshot whose last blocks are lost. Only a part of the history can continue it.
    pub fn from_state(state: CommittedState) -> Self {
        Self { state: state.apply_uncertified(&[]), blocks: Vec::new() }.without_key_window()
    }

    /// J6: no node votes from the `resume` of a loss, so a report and a signed loss omit its keys.
    #[must_use]
    pub fn without_key_window(self) -> Self {
        Self { state: self.state.without_key_window(), ..self }
    }

    /// Whether it has the blocks that a voter needs (S2).
    pub fn has_recent_blocks(&self) -> bool {
        self.blocks.len() == count_blocks(&self.state)
    }

    pub fn state(&self) -> &CommittedState {
        &self.state
    }

    /// The blocks against which the next ones are validated (S2), lowest first. A block whose parent
    /// is absent is left out, because nothing shows which justification it needs.
    pub fn get_recent_blocks(&self) -> &[Arc<Block>] {
        let start = usize::from(self.state.tip.height.0 > RECENT_BLOCK_COUNT);
        self.blocks.get(start..).unwrap_or_default()
    }

    /// Completes `recovered`, the replay of a log that continues this snapshot.
    pub fn add_recent_blocks(&self, recovered: &mut Recovered) {
        let (epoch, tip_height) = recovered.state.get_epoch_and_height();
        let recent_blocks = self.get_recent_blocks().iter().filter(|block| {
            block.header.epoch == epoch
                && block.header.height.0 + RECENT_BLOCK_COUNT >= tip_height.0
        });
        recovered.recent_blocks.splice(0..0, recent_blocks.cloned());
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = encode(&(self.state.encode(), &self.blocks));
        if !self.has_recent_blocks() {
            encode_into(&mut bytes, &self.state.tip);
        }
        bytes
    }

    /// Like [`JoinSnapshot::decode`], and accepts one of [`JoinSnapshot::from_state`], whose tip only the
    /// next block confirms.
    pub fn decode_for_history(genesis: Committee, bytes: &[u8]) -> Result<Self, VerifyError> {
        Self::decode_from(EpochChain::from_committee(genesis), ProofOrigin::Untrusted, bytes)
    }

    /// Like [`JoinSnapshot::decode_for_history`], for a snapshot that this node has verified and stored. `known`
    /// has any epochs of the ledger.
    pub fn decode_stored(known: &EpochChain, bytes: &[u8]) -> Result<Self, VerifyError> {
        Self::decode_from(known.truncate_after(Epoch(0)), ProofOrigin::Stored(known), bytes)
    }

    fn decode_from(
        genesis: EpochChain,
        origin: ProofOrigin<'_>,
        bytes: &[u8],
    ) -> Result<Self, VerifyError> {
        let mut remaining = bytes;
        let (state, blocks): (Vec<u8>, Vec<Arc<Block>>) = decode_prefix(&mut remaining)?;
        if !blocks.is_empty() || remaining.is_empty() {
            return Self::decode_with_blocks(genesis, origin, &state, blocks)
                .and_then(|it| decode::<()>(remaining).map(|()| it));
        }
        let tip: BlockRef = decode(remaining)?;
        let state = CommittedState::decode_with_tip(genesis, origin, &state, Some(tip))?;
        if state.certificate().is_some() || tip.height == Height(0) || tip.height.0 > MAX_HEIGHT {
            return Err(VerifyError::InvalidBlock("a snapshot without blocks has an invalid tip"));
        }
        Ok(Self { state, blocks })
    }

    /// Verifies everything that [`CommittedState::compute_snapshot_id`] does not cover. The caller
    /// must compare that ID with one that it trusts.
    pub fn decode(genesis: Committee, bytes: &[u8]) -> Result<Self, VerifyError> {
        let (state, blocks): (Vec<u8>, Vec<Arc<Block>>) = decode(bytes)?;
        Self::decode_with_blocks(
            EpochChain::from_committee(genesis),
            ProofOrigin::Untrusted,
            &state,
            blocks,
        )
    }

    fn decode_with_blocks(
        genesis: EpochChain,
        origin: ProofOrigin<'_>,
        state: &[u8],
        blocks: Vec<Arc<Block>>,
    ) -> Result<Self, VerifyError> {
        let tip = blocks.last().map(|block| block.header.compute_ref());
        let state = CommittedState::decode_with_tip(genesis, origin, state, tip)?;
        if state.certificate().is_some() || blocks.len() != count_blocks(&state) {
            return Err(VerifyError::InvalidBlock(
                "a snapshot has other blocks than its last ones",
            ));
        }
        let mut parent: Option<&Block> = None;
        for block in &blocks {
            verify_block_signatures(block, state.committee())?;
            if parent.is_some_and(|parent| parent.header.compute_digest() != block.header.parent) {
                return Err(VerifyError::InvalidBlock("a snapshot's blocks are not one chain"));
            }
            if parent.is_some() || block.header.height == Height(1) {
                check_justification_kind(block, parent.map(|parent| &parent.header))?;
            }
            parent = Some(block);
        }
        Ok(Self { state, blocks })
    }
}

fn count_blocks(state: &CommittedState) -> usize {
    state.tip.height.0.min(RECENT_BLOCK_COUNT) as usize
}
