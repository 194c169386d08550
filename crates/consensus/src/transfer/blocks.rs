//! Transfers the blocks of one epoch, and returns only those that a certificate commits.
//!
//! Some voter of that certificate is honest, and has verified the member signatures of its block and
//! of all ancestors (S2). The digests cover those signatures, so they are not verified again.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_execution::{FullBlock, check_justification_kind};
use nuvale_types::limits::MAX_BLOCK_BYTES;
use nuvale_types::{
    Batch, Block, BlockId, BlockRef, Certificate, Committee, Header, Height, Justification, NodeId,
    VerifiedCertificate, VerifiedVotes, VerifyError,
};

use super::page::measure_item;
use super::{MAX_PAGE_ITEMS, Page, PageContent, PageRequest, Transfer, TransferGoal};
use crate::Timestamp;
use crate::core::remove_below;

/// How much may follow a block that does not continue its predecessor, before a certificate has shown
/// which of the two is wrong.
const MAX_UNLINKED_BYTES: usize = 128 << 20;
/// A receipt's time may be this much later than that of its entry's first certificate.
const CERTIFICATE_PERIOD_MS: u64 = 250;

/// Both variants have the same encoding. Decoding hashes the payloads, which a sender omits and a
/// recipient's transport does off the consensus thread.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PageBatch {
    Encoded(Vec<u8>),
    Decoded(Arc<Batch>),
}

impl PageBatch {
    fn decode_batch(&mut self) -> Result<Arc<Batch>, VerifyError> {
        let batch = match self {
            Self::Encoded(bytes) => Arc::new(Batch::decode(std::mem::take(bytes).into())?),
            Self::Decoded(batch) => batch.clone(),
        };
        *self = Self::Decoded(batch.clone());
        Ok(batch)
    }
}

impl BorshSerialize for PageBatch {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Encoded(bytes) => bytes.serialize(writer),
            Self::Decoded(batch) => batch.encoded()[..].serialize(writer),
        }
    }
}

impl BorshDeserialize for PageBatch {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Vec::deserialize_reader(reader).map(Self::Encoded)
    }
}

/// The item of a transfer whose index is the height.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PageBlock {
    pub block: Arc<Block>,
    pub batches: Vec<PageBatch>,
    /// No peer can set it, because it is not part of the encoding.
    #[borsh(skip)]
    verified: Option<VerifiedSignatures>,
}

/// Of a block whose proposal signature is valid.
#[derive(Clone, Debug)]
struct VerifiedSignatures {
    /// Identifies the committee that has verified them.
    genesis_block: BlockRef,
    /// Those of the justification.
    votes: VerifiedVotes,
}

impl VerifiedSignatures {
    fn verify_block(block: &Block, committee: &Committee) -> Result<Self, VerifyError> {
        block.verify_proposal(committee)?;
        let mut votes = VerifiedVotes::default();
        if let Some(Justification::Votes(signatures)) = &block.justification {
            let Header { view, prepared: BlockRef { height, digest, .. }, .. } = block.header;
            votes.verify(committee, BlockId { view, height, digest }, signatures)?;
        }
        Ok(Self { genesis_block: committee.genesis_block(), votes })
    }
}

impl PageBlock {
    pub const MAX_BYTES: usize = MAX_BLOCK_BYTES + (128 << 10);

    pub fn new(block: Arc<Block>, batches: Vec<PageBatch>) -> Self {
        Self { block, batches, verified: None }
    }

    pub fn into_full_block(mut self) -> Result<FullBlock, VerifyError> {
        let batches =
            self.batches.iter_mut().map(PageBatch::decode_batch).collect::<Result<_, _>>()?;
        Ok(FullBlock { id: self.block.header.compute_id(), block: self.block, batches })
    }
}

impl PartialEq for PageBlock {
    fn eq(&self, other: &Self) -> bool {
        (&self.block, &self.batches) == (&other.block, &other.batches)
    }
}

impl Eq for PageBlock {}

