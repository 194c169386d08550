//! A block with its batches, and the effect of executing it.

use std::sync::Arc;

use foldhash::HashMap;
use nuvale_types::merkle::Frontier;
use nuvale_types::{
    Batch, Block, BlockId, Checkpoint, ConfigurationRecord, Digest, EpochProof, MemberId, Position,
    SkipList, StreamHead, StreamKey, Submission,
};

/// A block with its batches, in the order of its batch list.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FullBlock {
    pub id: BlockId,
    pub block: Arc<Block>,
    pub batches: Vec<Arc<Batch>>,
}

impl FullBlock {
    /// C5: the block that the recovery certificate of `proof` commits.
    pub fn from_recovery_proof(proof: &EpochProof) -> Self {
        let header = proof.certificate.header;
        let batch = Batch::from_recovery_header(&header, &proof.record);
        let block = Arc::new(Block::from_recovery_header(header, &batch));
        Self { id: header.compute_id(), block, batches: vec![Arc::new(batch)] }
    }

    /// The memory that decoding adds to the encoding: the leaf hashes and the decompressed submissions.
    /// Either can be several times as long.
    pub fn get_decoding_bytes(&self) -> usize {
        let submissions = self.batches.iter().flat_map(|batch| batch.submissions());
        let hash_bytes: usize = submissions
            .map(|it| size_of_val(it.leaf_hashes()) + size_of_val(it.key_digests()))
            .sum();
        let buffer_bytes: usize = self.batches.iter().map(|batch| batch.get_buffer_bytes()).sum();
        hash_bytes + buffer_bytes - self.get_encoded_batch_bytes()
    }

    /// Without compression, as `MAX_BLOCK_BYTES` counts them.
    pub fn get_batch_bytes(&self) -> usize {
        self.batches.iter().map(|batch| batch.get_uncompressed_bytes()).sum()
    }

    /// As peers receive them and as the log stores them.
    pub fn get_encoded_batch_bytes(&self) -> usize {
        self.batches.iter().map(|batch| batch.encoded().len()).sum()
    }
}

/// A block whose execution gave its header's checkpoint.
#[derive(Debug)]
pub struct ExecutedBlock {
    pub full_block: Arc<FullBlock>,
    pub execution: Execution,
}

impl ExecutedBlock {
    /// I4: the submissions in the block's skip list. None of them can be appended later.
    pub fn iter_key_skips(&self) -> impl Iterator<Item = &Submission> {
        let list = &self.execution.skipped_submissions;
        let batches = if list.is_empty() { &[][..] } else { &self.full_block.batches };
        let submissions = batches.iter().flat_map(|batch| batch.submissions()).enumerate();
        submissions.filter(|(index, _)| list.contains(*index)).map(|(_, submission)| submission)
    }

    /// The submissions that the block appends, each with its first position, in ledger order.
    pub fn iter_appended(&self) -> impl Iterator<Item = (Position, &Submission)> {
        self.execution.appended.iter().map(|appended| {
            let batch = &self.full_block.batches[appended.batch_index];
            (appended.first_position, &batch.submissions()[appended.submission_index])
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AppendedSubmission {
    pub batch_index: usize,
    pub submission_index: usize,
    pub first_position: Position,
}

/// C2: the configuration record that is the last leaf of its epoch.
#[derive(Debug)]
pub struct Seal {
    pub record: Arc<ConfigurationRecord>,
    pub position: Position,
    pub inclusion_proof: Vec<Digest>,
}

/// The effect of one block.
#[derive(Clone, Debug)]
pub struct Execution {
    pub checkpoint: Checkpoint,
    pub appended: Vec<AppendedSubmission>,
    /// Set if this block or an ancestor appended a configuration record.
    pub seal: Option<Arc<Seal>>,
    /// T2: after this block.
    pub close_state: crate::CloseState,
    /// The index of the first batch that is not [useful](crate::BatchEffect::is_useful).
    pub useless_batch_index: Option<usize>,
    /// The Merkle nodes that the appended entries complete, in that order.
    pub parent_hashes: Vec<nuvale_types::Digest>,
    /// I4: the keyed submissions that continue their streams and are skipped.
    pub skipped_submissions: SkipList,
    pub keys: crate::AppendedKeys,
    pub(crate) frontier: Frontier,
    pub(crate) changed_heads: HashMap<StreamKey, StreamHead>,
    /// The number of streams that each member starts in this block.
    pub(crate) new_stream_counts: HashMap<MemberId, usize>,
}
