//! Reads pages of committed blocks from storage, for peers that catch up, fetch history or repair.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use nuvale_consensus::{
    BlockPage, Envelope, Message, Page, PageBatch, PageBlock, PageRequest, Recipients,
};
use nuvale_storage::{Ledger, StorageError, StoredBlock};
use nuvale_types::encoding::encode;
use nuvale_types::{Certificate, Epoch, Height, NodeId};
use parking_lot::Mutex;

use crate::peer::Peers;
use crate::threads::DedicatedRuntime;

const MAX_CACHED_BYTES: usize = 48 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PageCertificates {
    /// That of the epoch's last committed block, if the page reaches it, and those that the log has between the
    /// blocks. They give the peer's later receipts the time of their entries, and cost further reads.
    Logged,
    /// Like `Logged`, without the damaged ones: for catch-up, which a quorum may wait for, and for a page that
    /// starts before a lost block, whose damage may extend to the certificates.
    Undamaged,
    /// The peer repairs its log and knows the digests, so the blocks need not be committed here.
    Unneeded,
}

/// A block that is being sent in fragments, each of which would otherwise read all of it.
struct CachedBlock {
    key: (Epoch, u64, PageCertificates),
    encoded: Vec<u8>,
    certificates: Vec<Arc<Certificate>>,
}

#[derive(Clone)]
pub struct StoredBlocks {
    pub ledger: Arc<Ledger>,
    peers: Arc<Peers>,
    threads: Arc<DedicatedRuntime>,
    /// Least recently used first.
    cache: Arc<Mutex<VecDeque<CachedBlock>>>,
}

impl StoredBlocks {
    pub fn new(ledger: Arc<Ledger>, peers: Arc<Peers>) -> io::Result<Self> {
        let threads = Arc::new(DedicatedRuntime::start_background_pool("page-read")?);
        Ok(Self { ledger, peers, threads, cache: Arc::default() })
    }

    /// Answers a `Message::FetchCommitted`.
    pub fn serve_page(&self, peer: NodeId, epoch: Epoch, request: PageRequest) {
        self.spawn_read(
            peer,
            epoch,
            request,
            PageCertificates::Undamaged,
            move |peers, mut page| {
                page.remove_close_certificates();
                let message = Message::CommittedPage(page);
                peers.send_message(Recipients::One(peer), &Envelope { epoch, message });
            },
        );
    }

    /// Reads on a background thread. The page is unavailable while `peer` has its limit of reads in progress.
    pub fn spawn_read(
        &self,
        peer: NodeId,
        epoch: Epoch,
        request: PageRequest,
        certificates: PageCertificates,
        send_page: impl FnOnce(&Peers, BlockPage) + Send + 'static,
    ) {
        let Some(permit) = self.peers.try_start_read(peer) else {
            return send_page(&self.peers, BlockPage::from_blocks(request, &[], None));
        };
        let reader = self.clone();
        self.threads.get_handle().spawn_blocking(move || {
            let page = reader.read_page(epoch, request, certificates).unwrap_or_else(|error| {
                // Storage reports damage and an unreachable archive itself.
                tracing::debug!(%peer, %epoch, ?request, %error, "cannot serve a page");
                BlockPage::from_blocks(request, &[], None)
            });
            drop(permit);
            send_page(&reader.peers, page);
        });
    }

    fn read_page(
        &self,
        epoch: Epoch,
        request: PageRequest,
        selection: PageCertificates,
    ) -> Result<BlockPage, StorageError> {
        let key = (epoch, request.first_index, selection);
        if let Some(cached) = self.take_cached_block(key) {
            return Ok(self.build_fragment(request, cached));
        }
        let (height, count) = (Height(request.first_index), request.get_item_count() as u64);
        let read_blocks =
            |count| self.ledger.read_limited_blocks(epoch, height, count, request.get_max_bytes());
        // The damaged object may hold only later blocks of the page.
        let mut stored = match read_blocks(count) {
            Err(error) if error.is_archive_damage() && count > 1 => read_blocks(1),
            result => result,
        }?;
        if stored.blocks.is_empty() && selection == PageCertificates::Unneeded {
            stored.blocks.extend(self.ledger.read_block_after_epoch_end(epoch, height)?);
        }
        let mut certificates = Vec::new();
        let has_logged = selection != PageCertificates::Unneeded;
        for index in (0..stored.blocks.len()).filter(|_| has_logged) {
            match self.ledger.get_reader().read_certificates_in_page(&stored, index) {
                Err(error) if is_damage(&error) && index > 0 => {
                    stored.blocks.truncate(index);
                    stored.certificate = None;
                    break;
                }
                Err(error) if is_damage(&error) && selection == PageCertificates::Undamaged => {}
                logged => certificates.extend(logged?),
            }
        }
        if let Some(last) = stored.blocks.last().filter(|_| has_logged) {
            certificates.extend(self.ledger.find_history_end_certificate(&last.block.header));
        }
        certificates.extend(stored.certificate);
        let blocks: Vec<_> = stored.blocks.into_iter().map(build_page_block).collect();
        Ok(match blocks.first().filter(|first| Page::needs_fragments(request, *first)) {
            Some(first) => self
                .build_fragment(request, CachedBlock { key, encoded: encode(first), certificates }),
            None => BlockPage { page: Page::from_items(request, blocks), certificates },
        })
    }

    fn take_cached_block(&self, key: (Epoch, u64, PageCertificates)) -> Option<CachedBlock> {
        let mut cache = self.cache.lock();
        let index = cache.iter().position(|cached| cached.key == key)?;
        cache.remove(index)
    }

    /// Caches `block` unless the fragment is its last.
    fn build_fragment(&self, request: PageRequest, block: CachedBlock) -> BlockPage {
        let page = Page::from_encoded_item(request, &block.encoded);
        if request.offset as usize + request.get_max_bytes() >= block.encoded.len() {
            return BlockPage { page, certificates: block.certificates };
        }
        let mut cache = self.cache.lock();
        cache.push_back(block);
        while cache.iter().map(|cached| cached.encoded.len()).sum::<usize>() > MAX_CACHED_BYTES {
            cache.pop_front();
        }
        BlockPage { page, certificates: Vec::new() }
    }
}

fn is_damage(error: &StorageError) -> bool {
    error.is_archive_damage() || matches!(error, StorageError::DamagedBlock { .. })
}

fn build_page_block(StoredBlock { block, batches }: StoredBlock) -> PageBlock {
    PageBlock::new(block, batches.into_iter().map(|it| PageBatch::Encoded(it.into())).collect())
}
