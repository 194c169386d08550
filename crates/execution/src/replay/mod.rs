//! What a node logs, and how it rebuilds its state from that log.

mod forecast;
mod logged_votes;
mod parts;

use std::collections::BTreeMap;
use std::sync::Arc;

use nuvale_types::{
    Batch, Block, BlockRef, Certificate, Checkpoint, Digest, Epoch, Header, Height, Justification,
    VerifiedCertificate, VerifiedVotes, VerifyError, VoteProof,
};

pub use self::forecast::Forecast;
pub use self::logged_votes::LoggedVotes;
use crate::{
    Ancestry, Commit, CommittedState, ExecutedBlock, Execution, FullBlock, validate_block,
};

/// How many heights below the committed tip a restart must replay. It exceeds twice
/// `PIPELINE_WINDOW`, so that the chain of a recent vote survives the restart (V2).
pub const RECENT_BLOCK_COUNT: u64 = 192;

const MISSING_BLOCK: VerifyError =
    VerifyError::InvalidBlock("a committed block is missing from the log");

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LogRecord {
    /// A validated block. It follows its parent in the log, and may never commit.
    Block(Arc<FullBlock>),
    /// A commit certificate that no block's justification replaces. It follows the blocks that it
    /// commits.
    Certificate(Arc<Certificate>),
    /// S7: the chain of a vote that the counter may hold, logged before it leaves the recent blocks.
    LastVote(Arc<VoteProof>),
}

impl LogRecord {
    fn as_block(&self) -> Option<&Arc<FullBlock>> {
        if let Self::Block(block) = self { Some(block) } else { None }
    }

    pub fn find_epoch(&self) -> Option<Epoch> {
        match self {
            Self::Block(full_block) => Some(full_block.block.header.epoch),
            Self::Certificate(certificate) => Some(certificate.header.epoch),
            Self::LastVote(proof) => proof.headers.last().map(|header| header.epoch),
        }
    }
}

impl Commit {
    /// The records whose replay gives this commit.
    pub fn iter_records(&self) -> impl Iterator<Item = LogRecord> {
        let blocks = self.blocks.iter().map(|block| LogRecord::Block(block.full_block.clone()));
        blocks.chain([LogRecord::Certificate(self.certificate.as_shared().clone())])
    }
}

/// The state from which consensus restarts.
#[derive(Clone, Debug)]
pub struct Recovered {
    pub state: CommittedState,
    /// The logged blocks of this epoch within `RECENT_BLOCK_COUNT` heights up to the committed tip,
    /// discarded ones included, lowest first.
    pub recent_blocks: Vec<Arc<Block>>,
    /// The logged blocks above the committed tip, lowest first.
    pub uncommitted_blocks: Vec<Arc<FullBlock>>,
    /// Of this epoch.
    pub last_votes: LoggedVotes,
}

impl Recovered {
    /// The committed tip and those of its ancestors that are among `recent_blocks`, lowest first.
    pub fn list_committed_blocks(&self) -> Vec<Arc<Block>> {
        let (mut digest, mut chain) = (self.state.tip().digest, Vec::new());
        for block in self.recent_blocks.iter().rev() {
            if block.header.compute_digest() == digest {
                digest = block.header.parent;
                chain.push(block.clone());
            }
        }
        chain.reverse();
        chain
    }
}

/// Folds log records, in order, into commits and a [`Recovered`] state.
#[derive(Clone, Debug)]
pub struct Replay {
    state: CommittedState,
    recent_blocks: BTreeMap<(Height, Digest), Arc<Block>>,
    uncommitted_blocks: BTreeMap<(Height, Digest), Arc<FullBlock>>,
    last_votes: LoggedVotes,
}

impl Replay {
    /// Starts from the empty ledger or a snapshot. The records must start no later than the first
    /// block within `RECENT_BLOCK_COUNT` heights of the state's tip.
    pub fn new(state: CommittedState) -> Self {
        Self {
            state,
            recent_blocks: BTreeMap::new(),
            uncommitted_blocks: BTreeMap::new(),
            last_votes: LoggedVotes::default(),
        }
    }

    /// Continues `recovered` with its uncommitted blocks.
    pub fn from_uncommitted(recovered: &Recovered) -> Self {
        let blocks = recovered.uncommitted_blocks.iter();
        let uncommitted_blocks =
            blocks.map(|it| ((it.id.height, it.id.digest), it.clone())).collect();
        Self { uncommitted_blocks, ..Self::new(recovered.state.clone()) }
    }

