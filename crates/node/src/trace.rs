//! Writes the replica's inputs and outputs to the [trace](nuvale_api::trace).

use nuvale_api::trace::{trace_event, trace_submissions};
use nuvale_consensus::{Input, Message, Output};
use nuvale_enclave::Request;
use nuvale_execution::LogRecord;
use nuvale_types::NodeId;

pub fn trace_input(input: &Input) {
    match input {
        Input::Batch { batch, .. } => trace_submissions("batch_verified", batch.submissions(), 0),
        Input::Message { sender, envelope } => {
            let steps = ["proposal_received", "echo_received", "vote_received", "lock_received"];
            trace_message(steps, &envelope.message, sender.0.into())
        }
        Input::LogDurable { record_count } => trace_event("log_durable", *record_count, 0),
        _ => {}
    }
}

/// `record_count` log records precede `output`.
pub fn trace_output(output: &Output, node_id: NodeId, record_count: u64) {
    match output {
        Output::Send(_, envelope) => trace_message(
            ["proposal_sent", "echo_sent", "vote_sent", "lock_sent"],
            &envelope.message,
            0,
        ),
        Output::Append(LogRecord::Block(block)) => {
            let own = block.batches.iter().filter(|batch| batch.header().origin == node_id);
            trace_submissions("ordered", own.flat_map(|it| it.submissions()), block.id.height.0);
            trace_event("validated", block.id.height.0, record_count + 1);
        }
        Output::CallEnclave(_, Request::Vote { headers, .. }) => {
            headers.last().into_iter().for_each(|it| trace_event("vote_requested", it.height.0, 0))
        }
        Output::Commit(commit) => {
            trace_event("committed", commit.certificate.committed_block().height.0, 0)
        }
        _ => {}
    }
}

fn trace_message(steps: [&'static str; 4], message: &Message, value: u64) {
    let [proposal_step, echo_step, vote_step, lock_step] = steps;
    let (step, height) = match message {
        Message::Proposal { block, .. } => (proposal_step, Some(block.header.height)),
        Message::Echoes(echoes) => (echo_step, echoes.last().map(|it| it.block.height)),
        Message::Votes(votes) => (vote_step, votes.last().map(|it| it.block.height)),
        Message::Lock(lock) => (lock_step, Some(lock.block.height)),
        _ => return,
    };
    height.into_iter().for_each(|height| trace_event(step, height.0, value));
}
