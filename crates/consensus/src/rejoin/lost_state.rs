//! R2: recognizes a counter that is older than its enclave's signatures.

use nuvale_types::Statement;

use super::Context;

/// Whether an enclave with the context's counter cannot have signed `statement` in the current epoch.
pub(super) fn is_beyond_counter(statement: &Statement, context: &Context) -> bool {
    let (epoch, counter) = (context.config.epoch(), context.counter);
    let (signed_view, counter_view) = ((epoch, statement.view()), (counter.epoch, counter.view));
    match *statement {
        Statement::Vote(vote) if epoch == counter.epoch => counter.last_vote.is_none_or(|last| {
            last.block != vote && (last.block.view, last.block.height) <= (vote.view, vote.height)
        }),
        Statement::Report { .. } if signed_view == counter_view => {
            counter.report != Some(*statement)
        }
        Statement::ViewStart { .. } if signed_view == counter_view => {
            counter.view_start != Some(*statement)
        }
        _ => signed_view > counter_view,
    }
}