    pub fn state(&self) -> &CommittedState {
        &self.state
    }

    /// Whether [`Replay::push_record`] returns `error` for a valid record that follows absent ones.
    pub fn is_missing_record(error: &VerifyError) -> bool {
        *error == MISSING_BLOCK || matches!(error, VerifyError::UnknownEpoch(_))
    }

    /// Returns the commit that `record` completes, if any. Verifies that commit's certificate and
    /// validates its blocks, but verifies no proposal or member signature.
    pub fn push_record(&mut self, record: LogRecord) -> Result<Option<Commit>, VerifyError> {
        self.push_record_with(record, VerifiedVotes::default())
    }

    /// Like [`Replay::push_record`], and does not verify `known_votes` again.
    pub fn push_record_with(
        &mut self,
        record: LogRecord,
        mut known_votes: VerifiedVotes,
    ) -> Result<Option<Commit>, VerifyError> {
        let Some((_, certificate)) = self.insert_record(record)? else { return Ok(None) };
        let certificate = match certificate.header.is_recovery() {
            true => certificate.verify(self.state.committee()),
            false => certificate.verify_with(self.state.committee(), &mut known_votes),
        };
        self.commit(certificate?).map(Some)
    }

    /// Like [`Replay::push_record`] for `blocks`, which continue the tip, and then for `certificate`, which commits
    /// the last of them. It verifies no signature.
    pub fn push_certified_blocks(
        &mut self,
        blocks: Vec<Arc<FullBlock>>,
        certificate: VerifiedCertificate,
    ) -> Result<Commit, VerifyError> {
        blocks.into_iter().for_each(|block| drop(self.push_block(block)));
        self.commit(certificate)
    }

    /// Returns the unverified certificate that `record` completes, with the height that it claims,
    /// unless that is committed already.
    fn insert_record(
        &mut self,
        record: LogRecord,
    ) -> Result<Option<(Height, Certificate)>, VerifyError> {
        let Some(epoch) = record.find_epoch() else { return Ok(None) };
        // An epoch proof is logged before anything of the epoch that it starts (C3).
        self.state.epochs().get_committee(epoch)?;
        if epoch != self.state.committee().epoch() {
            return Ok(None);
        }
        let certificate = match record {
            LogRecord::Block(block) => self.push_block(block),
            LogRecord::Certificate(certificate) => Some(Arc::unwrap_or_clone(certificate)),
            LogRecord::LastVote(proof) => {
                self.last_votes.insert_proof(proof);
                None
            }
        };
        let Some(certificate) = certificate else { return Ok(None) };
        let (_, claimed) = certificate.get_claim(self.state.committee())?;
        let is_first = claimed == self.state.tip() && self.state.certificate().is_none();
        let is_new = claimed.height > self.state.tip().height || is_first;
        Ok(is_new.then_some((claimed.height, certificate)))
    }

    /// Executes `batches` in place of the block `header`, whose parent is the tip or above it.
    pub fn execute_uncommitted(
        &self,
        header: &Header,
        batches: &[Arc<Batch>],
        skip_list: &nuvale_types::SkipList,
    ) -> Result<Execution, VerifyError> {
        let ancestors =
            self.execute_chain(Height(header.height.0.saturating_sub(1)), header.parent)?;
        let ancestors: Vec<_> = ancestors.iter().rev().map(|block| &block.execution).collect();
        Ok(self.state.execute(&ancestors, batches, skip_list))
    }

    /// The checkpoint of the highest logged block, committed or not, whose chain is complete and
    /// gives the checkpoints in its headers. After an error, the defect lies beyond it.
    pub fn find_executable_checkpoint(&self) -> Checkpoint {
        let lowest = self.uncommitted_blocks.values().take(RECENT_BLOCK_COUNT as usize);
        let highest =
            lowest.rev().find(|block| self.execute_chain(block.id.height, block.id.digest).is_ok());
        highest.map_or(self.state.tip().checkpoint, |block| block.block.header.checkpoint)
    }

