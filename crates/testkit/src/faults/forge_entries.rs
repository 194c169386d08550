//! `forge-entries`: sends batches, and as leader a proposal, with an entry that no member signed.
//! The member signature is their only defect.

use std::sync::Arc;
use std::time::Duration;

use nuvale_consensus::{Input, Output, Recipients, Timestamp};
use nuvale_types::{
    Batch, BatchHeader, MemberId, Salt, SigningKey, StreamHead, StreamId, StreamKey, Submission,
    SubmissionHeader,
};

use super::behavior::{Behavior, Context};
use super::proposal_forger::ProposalForger;

/// The payload of every forged entry. It must never appear in a ledger.
pub const FORGED_PAYLOAD: &[u8] = b"forged: no member signed this entry";
const FORGED_STREAM: StreamKey =
    StreamKey { member_id: MemberId(0), stream_id: StreamId(u32::MAX) };
const BATCH_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct ForgeEntries {
    next_batch_at: Timestamp,
    forger: ProposalForger,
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

impl Behavior for ForgeEntries {
    fn handle_input(&mut self, context: &mut Context, input: Input) {
        if matches!(input, Input::Batch { .. }) && context.now >= self.next_batch_at {
            self.next_batch_at = context.now + BATCH_INTERVAL;
            context.emit_output(Output::SendBatch(Recipients::All, forge_batch(context)));
        }
        context.deliver_input(input);
    }

    fn handle_output(&mut self, context: &mut Context, output: Output) {
        self.forger.handle_output(context, output, |context, _| Some(forge_batch(context)));
    }
}
