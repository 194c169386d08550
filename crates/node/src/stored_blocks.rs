//! Reads committed blocks from storage for peers, and repairs damaged ones (R5).

use std::sync::Arc;
use std::time::Duration;

use nuvale_consensus::{Envelope, MAX_PAGE_BYTES, Message, Recipients};
use nuvale_execution::FullBlock;
use nuvale_flow::peer::Channel;
use nuvale_storage::{BlockPage, Ledger, StorageError};
use nuvale_types::encoding::encode;
use nuvale_types::{Batch, Epoch, Height, NodeId, VerifyError};

use crate::events::{Event, EventSender};
use crate::peer::{Frame, Peers, RepairBlock, RepairHandler};

const REPAIR_INTERVAL: Duration = Duration::from_millis(500);
const MAX_REPAIRS_PER_INTERVAL: usize = 256;

#[derive(Clone)]
pub struct StoredBlocks {
    pub ledger: Arc<Ledger>,
    pub peers: Arc<Peers>,
    pub events: EventSender,
}

impl StoredBlocks {
    fn read_page(&self, epoch: Epoch, from_height: Height, block_count: usize) -> BlockPage {
        let result = self.ledger.read_limited_blocks(
            epoch,
            from_height,
            block_count.max(1) as u64,
            MAX_PAGE_BYTES,
        );
        result.unwrap_or_else(|error| {
            if !matches!(error, StorageError::MissingHistory) {
                tracing::warn!(%epoch, %from_height, %error, "cannot read blocks");
            }
            BlockPage { blocks: Vec::new(), certificate: None }
        })
    }

    /// Runs `read` on a blocking thread, unless `peer` already has its limit of reads in progress.
    fn spawn_peer_read(&self, peer: NodeId, read: impl FnOnce(&Self) + Send + 'static) {
        if let Some(permit) = self.peers.try_start_read(peer) {
            let reader = self.clone();
            tokio::task::spawn_blocking(move || {
                read(&reader);
                drop(permit);
            });
        }
    }

    pub fn serve_page(&self, peer: NodeId, epoch: Epoch, from_height: Height, block_count: usize) {
        self.spawn_peer_read(peer, move |reader| {
            let page = reader.read_page(epoch, from_height, block_count);
            let send = |message| {
                reader.peers.send_message(Recipients::One(peer), &Envelope { epoch, message })
            };
            if let Some(proof) = reader.ledger.prove_batches(&page) {
                reader.peers.send_frame(
                    peer,
                    Channel::CatchUp,
                    Frame::BatchProof(encode(&proof).into()),
                );
            }
            for stored in page.blocks {
                send(Message::CommittedBlock(stored.block));
                for batch in stored.batches {
                    reader.peers.send_frame(peer, Channel::CatchUp, Frame::Batch(batch));
                }
            }
            send(Message::PageEnd { certificate: page.certificate });
        });
    }

    /// Asks peers in turn for the blocks that reads and the scrubber found damaged, until each is repaired.
    pub async fn request_repairs(self) {
        let mut last_requested = None;
        for attempt in 0usize.. {
            tokio::time::sleep(REPAIR_INTERVAL).await;
            let peers = self.peers.list_connected();
            let Some(index) = attempt.checked_rem(peers.len()) else { continue };
            let damaged = self.ledger.list_damaged_blocks(last_requested, MAX_REPAIRS_PER_INTERVAL);
            last_requested = damaged.last().copied();
            if !damaged.is_empty() {
                tracing::warn!(peer = %peers[index], block_count = damaged.len(), "fetching damaged blocks");
                self.peers.send_frame(
                    peers[index],
                    Channel::CatchUp,
                    Frame::build_repair_request(&damaged),
                );
            }
        }
    }
}

impl RepairHandler for StoredBlocks {
    fn serve_repairs(&self, peer: NodeId, blocks: Vec<(Epoch, Height)>) {
        self.spawn_peer_read(peer, move |reader| {
            for (epoch, height) in blocks.into_iter().take(MAX_REPAIRS_PER_INTERVAL) {
                if let Some(stored) = reader.read_page(epoch, height, 1).blocks.pop() {
                    let batches = stored.batches.iter().map(|batch| batch.to_vec()).collect();
                    reader.peers.send_frame(
                        peer,
                        Channel::CatchUp,
                        Frame::build_repair_reply(&RepairBlock { block: stored.block, batches }),
                    );
                }
            }
        });
    }

    /// Storage accepts only the exact committed block.
    fn apply_repair(&self, RepairBlock { block, batches }: RepairBlock) -> Result<(), VerifyError> {
        let batches = batches
            .into_iter()
            .map(|batch| Batch::decode(batch.into()).map(Arc::new))
            .collect::<Result<_, _>>()?;
        let id = block.header.compute_id();
        match self.ledger.repair_block(&FullBlock { id, block, batches }) {
            Ok(is_intact) => {
                tracing::info!(height = %id.height, is_intact, "received a block for repair")
            }
            Err(error @ StorageError::Io { .. }) if !error.is_out_of_space() => {
                self.events.send_event(Event::Failure(error.into()))
            }
            // The block stays queued, and is requested again.
            Err(error) => tracing::warn!(height = %id.height, %error, "cannot repair a block yet"),
        }
        Ok(())
    }
}
