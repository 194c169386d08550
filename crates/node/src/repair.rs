//! R5: fetches the blocks that reads and the scrubber have found damaged.

use std::ops::Range;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use nuvale_consensus::{Input, JoinReply, JoinRequest, PageBlock, Transfer, TransferGoal};
use nuvale_execution::FullBlock;
use nuvale_storage::{Ledger, StorageError};
use nuvale_types::{Epoch, Height, VerifyError};

use crate::events::EventSender;
use crate::join::{JoinClient, ReceivedReply};
use crate::membership::Membership;

const ROUND_INTERVAL: Duration = Duration::from_millis(500);
const MAX_BLOCKS_PER_ROUND: usize = 4096;
/// Leaves the peers' disks to the appends.
const MAX_BYTES_PER_SECOND: u64 = 100_000_000;

pub struct Repairer {
    pub client: JoinClient,
    pub ledger: Arc<Ledger>,
    pub membership: Membership,
    pub events: EventSender,
}

impl Repairer {
    /// Returns only after a failed write.
    pub fn run(self) -> anyhow::Result<()> {
        let mut last_listed = None;
        loop {
            thread::sleep(ROUND_INTERVAL);
            let damaged = self.ledger.list_damaged_blocks(last_listed, MAX_BLOCKS_PER_ROUND);
            last_listed = damaged.last().copied();
            if !damaged.is_empty() {
                tracing::warn!(block_count = damaged.len(), "fetching damaged blocks");
            }
            self.repair_blocks(&damaged)?;
        }
    }

    /// A block that no peer serves stays listed for the next round.
    fn repair_blocks(&self, damaged: &[(Epoch, Height)]) -> Result<(), StorageError> {
        let mut transfer = Transfer::new(0..0, PageBlock::MAX_BYTES);
        for run in damaged.chunk_by(|(epoch, height), next| (*epoch, height.next()) == *next) {
            let (epoch, Height(first_index)) = run[0];
            let mut indexes = first_index..first_index + run.len() as u64;
            while !indexes.is_empty() {
                self.repair_range(&mut transfer, epoch, indexes.clone())?;
                let height = Height(transfer.get_next_index());
                if indexes.contains(&height.0)
                    && let Err(error) = self.ledger.correct_block(epoch, height)
                {
                    tracing::warn!(%epoch, %height, %error, "cannot correct a block yet");
                }
                indexes.start = height.0 + 1;
            }
        }
        Ok(())
    }

    /// Ends early at a block that no peer serves.
    fn repair_range(
        &self,
        transfer: &mut Transfer<PageBlock>,
        epoch: Epoch,
        indexes: Range<u64>,
    ) -> Result<(), StorageError> {
        let (client, end_index) = (&self.client, indexes.end);
        let max_faulty = self.membership.get_committee().quorums().max_faulty;
        transfer.restart(indexes);
        while let peers = client.peers.list_connected()
            && transfer.get_next_index() < end_index
            && peers.iter().any(|peer| transfer.is_serving(*peer))
        {
            let bytes_per_second = Some(MAX_BYTES_PER_SECOND);
            let goal = TransferGoal { peers: &peers, max_faulty, end_index, bytes_per_second };
            for (peer, request) in transfer.poll_requests(client.clock.read_time(), goal) {
                client.send_request(peer, JoinRequest::Repair { epoch, request });
            }
            if let Some(ReceivedReply { sender, reply, .. }) = client.wait_for_reply()
                && let JoinReply::Repair { epoch: page_epoch, page } = reply
                && page_epoch == epoch
            {
                page.certificates.last().inspect(|it| self.ledger.accept_gap_certificate(it));
                transfer.handle_page(client.clock.read_time(), sender, page.page);
            }
            self.store_blocks(transfer, epoch)?;
        }
        Ok(())
    }

    /// The replica validates each new block against its committed ancestors (S2), so it gets them too.
    fn repair_block(&self, full_block: &FullBlock) -> Result<bool, StorageError> {
        let (is_accepted, header) =
            (self.ledger.repair_block(full_block)?, full_block.block.header);
        // Storage may have taken the block only to rebuild its row.
        if is_accepted && self.ledger.read_header(header.epoch, header.height)? == Some(header) {
            self.events.send_input(Input::BlockRepaired(full_block.block.clone()));
        }
        Ok(is_accepted)
    }

    /// Storage accepts only the exact committed block.
    fn store_blocks(
        &self,
        transfer: &mut Transfer<PageBlock>,
        epoch: Epoch,
    ) -> Result<(), StorageError> {
        while let index = transfer.get_next_index()
            && let Some((peer, block)) = transfer.take_item()
        {
            let block = block.into_full_block().ok();
            let block =
                block.filter(|it| (it.block.header.epoch, it.id.height.0) == (epoch, index));
            match block.map_or(Ok(false), |block| self.repair_block(&block)) {
                Ok(true) => {}
                Ok(false) => {
                    transfer.ban_peer(peer, &VerifyError::InvalidBlock("it is not committed"));
                    transfer.rewind(index, []);
                }
                Err(error @ StorageError::Io { .. }) if !error.is_out_of_space() => {
                    return Err(error);
                }
                // The block stays listed.
                Err(error) => tracing::warn!(height = index, %error, "cannot repair a block yet"),
            }
        }
        Ok(())
    }
}