impl From<&FullBlock> for PageBlock {
    fn from(full_block: &FullBlock) -> Self {
        let batches = full_block.batches.iter().cloned().map(PageBatch::Decoded).collect();
        Self::new(full_block.block.clone(), batches)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockPage {
    pub page: Page<PageBlock>,
    /// Commit the requested blocks or earlier ones. A request that reaches or passes the sender's last
    /// block of the epoch gets that block's certificate.
    pub certificates: Vec<Arc<Certificate>>,
}

impl BlockPage {
    /// `blocks` start at the requested height.
    pub fn from_blocks(
        request: PageRequest,
        blocks: &[Arc<FullBlock>],
        certificate: Option<Arc<Certificate>>,
    ) -> Self {
        let page = Page::from_items(request, blocks.iter().map(|block| PageBlock::from(&**block)));
        Self { page, certificates: Vec::from_iter(certificate) }
    }

    /// Keeps the last certificate of each [`CERTIFICATE_PERIOD_MS`], because catch-up verifies them on the consensus
    /// thread. The periods are fixed, so a copy of a copy loses no more.
    pub fn remove_close_certificates(&mut self) {
        self.certificates.reverse();
        self.certificates.dedup_by_key(|it| it.header.timestamp_ms / CERTIFICATE_PERIOD_MS);
        self.certificates.reverse();
    }

    /// The blocks that the page has whole.
    pub fn get_blocks(&self) -> &[PageBlock] {
        match &self.page.content {
            PageContent::Items(blocks) => blocks,
            _ => &[],
        }
    }

    pub fn get_blocks_mut(&mut self) -> &mut [PageBlock] {
        match &mut self.page.content {
            PageContent::Items(blocks) => blocks,
            _ => &mut [],
        }
    }

    /// Spares the fetcher's thread that work, up to the first block that fails. The fetcher finds the error again.
    pub fn verify_signatures(&mut self, committee: &Committee) -> Result<(), VerifyError> {
        self.get_blocks_mut().iter_mut().try_for_each(|item| {
            item.verified = Some(VerifiedSignatures::verify_block(&item.block, committee)?);
            Ok(())
        })
    }

    /// Returns the number of batches.
    pub fn decode_batches(&mut self) -> Result<usize, VerifyError> {
        let mut batches = self.get_blocks_mut().iter_mut().flat_map(|block| &mut block.batches);
        batches.try_fold(0, |count, batch| batch.decode_batch().map(|_| count + 1))
    }
}

/// The blocks from the previous commit up to the one that `certificate` commits. They are not executed.
#[derive(Debug)]
pub(crate) struct FetchedCommit {
    pub blocks: Vec<Arc<FullBlock>>,
    pub certificate: VerifiedCertificate,
    /// Whether `certificate` is from a later block, which carries it into the log.
    pub is_justification: bool,
}

#[derive(Clone, Debug)]
pub(crate) struct BlockFetcher {
    committee: Arc<Committee>,
    pub transfer: Transfer<PageBlock>,
    tip: BlockRef,
    /// `None` if `tip` is the epoch's genesis block, or was damaged in the log.
    tip_header: Option<Header>,
    /// The blocks of the heights after `tip`, with their senders. Each is authentic, and may be of
    /// another branch than its neighbors.
    uncommitted: Vec<(NodeId, Arc<FullBlock>)>,
    /// The bytes since the first of `uncommitted` that does not continue its predecessor.
    unlinked_bytes: usize,
    /// By the height that each commits, with [`FetchedCommit::is_justification`].
    certificates: BTreeMap<Height, (VerifiedCertificate, bool)>,
}

impl BlockFetcher {
    pub fn new(committee: Arc<Committee>, tip: BlockRef, tip_header: Option<Header>) -> Self {
        Self {
            committee,
            transfer: Transfer::new(tip.height.0 + 1..u64::MAX, PageBlock::MAX_BYTES),
            tip,
            tip_header,
            uncommitted: Vec::new(),
            unlinked_bytes: 0,
            certificates: BTreeMap::new(),
        }
    }

    /// Continues after `tip`, which the caller has committed in another way.
    pub fn skip_to(&mut self, tip: BlockRef, tip_header: Option<Header>) {
        if tip.height > self.tip.height {
            let count = self.uncommitted.len().min((tip.height.0 - self.tip.height.0) as usize);
            self.uncommitted.drain(..count);
            (self.tip, self.tip_header) = (tip, tip_header);
            self.transfer.skip_to(tip.height.0 + 1);
            remove_below(&mut self.certificates, &tip.height.next());
        }
    }

    /// Requests the blocks up to `target_height`, and then as many more as their commit needs.
    pub fn poll_requests(
        &mut self,
        now: Timestamp,
        peers: &[NodeId],
        target_height: Height,
        bytes_per_second: Option<u64>,
    ) -> Vec<(NodeId, PageRequest)> {
        let last_index = match self.tip.height < target_height {
            true => target_height.0.max(self.transfer.get_next_index()),
            false => 0,
        };
        let (max_faulty, end_index) =
            (self.committee.quorums().max_faulty, last_index.saturating_add(1));
        self.transfer
            .poll_requests(now, TransferGoal { peers, max_faulty, end_index, bytes_per_second })
    }

    pub fn handle_page(&mut self, now: Timestamp, sender: NodeId, page: BlockPage) {
        let end_height = Height(page.page.request.get_end_index());
        if !self.transfer.handle_page(now, sender, page.page) {
            return;
        }
        let result =
            page.certificates.into_iter().take(2 * MAX_PAGE_ITEMS).try_for_each(|certificate| {
                let height = certificate.get_claim(&self.committee)?.1.height;
                let is_earliest = (self.certificates.get(&height)).is_none_or(|(known, _)| {
                    certificate.header.timestamp_ms < known.header.timestamp_ms
                });
                if (self.tip.height.next()..end_height).contains(&height) && is_earliest {
                    let verified = Arc::unwrap_or_clone(certificate).verify(&self.committee)?;
                    self.certificates.insert(height, (verified, false));
                }
                Ok(())
            });
        if let Err(error) = result {
            self.ban_peer(sender, &error);
        }
    }

    pub fn poll_commit(&mut self) -> Option<FetchedCommit> {
        loop {
            if let Some(commit) = self.take_commit() {
                return Some(commit);
            }
            let (sender, block) = self.transfer.take_item()?;
            if let Err(error) = self.accept_block(sender, block) {
                self.ban_peer(sender, &error);
            } else if self.unlinked_bytes > MAX_UNLINKED_BYTES {
                self.uncommitted.clear();
                self.rewind_transfer();
            }
        }
    }

    fn take_commit(&mut self) -> Option<FetchedCommit> {
        let (certificate, is_justification) = self.certificates.first_key_value()?.1.clone();
        let blocks = self.take_chain(certificate.committed_block())?;
        Some(FetchedCommit { blocks, certificate, is_justification })
    }

    /// Follows the digests down from `committed`, which is above the tip. A block that is not on that chain
    /// exposes its sender.
    pub fn take_chain(&mut self, committed: BlockRef) -> Option<Vec<Arc<FullBlock>>> {
        let blocks = self.uncommitted.get(..(committed.height.0 - self.tip.height.0) as usize)?;
        let mut digest = committed.digest;
        let wrong_block = blocks.iter().rev().find(|(_, full_block)| {
            std::mem::replace(&mut digest, full_block.block.header.parent) != full_block.id.digest
        });
        if let Some(&(sender, _)) = wrong_block {
            self.ban_peer(sender, &VerifyError::InvalidBlock("it is not committed"));
            return None;
        }
        let blocks: Vec<_> = blocks.iter().map(|(_, block)| block.clone()).collect();
        self.skip_to(committed, blocks.last().map(|it| it.block.header));
        Some(blocks)
    }

    /// Verifies all that the header's digest does not cover.
    fn accept_block(&mut self, sender: NodeId, mut block: PageBlock) -> Result<(), VerifyError> {
        let verified =
            block.verified.take_if(|it| it.genesis_block == self.committee.genesis_block());
        let (bytes, full_block) = (measure_item(&block), block.into_full_block()?);
        let (block, header) = (&*full_block.block, full_block.block.header);
        let previous = self.uncommitted.last().map(|(_, it)| (it.id, it.block.header));
        let parent_header = previous.map(|(_, header)| header).or(self.tip_header);
        let (parent_height, parent_digest) =
            previous.map_or((self.tip.height, self.tip.digest), |(id, _)| (id.height, id.digest));
        let is_linked = header.parent == parent_digest;
        if header.height != parent_height.next() || !is_linked && previous.is_none() {
            return Err(VerifyError::InvalidBlock("it does not continue the committed chain"));
        }
        self.committee.check_epoch(header.epoch)?;
        full_block.validate_content(&self.committee)?;
        // C5: operators sign a recovery block's certificate, and nobody signs the block.
        if !header.is_recovery() {
            let verified = verified
                .map_or_else(|| VerifiedSignatures::verify_block(block, &self.committee), Ok)?;
            if is_linked && (parent_header.is_some() || parent_height == Height(0)) {
                check_justification_kind(block, parent_header.as_ref())?;
            }
            self.verify_justification(block, verified.votes)?;
        }
        // The justifications bound the length of any other uncommitted chain, as they do in consensus.
        let is_unbounded = !is_linked || parent_header.is_some_and(|parent| parent.is_recovery());
        self.unlinked_bytes = match previous.is_some() && (is_unbounded || self.unlinked_bytes > 0)
        {
            true => self.unlinked_bytes + bytes,
            false => 0,
        };
        let decoding_bytes = full_block.get_decoding_bytes();
        self.transfer.memory_factor = self.transfer.memory_factor.max(1 + decoding_bytes / bytes);
        self.uncommitted.push((sender, Arc::new(full_block)));
        Ok(())
    }

    /// Keeps the commit certificate that a quorum certificate also is (S4).
    fn verify_justification(
        &mut self,
        block: &Block,
        mut known_votes: VerifiedVotes,
    ) -> Result<(), VerifyError> {
        let Header { prepared, view, .. } = block.header;
        let index = prepared.height.0.checked_sub(self.tip.height.0 + 1);
        let header = index
            .and_then(|index| self.uncommitted.get(index as usize))
            .map(|(_, it)| it.block.header);
        let header = header.filter(|it| it.view == view && it.compute_ref() == prepared);
        match (&block.justification, header) {
            (Some(Justification::Votes(votes)), Some(header)) => {
                let certificate = Certificate { header, votes: votes.clone() }
                    .verify_with(&self.committee, &mut known_votes)?;
                let height = certificate.committed_block().height;
                if height > self.tip.height {
                    self.certificates.entry(height).or_insert((certificate, true));
                }
                Ok(())
            }
            (Some(justification), _) => justification.verify(&block.header, &self.committee),
            (None, _) => Ok(()),
        }
    }

    fn ban_peer(&mut self, peer: NodeId, error: &VerifyError) {
        self.transfer.ban_peer(peer, error);
        self.rewind_transfer();
    }

    fn rewind_transfer(&mut self) {
        let blocks = self.uncommitted.drain(..).map(|(peer, it)| (peer, PageBlock::from(&*it)));
        self.transfer.rewind(self.tip.height.0 + 1, blocks);
        self.unlinked_bytes = 0;
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use nuvale_execution::fixtures::ChainBuilder;
    use nuvale_types::fixtures::build_committee;
    use nuvale_types::{MemberId, StreamId, StreamKey};

    use super::*;
    use crate::transfer::schedule::BUFFER_BYTES;

    /// Returns the memory of the blocks that arrive while nothing takes them.
    fn measure_buffered_bytes(payload: &str, entry_count: usize) -> usize {
        let genesis = build_committee(4, 1);
        let stream = StreamKey { member_id: MemberId(0), stream_id: StreamId(0) };
        let commit =
            ChainBuilder::new(genesis.clone()).commit_entries(stream, &vec![payload; entry_count]);
        let block = PageBlock::from(&*commit.blocks[0].full_block);
        let block_bytes = measure_item(&block) + entry_count * 32;
        let mut fetcher = BlockFetcher::new(genesis.clone().into(), genesis.genesis_block(), None);
        fetcher.accept_block(NodeId(1), block.clone()).unwrap();
        let mut now = Duration::ZERO;
        while let requests @ [_, ..] =
            &fetcher.poll_requests(now, &[NodeId(1)], Height(1 << 30), None)[..]
        {
            now += Duration::from_millis(1);
            for (peer, request) in requests {
                let page = Page::from_items(*request, std::iter::repeat(block.clone()));
                fetcher.handle_page(now, *peer, BlockPage { page, certificates: Vec::new() });
            }
        }
        fetcher.transfer.received.iter().map(|it| it.items.len() * block_bytes).sum()
    }

    #[test]
    fn the_buffer_counts_the_leaf_hashes_of_short_entries() {
        for (payload_bytes, entry_count) in [(1, 1000), (500, 200)] {
            let bytes = measure_buffered_bytes(&"x".repeat(payload_bytes), entry_count);
            assert!(
                (BUFFER_BYTES / 2..2 * BUFFER_BYTES).contains(&bytes),
                "{payload_bytes}: {bytes}"
            );
        }
    }
}
