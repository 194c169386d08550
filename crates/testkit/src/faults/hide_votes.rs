//! `hide-votes`: reports in every leader change that it has never voted.

use nuvale_consensus::{Envelope, Input, Message, Recipients, Report};
use nuvale_enclave::Response;
use nuvale_types::{SignedStatement, Statement, View};

use super::behavior::{Behavior, Context};

#[derive(Default)]
pub(super) struct HideVotes {
    last_view: Option<View>,
}

/// Such a report needs no proof, so it passes every check of V2.
fn sign_false_report(context: &mut Context, view: View) -> Option<SignedStatement> {
    context.sign_statement(Statement::Report { view, last_vote: None })
}

impl Behavior for HideVotes {
    /// Replaces the enclave's report, so that the replica sends and repeats the false one.
    fn handle_input(&mut self, context: &mut Context, mut input: Input) {
        if let Input::EnclaveResponse(_, Response::Signed { epoch, statements }) = &mut input
            && *epoch == context.committee().epoch()
            && let [(Statement::Report { view, .. }, _)] = statements[..]
            && let Some(signed) = sign_false_report(context, view)
        {
            *statements = vec![(signed.statement, signed.signature)];
        }
        context.deliver_input(input);
    }

    /// Reports without waiting for the counter's fsync, to be among the first `quorum` reports.
    fn advance(&mut self, context: &mut Context) {
        let status = context.replica.get_status();
        if self.last_view.replace(status.view).is_some_and(|view| view != status.view)
            && let Some(signed) = sign_false_report(context, status.view)
        {
            let message = Message::Report(Box::new(Report { signed, proof: None, lock: None }));
            if status.leader_id == context.replica.node_id() {
                let envelope = Envelope { epoch: status.epoch, message };
                context.deliver_input(Input::Message { sender: status.leader_id, envelope });
            } else {
                context.send_message(Recipients::One(status.leader_id), message);
            }
        }
    }
}
