//! `pair-batches`: holds the first submissions until a batch of other streams arrives, and passes that
//! batch on at the next proposal. `equivocate` then swaps the two, however far apart they arrive.

use std::collections::BTreeSet;

use nuvale_consensus::{Input, Output};
use nuvale_enclave::Request;
use nuvale_types::{StreamKey, Submission};

use super::behavior::{Behavior, Context};

#[derive(Default)]
pub(super) struct PairBatches {
    first_streams: BTreeSet<StreamKey>,
    first_batches: Vec<Input>,
    later_batches: Vec<Input>,
    has_finished: bool,
}

impl Behavior for PairBatches {
    fn handle_input(&mut self, context: &mut Context, input: Input) {
        match &input {
            Input::Batch { batch, .. } if !self.has_finished && !batch.submissions().is_empty() => {
                let streams =
                    BTreeSet::from_iter(batch.submissions().iter().map(Submission::stream));
                let is_first =
                    self.first_streams.is_empty() || !self.first_streams.is_disjoint(&streams);
                if is_first && self.later_batches.is_empty() {
                    self.first_streams.extend(streams);
                    self.first_batches.push(input);
                } else {
                    self.later_batches.push(input);
                }
            }
            _ => context.deliver_input(input),
        }
    }

    fn handle_output(&mut self, context: &mut Context, output: Output) {
        if matches!(output, Output::CallEnclave(_, Request::Propose(_)))
            && self.first_batches.is_empty()
            && !self.later_batches.is_empty()
        {
            self.stop(context);
        }
        context.emit_output(output);
    }

    fn advance(&mut self, context: &mut Context) {
        if !self.later_batches.is_empty() {
            self.first_batches.drain(..).for_each(|input| context.deliver_input(input));
        }
    }

    fn stop(&mut self, context: &mut Context) {
        self.has_finished = true;
        let batches = self.first_batches.drain(..).chain(self.later_batches.drain(..));
        batches.for_each(|input| context.deliver_input(input));
    }
}
