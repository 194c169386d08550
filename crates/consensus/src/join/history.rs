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
    /// Its state follows the commits that were returned.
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
            replay: Replay::new(recovered.state.clone()),
            blocks: start_fetcher(&recovered.state, tip_header),
        }
    }

    pub fn is_complete(&self) -> bool {
        self.replay.state().get_epoch_and_height() >= (self.target.epoch, self.target.height)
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
        let epoch = self.replay.state().committee().epoch();
        let height = if epoch < self.target.epoch { Height(u64::MAX) } else { self.target.height };
        let requests = self.blocks.poll_requests(now, peers, height, bytes_per_second).into_iter();
        requests.map(|(peer, request)| (peer, JoinRequest::History { epoch, request })).collect()
    }

    pub fn receive_page(&mut self, now: Timestamp, sender: NodeId, epoch: Epoch, page: BlockPage) {
        if epoch == self.replay.state().committee().epoch() {
            self.blocks.handle_page(now, sender, page);
        }
    }

    /// Returns the next commits to store, until their batches reach `max_bytes`. The commit that reaches the
    /// snapshot's block is returned only if executing the history gives that snapshot.
    pub fn poll_commits(&mut self, max_bytes: usize) -> Result<Vec<Commit>, FalseSnapshotError> {
        let (mut commits, mut total_bytes) = (Vec::new(), 0);
        while total_bytes < max_bytes
            && !self.is_complete()
            && let Some(fetched) = self.blocks.poll_commit()
        {
            total_bytes += fetched.blocks.iter().map(|it| it.get_batch_bytes()).sum::<usize>();
            commits.push(self.execute_commit(fetched)?);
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
        let blocks = self.replay.state().execute_boundary_blocks(chain)?;
        self.replay = Replay::new(self.replay.state().clone().apply_uncertified(&blocks));
        Ok(Some(blocks))
    }

    fn execute_commit(&mut self, fetched: FetchedCommit) -> Result<Commit, FalseSnapshotError> {
        let FetchedCommit { blocks, certificate, .. } = fetched;
        let target_index = blocks.iter().position(|full_block| {
            let header = &full_block.block.header;
            (header.epoch, header.height) == (self.target.epoch, self.target.height)
        });
        let before_target = target_index.map(|index| (self.replay.state().clone(), index));
        let commit = self.replay.push_certified_blocks(blocks, certificate).map_err(|error| {
            tracing::error!(%error, "a committed block of the history is invalid");
            FalseSnapshotError(self.target)
        })?;
        let state = self.replay.state();
        if commit.ends_epoch() {
            self.blocks = start_fetcher(state, None);
        }
        let at_target =
            before_target.map(|(state, index)| state.apply_uncertified(&commit.blocks[..=index]));
        let is_false = self.is_complete()
            && at_target.as_ref().unwrap_or(state).compute_history_id() != self.target;
        if is_false { Err(FalseSnapshotError(self.target)) } else { Ok(commit) }
    }
}
