//! `omit-skips`: as leader, proposes a block that appends a keyed submission which I3 skips.
//! The skip list is its only defect.

use std::collections::VecDeque;
use std::sync::Arc;

use nuvale_consensus::{Input, Output};
use nuvale_execution::{Execution, KeyTable, SkipRule};
use nuvale_types::{Batch, BatchHeader, Epoch, Submission};

use super::behavior::{Behavior, Context};
use super::proposal_forger::ProposalForger;

const MAX_CANDIDATE_COUNT: usize = 64;

#[derive(Default)]
pub(super) struct OmitSkips {
    forger: ProposalForger,
    /// The keyed submissions that the node has received last, newest first.
    candidates: VecDeque<Submission>,
    key_table: Option<(Epoch, KeyTable)>,
}

/// A batch with the newest of `candidates` that I3 skips after `ancestors`.
fn build_conflicting_batch(
    context: &Context,
    ancestors: &[&Execution],
    candidates: &VecDeque<Submission>,
    key_table: &mut Option<(Epoch, KeyTable)>,
) -> Option<Arc<Batch>> {
    let (state, epoch) = (context.replica.committed_state(), context.committee().epoch());
    key_table.take_if(|(table_epoch, _)| *table_epoch != epoch);
    state.key_window()?;
    let (_, table) = key_table.get_or_insert_with(|| (epoch, KeyTable::default()));
    table.update(state);
    let (origin, nonce) = (context.replica.node_id(), context.now.as_nanos() as u64);
    let header = BatchHeader { epoch, origin, nonce, control_records: Vec::new() };
    let mut builder = state.start_block(ancestors, SkipRule::Checked(table));
    let valid = candidates.iter().filter(|it| it.check_key_rules(context.committee()).is_ok());
    valid.map(|it| Arc::new(Batch::new(header.clone(), vec![it.clone()]))).find(|batch| {
        let mut is_skipped = false;
        builder.try_add_batch(batch, |_, skips| {
            is_skipped = !skips.key_indexes.is_empty();
            false
        });
        is_skipped
    })
}

impl Behavior for OmitSkips {
    fn handle_input(&mut self, context: &mut Context, input: Input) {
        if let Input::Batch { batch, .. } | Input::SentBatch(batch) = &input {
            let keyed = batch.submissions().iter().filter(|it| it.read_version().is_some());
            keyed.for_each(|submission| self.candidates.push_front(submission.clone()));
            self.candidates.truncate(MAX_CANDIDATE_COUNT);
        }
        context.deliver_input(input);
    }

    fn handle_output(&mut self, context: &mut Context, output: Output) {
        self.forger.handle_output(context, output, |context, ancestors| {
            build_conflicting_batch(context, ancestors, &self.candidates, &mut self.key_table)
        });
    }
}
