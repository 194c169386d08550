//! Replaces one proposal per view with an invalid block, and hides the replica's chain from then on.

use std::sync::Arc;

use nuvale_consensus::{Message, Output, Recipients};
use nuvale_execution::{Execution, FullBlock, LogRecord};
use nuvale_types::{Batch, Block, Epoch, Header, SkipList, Statement, View};

use super::behavior::{Context, reveals_chain};

#[derive(Default)]
pub(super) struct ProposalForger {
    /// The uncommitted blocks that the replica has logged, parents first.
    logged_blocks: Vec<Arc<FullBlock>>,
    /// The view in which the followers have a forged proposal instead of the replica's chain.
    forged_view: Option<(Epoch, View)>,
}

impl ProposalForger {
    /// Passes `output` on, unless the followers must not see it. `build_batch` gives the only batch of a forged
    /// block, from the block's uncommitted ancestors, parent first.
    pub fn handle_output(
        &mut self,
        context: &mut Context,
        output: Output,
        build_batch: impl FnOnce(&Context, &[&Execution]) -> Option<Arc<Batch>>,
    ) {
        let status = context.replica.get_status();
        let current_view = Some((status.epoch, status.view));
        match &output {
            Output::Append(LogRecord::Block(block)) => {
                let committed_height = context.replica.committed_state().tip().height;
                self.logged_blocks.retain(|logged| logged.id.height > committed_height);
                self.logged_blocks.push(block.clone());
            }
            Output::Send(_, envelope) => {
                if let Message::Proposal { block, .. } = &envelope.message
                    && self.forged_view != current_view
                    && context.is_leading()
                    && self.send_forged_proposal(context, block, build_batch).is_some()
                {
                    self.forged_view = current_view;
                }
                if self.forged_view == current_view && reveals_chain(&envelope.message) {
                    return;
                }
            }
            _ => {}
        }
        context.emit_output(output);
    }

    /// Lowest first. Returns `None` if an uncommitted ancestor was logged before this behavior began.
    fn execute_ancestors(&self, context: &Context, header: &Header) -> Option<Vec<Execution>> {
        let state = context.replica.committed_state();
        let (mut blocks, mut digest) = (Vec::new(), header.parent);
        while digest != state.tip().digest {
            let ancestor = self.logged_blocks.iter().find(|block| block.id.digest == digest)?;
            blocks.push(ancestor);
            digest = ancestor.block.header.parent;
        }
        let mut executions: Vec<Execution> = Vec::new();
        for FullBlock { block, batches, .. } in blocks.into_iter().rev().map(Arc::as_ref) {
            let ancestors: Vec<_> = executions.iter().rev().collect();
            executions.push(state.execute(&ancestors, batches, &block.skipped_submissions));
        }
        Some(executions)
    }

    /// Proposes and votes for a block with an empty skip list, in place of `honest`.
    fn send_forged_proposal(
        &self,
        context: &mut Context,
        honest: &Block,
        build_batch: impl FnOnce(&Context, &[&Execution]) -> Option<Arc<Batch>>,
    ) -> Option<()> {
        let executions = self.execute_ancestors(context, &honest.header)?;
        let ancestors: Vec<_> = executions.iter().rev().collect();
        let batch = build_batch(context, &ancestors)?;
        let (state, batch_digests) = (context.replica.committed_state(), vec![batch.digest()]);
        let execution = state.execute(&ancestors, std::slice::from_ref(&batch), SkipList::EMPTY);
        let header = Header {
            batch_list_digest: Header::hash_batch_list(&batch_digests),
            checkpoint: execution.checkpoint,
            ..honest.header
        };
        let id = header.compute_id();
        let proposal_signature = context.sign_statement(Statement::Proposal(id))?.signature;
        let vote = context.sign_vote(id, proposal_signature)?;
        let block = Block {
            header,
            batch_digests,
            proposal_signature,
            justification: honest.justification.clone(),
            skipped_submissions: SkipList::default(),
        };
        context.emit_output(Output::SendBatch(Recipients::All, batch));
        context.send_message(
            Recipients::All,
            Message::Proposal { block: Arc::new(block), origins: Vec::new() },
        );
        context.send_message(Recipients::All, Message::Votes(vec![vote]));
        Some(())
    }
}
