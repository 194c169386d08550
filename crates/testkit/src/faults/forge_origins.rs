//! `forge-origins`: tries to make the leader distrust the other nodes' batches.
//!
//! It relabels batches with each origin in turn and sends them to the leader alone, so that the
//! followers must fetch them if they are proposed. Its own clients' batches, which it sends no other
//! way, are certain to be.

use std::sync::Arc;

use nuvale_consensus::{Input, Output, Recipients};
use nuvale_types::{Batch, BatchHeader};

use super::behavior::{Behavior, Context};

#[derive(Default)]
pub(super) struct ForgeOrigins {
    forged_count: usize,
}

impl ForgeOrigins {
    fn send_forged_copy(&mut self, context: &mut Context, batch: &Batch) {
        let nodes = &context.committee().configuration().nodes;
        self.forged_count += 1;
        let header = BatchHeader {
            origin: nodes[self.forged_count % nodes.len()].id,
            ..batch.header().clone()
        };
        let forged = Arc::new(Batch::new(header, batch.submissions().to_vec()));
        let leader_id = context.replica.get_status().leader_id;
        context.emit_output(Output::SendBatch(Recipients::One(leader_id), forged));
    }
}

impl Behavior for ForgeOrigins {
    fn handle_input(&mut self, context: &mut Context, input: Input) {
        if let Input::Batch { batch, .. } = &input
            && !batch.submissions().is_empty()
            && context.replica.get_status().leader_id != context.replica.node_id()
        {
            self.send_forged_copy(context, batch);
        }
        context.deliver_input(input);
    }

    fn handle_output(&mut self, context: &mut Context, output: Output) {
        let is_leader = context.replica.get_status().leader_id == context.replica.node_id();
        match output {
            Output::SendBatch(Recipients::All, batch)
                if !is_leader && !batch.submissions().is_empty() => {}
            _ => context.emit_output(output),
        }
    }
}