    /// Returns the certificate that the block's justification forms with its `prepared` header.
    fn push_block(&mut self, full_block: Arc<FullBlock>) -> Option<Certificate> {
        let block = full_block.block.clone();
        let key = (full_block.id.height, full_block.id.digest);
        if key.0 > self.state.tip().height {
            self.uncommitted_blocks.insert(key, full_block);
        } else {
            self.recent_blocks.insert(key, block.clone());
        }
        let Some(Justification::Votes(votes)) = &block.justification else { return None };
        let prepared = (block.header.prepared.height, block.header.prepared.digest);
        let header = self.uncommitted_blocks.get(&prepared)?.block.header;
        Some(Certificate { header, votes: votes.clone() })
    }

    fn commit(&mut self, certificate: VerifiedCertificate) -> Result<Commit, VerifyError> {
        let target = certificate.committed_block();
        let commit =
            Commit { blocks: self.execute_chain(target.height, target.digest)?, certificate };
        match commit.build_epoch_proof() {
            Some(proof) => drop(proof.verify(self.state.committee())?),
            None if commit.certificate.header.is_recovery() => {
                return Err(VerifyError::InvalidBlock("a recovery block does not end its epoch"));
            }
            None => {}
        }
        self.state.apply_commit(&commit);
        self.prune_blocks(commit.ends_epoch());
        Ok(commit)
    }

    /// J7: commits the logged blocks up to a signed `before`, which is above the tip in its epoch.
    pub fn commit_boundary(
        &mut self,
        before: BlockRef,
    ) -> Result<Vec<Arc<ExecutedBlock>>, VerifyError> {
        let chain = self.find_chain(before.height, before.digest)?.into_iter().cloned().collect();
        let blocks = self.state.execute_boundary_blocks(chain)?;
        self.state = self.state.clone().apply_uncertified(&blocks);
        self.prune_blocks(false);
        Ok(blocks)
    }

    /// The blocks above the tip up to the one with `height` and `digest`, lowest first.
    fn find_chain(
        &self,
        height: Height,
        mut digest: Digest,
    ) -> Result<Vec<&Arc<FullBlock>>, VerifyError> {
        let tip = self.state.tip();
        let mut path = Vec::new();
        for height in (tip.height.0 + 1..=height.0).rev() {
            let block = self.uncommitted_blocks.get(&(Height(height), digest));
            let block = block.ok_or(MISSING_BLOCK)?;
            digest = block.block.header.parent;
            path.push(block);
        }
        if digest != tip.digest {
            return Err(VerifyError::InvalidBlock(
                "a certificate does not extend the committed chain",
            ));
        }
        path.reverse();
        Ok(path)
    }

    /// Validates the blocks of [`Replay::find_chain`].
    fn execute_chain(
        &self,
        height: Height,
        digest: Digest,
    ) -> Result<Vec<Arc<ExecutedBlock>>, VerifyError> {
        let mut blocks: Vec<Arc<ExecutedBlock>> = Vec::new();
        for full_block in self.find_chain(height, digest)? {
            let ancestry = Ancestry {
                key_table: None,
                state: &self.state,
                uncommitted: blocks.iter().rev().map(|block| &**block).collect(),
                find_committed: &|height, digest| {
                    self.recent_blocks.get(&(height, digest)).map(|block| &**block)
                },
                is_certified: true,
            };
            let executed = validate_block(&ancestry, full_block.clone())?;
            blocks.push(executed);
        }
        Ok(blocks)
    }

    fn prune_blocks(&mut self, has_epoch_ended: bool) {
        if has_epoch_ended {
            self.recent_blocks.clear();
            self.uncommitted_blocks.clear();
            self.last_votes = LoggedVotes::default();
        }
        let tip_height = self.state.tip().height;
        let above_tip = self.uncommitted_blocks.split_off(&(tip_height.next(), Digest::ZERO));
        for (key, full_block) in std::mem::replace(&mut self.uncommitted_blocks, above_tip) {
            self.recent_blocks.insert(key, full_block.block.clone());
        }
        let lowest_height = Height(tip_height.0.saturating_sub(RECENT_BLOCK_COUNT));
        self.recent_blocks = self.recent_blocks.split_off(&(lowest_height, Digest::ZERO));
    }

    pub fn finish(self) -> Recovered {
        Recovered {
            state: self.state,
            recent_blocks: self.recent_blocks.into_values().collect(),
            uncommitted_blocks: self.uncommitted_blocks.into_values().collect(),
            last_votes: self.last_votes,
        }
    }
}
