//! `forge-entries`: sends batches, and as leader a proposal, with an entry that no member signed.
//! The member signature is their only defect.

use std::sync::Arc;
use std::time::Duration;

use nuvale_consensus::{Input, Message, Output, Recipients, Timestamp};
use nuvale_execution::{Execution, FullBlock, LogRecord};
use nuvale_types::{
    Batch, BatchHeader, Block, Checkpoint, Epoch, Header, MemberId, Salt, SigningKey, SkipList,
    Statement, StreamHead, StreamId, StreamKey, Submission, SubmissionHeader, View,
};

use super::behavior::{Behavior, Context, reveals_chain};

/// The payload of every forged entry. It must never appear in a ledger.
pub const FORGED_PAYLOAD: &[u8] = b"forged: no member signed this entry";
const FORGED_STREAM: StreamKey =
    StreamKey { member_id: MemberId(0), stream_id: StreamId(u32::MAX) };
const BATCH_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct ForgeEntries {
    next_batch_at: Timestamp,
    /// The uncommitted blocks that the replica has logged, parents first.
    logged_blocks: Vec<Arc<FullBlock>>,
    /// The view in which the followers have a forged proposal instead of the replica's chain.
    forged_view: Option<(Epoch, View)>,
}

fn forge_batch(context: &Context) -> Arc<Batch> {
    let committee = context.committee();
    let header = SubmissionHeader {
        stream: FORGED_STREAM,
        previous: StreamHead::EMPTY,
        salt: Salt([0; 16]),
    };
    let unregistered_key = SigningKey::from_seed([0xf0; 32]);
    let submission =
        Submission::sign(committee.ledger_id(), header, &[FORGED_PAYLOAD], &unregistered_key)
            .expect("the payload is within the limits");
    let header = BatchHeader {
        epoch: committee.epoch(),
        origin: context.replica.node_id(),
        nonce: context.now.as_nanos() as u64,
        control_records: Vec::new(),
    };
    Arc::new(Batch::new(header, vec![submission]))
}

impl ForgeEntries {
    /// The checkpoint after `batch` on top of the parent of `header`. Returns `None` if an
    /// uncommitted ancestor was logged before this behavior began.
    fn compute_checkpoint(
        &self,
        context: &Context,
        header: &Header,
        batch: &Arc<Batch>,
    ) -> Option<Checkpoint> {
        let state = context.replica.committed_state();
        let mut batch_lists = vec![(std::slice::from_ref(batch), SkipList::EMPTY)];
        let mut digest = header.parent;
        while digest != state.tip().digest {
            let ancestor = self.logged_blocks.iter().find(|block| block.id.digest == digest)?;
            batch_lists.push((&ancestor.batches, &ancestor.block.skipped_submissions));
            digest = ancestor.block.header.parent;
        }
        let mut executions: Vec<Execution> = Vec::new();
        for (batches, skip_list) in batch_lists.into_iter().rev() {
            let ancestors: Vec<_> = executions.iter().rev().collect();
            executions.push(state.execute(&ancestors, batches, skip_list));
        }
        executions.pop().map(|execution| execution.checkpoint)
    }

    /// Proposes and votes for a block with a forged batch in place of the batches of `honest`.
    fn send_forged_proposal(&self, context: &mut Context, honest: &Block) -> Option<()> {
        let batch = forge_batch(context);
        let batch_digests = vec![batch.digest()];
        let header = Header {
            batch_list_digest: Header::hash_batch_list(&batch_digests),
            checkpoint: self.compute_checkpoint(context, &honest.header, &batch)?,
            ..honest.header
        };
        let id = header.compute_id();
        let proposal_signature = context.sign_statement(Statement::Proposal(id))?.signature;
        let vote = context.sign_vote(id, proposal_signature)?;
        let justification = honest.justification.clone();
        let block = Block {
            header,
            batch_digests,
            proposal_signature,
            justification,
            skipped_submissions: Default::default(),
        };
        context.emit_output(Output::SendBatch(Recipients::All, batch));
        context.send_message(
            Recipients::All,
            Message::Proposal { block: Arc::new(block), origins: Vec::new() },
        );
        context.send_message(Recipients::All, Message::Votes(vec![vote]));
        Some(())
    }

    /// Returns whether the followers must not see `message`.
    fn intercept_message(&mut self, context: &mut Context, message: &Message) -> bool {
        let status = context.replica.get_status();
        let current_view = Some((status.epoch, status.view));
        if let Message::Proposal { block, .. } = message
            && self.forged_view != current_view
            && context.is_leading()
            && self.send_forged_proposal(context, block).is_some()
        {
            self.forged_view = current_view;
        }
        self.forged_view == current_view && reveals_chain(message)
    }
}

impl Behavior for ForgeEntries {
    fn handle_input(&mut self, context: &mut Context, input: Input) {
        if matches!(input, Input::Batch { .. }) && context.now >= self.next_batch_at {
            self.next_batch_at = context.now + BATCH_INTERVAL;
            context.emit_output(Output::SendBatch(Recipients::All, forge_batch(context)));
        }
        context.deliver_input(input);
    }

    fn handle_output(&mut self, context: &mut Context, output: Output) {
        match &output {
            Output::Append(LogRecord::Block(block)) => {
                let committed_height = context.replica.committed_state().tip().height;
                self.logged_blocks.retain(|logged| logged.id.height > committed_height);
                self.logged_blocks.push(block.clone());
            }
            Output::Send(_, envelope) if self.intercept_message(context, &envelope.message) => {
                return;
            }
            _ => {}
        }
        context.emit_output(output);
    }
}
