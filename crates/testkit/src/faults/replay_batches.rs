//! `replay-batches`: tries to fill the other nodes' disks with submissions that are already committed.
//!
//! It sends them in new batches, and announces each in a block of a distant view, so that recipients
//! expect it. As leader it adds one such batch to a proposal, many times over.

use std::sync::Arc;
use std::time::Duration;

use nuvale_consensus::{Message, Output, Recipients, Timestamp};
use nuvale_types::limits::{MAX_BLOCK_BATCHES, MAX_BLOCK_BYTES};
use nuvale_types::{Batch, BatchHeader, Block, Digest, Epoch, Header, Height, Statement, View};

use super::behavior::{Behavior, Context, reveals_chain};

const REPLAY_INTERVAL: Duration = Duration::from_millis(10);
/// In rounds of the leader rotation.
const DISTANT_ROTATION_COUNT: u64 = 1 << 20;

#[derive(Default)]
pub(super) struct ReplayBatches {
    next_replay_at: Timestamp,
    replayed: Option<Arc<Batch>>,
    /// The view in which the followers have a padded proposal instead of the replica's chain.
    padded_view: Option<(Epoch, View)>,
}

/// Signs `header` for `batch_digests`, and sends the block with the justification of `template`.
fn send_proposal(
    context: &mut Context,
    template: &Block,
    header: Header,
    batch_digests: Vec<Digest>,
) -> Option<()> {
    let header = Header { batch_list_digest: Header::hash_batch_list(&batch_digests), ..header };
    let proposal_signature =
        context.sign_statement(Statement::Proposal(header.compute_id()))?.signature;
    let block = Block {
        header,
        batch_digests,
        proposal_signature,
        justification: template.justification.clone(),
        skipped_submissions: Default::default(),
    };
    context.send_message(
        Recipients::All,
        Message::Proposal { block: Arc::new(block), origins: Vec::new() },
    );
    Some(())
}

impl ReplayBatches {
    fn replay_batch(&mut self, context: &mut Context, block: &Block, committed: &Batch) {
        self.next_replay_at = context.now + REPLAY_INTERVAL;
        let (origin, nonce) = (context.replica.node_id(), context.now.as_micros() as u64);
        let header =
            BatchHeader { origin, nonce, control_records: Vec::new(), ..*committed.header() };
        let batch = Arc::new(Batch::new(header, committed.submissions().to_vec()));

        let node_count = context.committee().quorums().node_count as u64;
        let mut views =
            (DISTANT_ROTATION_COUNT * node_count + nonce..).map(View).take(node_count as usize);
        if let Some(view) = views.find(|view| context.committee().get_leader(*view) == origin) {
            // The parent does not exist, so the block stays pending.
            let header = Header {
                view,
                height: Height(block.header.height.0 + 1),
                parent: batch.digest(),
                prepared: block.header.compute_ref(),
                ..block.header
            };
            send_proposal(context, block, header, vec![batch.digest()]);
        }
        context.emit_output(Output::SendBatch(Recipients::All, batch.clone()));
        self.replayed = Some(batch);
    }

    /// Returns whether the followers must not see `message`.
    fn intercept_message(&mut self, context: &mut Context, message: &Message) -> bool {
        let status = context.replica.get_status();
        let current_view = Some((status.epoch, status.view));
        if let (Message::Proposal { block: honest, .. }, Some(batch)) = (message, &self.replayed)
            && self.padded_view != current_view
            && context.is_leading()
        {
            // Skipped submissions leave the checkpoint as it is.
            let count = (MAX_BLOCK_BYTES / 2 / batch.get_uncompressed_bytes())
                .min(MAX_BLOCK_BATCHES - honest.batch_digests.len());
            let digests = honest.batch_digests.iter().copied().chain(vec![batch.digest(); count]);
            context.emit_output(Output::SendBatch(Recipients::All, batch.clone()));
            self.padded_view =
                send_proposal(context, honest, honest.header, digests.collect()).and(current_view);
        }
        self.padded_view == current_view && reveals_chain(message)
    }
}

impl Behavior for ReplayBatches {
    fn handle_output(&mut self, context: &mut Context, output: Output) {
        match &output {
            Output::Commit(commit)
                if context.now >= self.next_replay_at && !commit.ends_epoch() =>
            {
                let blocks = commit.blocks.iter().map(|block| &block.full_block);
                let mut batches =
                    blocks.flat_map(|block| block.batches.iter().map(move |batch| (block, batch)));
                if let Some((block, batch)) =
                    batches.rfind(|(_, batch)| !batch.submissions().is_empty())
                {
                    self.replay_batch(context, &block.block, batch);
                }
            }
            Output::Send(_, envelope) if self.intercept_message(context, &envelope.message) => {
                return;
            }
            _ => {}
        }
        context.emit_output(output);
    }
}
