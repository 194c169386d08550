//! `abuse-rejoins`: ends views with new and replayed rejoin records, and is silent as leader.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use nuvale_consensus::{Input, Message, Output, Timestamp, build_rejoin_nonce};
use nuvale_types::limits::MAX_BATCH_CONTROL_RECORDS;
use nuvale_types::{Batch, BatchHeader, ControlRecord, Digest, VerifiedBatch};

use super::behavior::{Behavior, Context};

const RECORD_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct AbuseRejoins {
    /// The latest rejoin records of other nodes in this epoch.
    replayed_records: VecDeque<ControlRecord>,
    send_at: Timestamp,
}

impl AbuseRejoins {
    fn build_batch(&self, context: &Context) -> Option<VerifiedBatch> {
        let status = context.replica.get_status();
        let nonce = context.now.as_micros() as u64;
        let random = Digest::hash_parts(&[&nonce.to_le_bytes()]);
        let own = context.replica.sign_rejoin_record(build_rejoin_nonce(status.view, random));
        let control_records = self.replayed_records.iter().cloned().chain([own]).collect();
        let origin = context.replica.node_id();
        let header = BatchHeader { epoch: status.epoch, origin, nonce, control_records };
        VerifiedBatch::verify(Arc::new(Batch::new(header, Vec::new())), context.committee()).ok()
    }
}

impl Behavior for AbuseRejoins {
    fn handle_input(&mut self, context: &mut Context, input: Input) {
        if let Input::Batch { batch, .. } = &input {
            for record in &batch.header().control_records {
                if matches!(record, ControlRecord::Rejoin(_)) {
                    self.replayed_records.push_front(record.clone());
                    self.replayed_records.truncate(MAX_BATCH_CONTROL_RECORDS - 1);
                }
            }
        }
        context.deliver_input(input);
    }

    fn handle_output(&mut self, context: &mut Context, output: Output) {
        let is_leader = context.replica.get_status().leader_id == context.replica.node_id();
        let is_withheld = matches!(&output, Output::Send(_, envelope) if matches!(
            envelope.message,
            Message::NewView { .. } | Message::Proposal { .. } | Message::Heartbeat { .. }
        ));
        if !(is_leader && is_withheld) {
            context.emit_output(output);
        }
    }

    fn advance(&mut self, context: &mut Context) {
        if context.now < self.send_at {
            return;
        }
        self.send_at = context.now + RECORD_INTERVAL;
        match self.build_batch(context) {
            Some(batch) => {
                context.deliver_input(Input::Batch { sender: context.replica.node_id(), batch })
            }
            // The records are of an ended epoch.
            None => self.replayed_records.clear(),
        }
    }
}
