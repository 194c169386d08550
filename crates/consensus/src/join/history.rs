//! J4: fetches and verifies the blocks that precede the snapshot from which this node joined.

use std::sync::Arc;
use std::time::Duration;

use nuvale_execution::{
    Commit, CommittedState, FullBlock, LogRecord, Recovered, Replay, SnapshotId,
    check_justification_kind, verify_block_signatures,
};
use nuvale_types::{Batch, Block, Epoch, Header, Height, NodeId, VerifyError};

use super::{HistoryPage, JoinRequest};
use crate::Timestamp;

/// Each peer in turn is asked for pages during this time, so a slow one wastes only its own share.
const TURN_DURATION: Duration = Duration::from_secs(5);
const PAGE_TIMEOUT: Duration = Duration::from_secs(5);
const FAILURE_DELAY: Duration = Duration::from_millis(50);

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the ledger's history does not give the snapshot of block {} of epoch {} from which this node \
     joined, so more than max_faulty nodes have attested a false one: remove joined/ from the data \
     directory, set enabled = false under [join], and audit the ledger",
    .0.height, .0.epoch
)]
pub struct FalseSnapshotError(pub SnapshotId);

#[derive(Clone, Copy, Debug)]
struct Turn {
    peer: NodeId,
    ends_at: Timestamp,
    /// Whether the uncommitted blocks came from another peer, whose fault a failure may then be.
    has_inherited_blocks: bool,
}

/// Returns only committed blocks, so no peer can make the node store anything else.
#[derive(Clone, Debug)]
pub struct HistoryFetcher {
    target: SnapshotId,
    /// After the commits that were returned.
    state: CommittedState,
    replay: Replay,
    /// Of the committed tip, unless that is the epoch's genesis block or was damaged in the log.
    tip_header: Option<Header>,
    /// Of the last received block, if that is not committed yet.
    pending_header: Option<Header>,
    turn: Option<Turn>,
    is_page_requested: bool,
    /// When the requested page times out, or else when the next may be requested.
    deadline: Timestamp,
}

impl HistoryFetcher {
    /// `recovered` is the history so far.
    pub fn new(recovered: &Recovered, target: SnapshotId) -> Self {
        Self {
            target,
            state: recovered.state.clone(),
            replay: Replay::new(recovered.state.clone()),
            tip_header: recovered.list_committed_blocks().last().map(|block| block.header),
            pending_header: None,
            turn: None,
            is_page_requested: false,
            deadline: Timestamp::ZERO,
        }
    }

    pub fn is_complete(&self) -> bool {
        self.state.get_epoch_and_height() >= (self.target.epoch, self.target.height)
    }

    fn get_next_height(&self) -> (Epoch, Height) {
        let (epoch, tip_height) = self.replay.state().get_epoch_and_height();
        (epoch, self.pending_header.map_or(tip_height, |header| header.height).next())
    }

    /// Call it after each page, and several times a second. `peers` are connected and ascending.
    pub fn poll_request(
        &mut self,
        now: Timestamp,
        peers: &[NodeId],
    ) -> Option<(NodeId, JoinRequest)> {
        let is_connected = self.turn.is_some_and(|turn| peers.contains(&turn.peer));
        if self.is_complete() || is_connected && now < self.deadline {
            return None;
        }
        let has_timed_out = std::mem::take(&mut self.is_page_requested);
        let may_continue = |turn: &Turn| is_connected && !has_timed_out && now < turn.ends_at;
        let turn = self.turn.filter(may_continue).or_else(|| {
            let next = peers.iter().find(|peer| Some(**peer) > self.turn.map(|turn| turn.peer));
            let (peer, has_inherited_blocks) =
                (*next.or(peers.first())?, self.pending_header.is_some());
            Some(Turn { peer, ends_at: now + TURN_DURATION, has_inherited_blocks })
        })?;
        (self.turn, self.is_page_requested, self.deadline) = (Some(turn), true, now + PAGE_TIMEOUT);
        let (epoch, from_height) = self.get_next_height();
        Some((turn.peer, JoinRequest::History { epoch, from_height }))
    }

