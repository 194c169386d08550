//! J4: fetches and verifies the blocks that precede the snapshot from which this node joined.

use std::sync::Arc;

use nuvale_execution::{Commit, CommittedState, ExecutedBlock, Recovered, Replay, SnapshotId};
use nuvale_types::{BlockRef, Epoch, Header, Height, NodeId, VerifyError};

use super::JoinRequest;
use crate::transfer::{BlockFetcher, FetchedCommit};
use crate::{BlockPage, Timestamp};

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the ledger's history does not give the snapshot of block {} of epoch {} from which this node \
     joined, so more than max_faulty nodes have attested a false one: empty the data directory, \
     set enabled = false under [join], and audit the ledger",
    .0.height, .0.epoch
)]
pub struct FalseSnapshotError(pub SnapshotId);

/// Returns only committed blocks, so no peer can make the node store anything else.
#[derive(Clone, Debug)]
pub struct HistoryFetcher {
    target: SnapshotId,
    /// After the commits that were returned.
    state: CommittedState,
    replay: Replay,
    blocks: BlockFetcher,
}

fn start_fetcher(state: &CommittedState, tip_header: Option<Header>) -> BlockFetcher {
    BlockFetcher::new(state.committee().clone(), state.tip(), tip_header)
}

impl HistoryFetcher {
    /// `recovered` is the history so far, and `target` is from [`CommittedState::compute_history_id`].
    pub fn new(recovered: &Recovered, target: SnapshotId) -> Self {
        let tip_header = recovered.list_committed_blocks().last().map(|block| block.header);
        Self {
            target,
            state: recovered.state.clone(),
            replay: Replay::new(recovered.state.clone()),
            blocks: start_fetcher(&recovered.state, tip_header),
        }
    }

    pub fn is_complete(&self) -> bool {
        self.state.get_epoch_and_height() >= (self.target.epoch, self.target.height)
    }

    /// Call it after each page, and about 20 times a second. `peers` are connected.
    pub fn poll_requests(
        &mut self,
        now: Timestamp,
        peers: &[NodeId],
        bytes_per_second: Option<u64>,
    ) -> Vec<(NodeId, JoinRequest)> {
        if self.is_complete() {
            return Vec::new();
        }
        let epoch = self.state.committee().epoch();
        let height = if epoch < self.target.epoch { Height(u64::MAX) } else { self.target.height };
        let requests = self.blocks.poll_requests(now, peers, height, bytes_per_second).into_iter();
        requests.map(|(peer, request)| (peer, JoinRequest::History { epoch, request })).collect()
    }

    /// Returns the commits to store. The commit that reaches the snapshot's block is returned only if
    /// executing the history gives that snapshot.
    pub fn handle_page(
        &mut self,
        now: Timestamp,
        sender: NodeId,
        epoch: Epoch,
        page: BlockPage,
    ) -> Result<Vec<Commit>, FalseSnapshotError> {
        let mut commits = Vec::new();
        if epoch == self.state.committee().epoch() {
            self.blocks.handle_page(now, sender, page);
        }
        while !self.is_complete()
            && let Some(FetchedCommit { blocks, certificate }) = self.blocks.poll_commit()
        {
            let commit =
                self.replay.push_certified_blocks(blocks, certificate).map_err(|error| {
                    tracing::error!(%error, "a committed block of the history is invalid");
                    FalseSnapshotError(self.target)
                })?;
            self.apply_commit(&commit)?;
            commits.push(commit);
        }
        Ok(commits)
    }

    /// J7: returns the blocks up to the signed `before`, which is above the tip in its epoch, once all have
    /// arrived without a certificate. After an error the fetcher must not be used.
    pub fn take_boundary_blocks(
        &mut self,
        before: BlockRef,
    ) -> Result<Option<Vec<Arc<ExecutedBlock>>>, VerifyError> {
        let Some(chain) = self.blocks.take_chain(before) else { return Ok(None) };
        let blocks = self.state.execute_boundary_blocks(chain)?;
        self.state = self.state.clone().apply_uncertified(&blocks);
        self.replay = Replay::new(self.state.clone());
        Ok(Some(blocks))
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
        if commit.ends_epoch() {
            self.blocks = start_fetcher(&self.state, None);
        }
        let is_false = !was_complete
            && self.is_complete()
            && at_target.as_ref().unwrap_or(&self.state).compute_history_id() != self.target;
        if is_false { Err(FalseSnapshotError(self.target)) } else { Ok(()) }
    }
}
