//! A clone of the replica that has no disk and signs through the test switch.

use nuvale_consensus::{EnclaveChannel, Input, Message, Output, Recipients, Replica};
use nuvale_enclave::{Refusal, Request, Response};
use nuvale_types::Statement;

use crate::faults::behavior::{Context, DriverRequests};

pub(super) struct Twin {
    pub replica: Replica,
    requests: DriverRequests,
}

/// What an enclave without rules answers. A twin takes no part in leader changes.
fn answer_enclave_request(context: &mut Context, request: Request) -> Response {
    let statements = match request {
        Request::Propose(header) => vec![Statement::Proposal(header.compute_id())],
        Request::Vote { headers, vote_count, .. } => {
            let voted = &headers[headers.len() - vote_count as usize..];
            voted.iter().map(|header| Statement::Vote(header.compute_id())).collect()
        }
        _ => return Response::Refused(Refusal::StaleView),
    };
    let epoch = context.committee().epoch();
    let sign = |statement| Some((statement, context.sign_statement(statement)?.signature));
    match statements.into_iter().map(sign).collect() {
        Some(statements) => Response::Signed { epoch, statements },
        None => Response::Refused(Refusal::RestartedInView),
    }
}

impl Twin {
    pub fn new(context: &Context) -> Self {
        Self { replica: context.replica.clone(), requests: context.requests }
    }

    /// Whether a request that the replica made before it was cloned is unanswered on `channel`.
    pub fn is_awaiting_enclave(&self, channel: EnclaveChannel) -> bool {
        self.requests.is_channel_busy(channel)
    }

    pub fn handle_input(&mut self, context: &Context, input: Input) {
        self.requests.record_input(&input);
        self.replica.handle_input(context.now, input);
    }

    /// Runs until the twin waits for peers or time. Returns what it sends.
    pub fn advance(&mut self, context: &mut Context) -> Vec<(Recipients, Message)> {
        let mut sent = Vec::new();
        let mut has_new_input = true;
        while std::mem::take(&mut has_new_input) {
            let record_count = self.requests.appended_record_count;
            self.handle_input(context, Input::LogDurable { record_count });
            self.replica.advance(context.now);
            while let Some(output) = self.replica.poll_output() {
                self.requests.record_output(&output);
                match output {
                    Output::Send(recipients, envelope) => sent.push((recipients, envelope.message)),
                    Output::Append(_) => has_new_input = true,
                    Output::CallEnclave(channel, request) => {
                        let response = answer_enclave_request(context, request);
                        has_new_input |= !matches!(response, Response::Refused(_));
                        self.handle_input(context, Input::EnclaveResponse(channel, response));
                    }
                    _ => {}
                }
            }
        }
        sent
    }
}