    /// Returns the commits to store, or `None` if the page was of no use. The commit that reaches the
    /// snapshot's block is returned only if executing the history gives that snapshot.
    pub fn handle_page(
        &mut self,
        now: Timestamp,
        sender: NodeId,
        page: HistoryPage,
    ) -> Result<Option<Vec<Commit>>, FalseSnapshotError> {
        let is_requested =
            self.is_page_requested && (page.epoch, page.from_height) == self.get_next_height();
        let mut commits = Vec::new();
        let Some(mut turn) = self.turn.filter(|turn| is_requested && turn.peer == sender) else {
            return Ok(None);
        };
        (self.is_page_requested, self.deadline) = (false, now);
        let result = self.replay_page(page, &mut commits);
        if let Err(error) = &result {
            tracing::debug!(%sender, %error, "cannot use a page of history");
            self.replay.discard_uncommitted();
            self.pending_header = None;
            if !turn.has_inherited_blocks {
                (turn.ends_at, self.deadline) = (now, now + FAILURE_DELAY);
            }
        }
        self.turn = Some(Turn { has_inherited_blocks: false, ..turn });
        commits.iter().try_for_each(|commit| self.apply_commit(commit))?;
        Ok((result.is_ok() || !commits.is_empty()).then_some(commits))
    }

    fn replay_page(
        &mut self,
        page: HistoryPage,
        commits: &mut Vec<Commit>,
    ) -> Result<(), VerifyError> {
        let start = self.get_next_height();
        let committee = self.replay.state().committee().clone();
        let (mut blocks, mut certificates) =
            (page.blocks.into_iter(), page.certificates.into_iter().peekable());
        // C3: this node's epoch may end at a lower block than the sender's.
        while let (epoch, height) = self.get_next_height()
            && epoch == page.epoch
        {
            // A certificate precedes the later blocks, whose justifications would make it redundant.
            let claim = certificates.peek().map(|next| next.get_claim(&committee)).transpose()?;
            let is_due = claim.is_some_and(|(_, block)| block.height < height);
            let record = match certificates.next_if(|_| is_due) {
                Some(certificate) => LogRecord::Certificate(certificate),
                None => match blocks.next() {
                    Some((block, batches)) => LogRecord::Block(self.accept_block(block, batches)?),
                    None => break,
                },
            };
            let Some(commit) = self.replay.push_record(record)? else { continue };
            let tip_header = commit.blocks.last().map(|block| block.full_block.block.header);
            self.pending_header
                .take_if(|pending| commit.ends_epoch() || Some(*pending) == tip_header);
            self.tip_header = tip_header.filter(|_| !commit.ends_epoch());
            commits.push(commit);
        }
        let error = VerifyError::InvalidBlock("the page has nothing new");
        (self.get_next_height() > start || !commits.is_empty()).then_some(()).ok_or(error)
    }

    /// A certificate will cover the batches, so their members' signatures need no verification. Each
    /// justification is verified at once, which bounds the uncommitted chain as it does in consensus.
    fn accept_block(
        &mut self,
        block: Arc<Block>,
        batches: Vec<Vec<u8>>,
    ) -> Result<Arc<FullBlock>, VerifyError> {
        let (state, header) = (self.replay.state(), block.header);
        let parent = self.pending_header.map_or(state.tip(), |pending| pending.compute_ref());
        let parent_header = self.pending_header.or(self.tip_header);
        if (header.height, header.parent) != (parent.height.next(), parent.digest)
            || parent_header.is_some_and(|parent| parent.is_recovery())
        {
            return Err(VerifyError::InvalidBlock("it does not continue the history"));
        }
        state.committee().check_epoch(header.epoch)?;
        // C5: operators sign a recovery block's certificate, and nobody signs the block.
        if !header.is_recovery() {
            verify_block_signatures(&block, state.committee())?;
            if parent_header.is_some() || parent.height == Height(0) {
                check_justification_kind(&block, parent_header.as_ref())?;
            }
        }
        let batches = batches.into_iter().map(|batch| Batch::decode(batch.into()).map(Arc::new));
        let batches = batches.collect::<Result<_, _>>()?;
        let full_block = FullBlock { id: header.compute_id(), block, batches };
        full_block.validate_content(state.committee())?;
        self.pending_header = Some(header);
        Ok(Arc::new(full_block))
    }

    fn apply_commit(&mut self, commit: &Commit) -> Result<(), FalseSnapshotError> {
        let was_complete = self.is_complete();
        let target_index = commit.blocks.iter().position(|block| {
            let header = &block.full_block.block.header;
            (header.epoch, header.height) == (self.target.epoch, self.target.height)
        });
        let at_target = target_index
            .map(|index| self.state.clone().apply_uncertified(&commit.blocks[..=index]));
        self.state.apply_commit(commit);
        let is_false = !was_complete
            && self.is_complete()
            && at_target.as_ref().unwrap_or(&self.state).compute_snapshot_id() != self.target;
        if is_false { Err(FalseSnapshotError(self.target)) } else { Ok(()) }
    }
}
