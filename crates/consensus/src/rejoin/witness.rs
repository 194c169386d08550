//! R2: the host's durable lower bound of its enclave's counter, which covers every released statement.
//!
//! A vote within the recorded view is stored as its request, in parallel with the enclave's write. Any other statement
//! that moves the bound is stored after its signature. `journal/counter-witness.md` has the argument and the costs.

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_enclave::{Counter, Request, Response};
use nuvale_execution::Recovered;
use nuvale_types::encoding::encode;
use nuvale_types::{BlockId, Epoch, Height, PublicKey, Statement, View};

/// A longer request is not stored, so its votes wait for a write after their signature.
const MAX_REQUEST_BYTES: usize = CounterWitness::MAX_BYTES - 512;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CounterWitness {
    enclave_key: PublicKey,
    bound: CounterBound,
    /// A request for votes in the view of `bound`, which the enclave may have answered.
    pending_vote: Option<Request>,
    /// The counter has lost state. `bound` may be of a dropped epoch, so the next statement replaces it.
    #[borsh(skip)]
    is_obsolete: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct CounterBound {
    epoch_and_view: (Epoch, View),
    /// Of that epoch.
    last_vote: Option<(View, Height)>,
    /// Of that view.
    has_report: bool,
    has_view_start: bool,
}

fn get_vote_order(block: BlockId) -> (View, Height) {
    (block.view, block.height)
}

impl CounterBound {
    fn from_counter(counter: &Counter) -> Self {
        Self {
            epoch_and_view: (counter.epoch, counter.view),
            last_vote: counter.last_vote.map(|vote| get_vote_order(vote.block)),
            has_report: counter.report.is_some(),
            has_view_start: counter.view_start.is_some(),
        }
    }

    fn from_statement(epoch: Epoch, statement: &Statement) -> Self {
        Self {
            epoch_and_view: (epoch, statement.view()),
            last_vote: match *statement {
                Statement::Vote(block) => Some(get_vote_order(block)),
                _ => None,
            },
            has_report: matches!(statement, Statement::Report { .. }),
            has_view_start: matches!(statement, Statement::ViewStart { .. }),
        }
    }

    /// The lowest counter that has reached both bounds.
    fn merge_bound(self, other: Self) -> Self {
        let is_later = self.epoch_and_view >= other.epoch_and_view;
        let (mut later, earlier) = if is_later { (self, other) } else { (other, self) };
        if earlier.epoch_and_view.0 == later.epoch_and_view.0 {
            later.last_vote = later.last_vote.max(earlier.last_vote);
        }
        if earlier.epoch_and_view == later.epoch_and_view {
            later.has_report |= earlier.has_report;
            later.has_view_start |= earlier.has_view_start;
        }
        later
    }
}

impl CounterWitness {
    /// Of the encoding.
    pub const MAX_BYTES: usize = 16_000;

    /// Returns `stored` unless it is of another key.
    pub fn from_stored(stored: Option<Self>, enclave_key: PublicKey) -> Self {
        stored.filter(|it| it.enclave_key == enclave_key).unwrap_or(Self {
            enclave_key,
            bound: CounterBound::default(),
            pending_vote: None,
            is_obsolete: false,
        })
    }

    /// The request that must precede any other to an enclave that has started with `counter`. The host discards the
    /// signatures in its response. It enters no view, so the enclave still signs no proposal in the stored one (E4).
    pub fn find_start_request(&self, counter: &Counter) -> Option<Request> {
        let actual = CounterBound::from_counter(counter);
        if counter.has_lost_state {
            None
        } else if actual.merge_bound(self.bound) != actual {
            Some(Request::DeclareLostState)
        } else {
            let is_missing = |request: &&Request| {
                find_requested_vote(request).is_some_and(|(epoch_and_view, vote)| {
                    epoch_and_view == actual.epoch_and_view && Some(vote) > actual.last_vote
                })
            };
            self.pending_vote.as_ref().filter(is_missing).cloned()
        }
    }

    /// C6: whether the node has entered an epoch or asked for a vote that both `counter` and the log lack.
    pub fn exceeds_counter_and_log(&self, counter: &Counter, recovered: &Recovered) -> bool {
        let (epoch, log_end) =
            (self.bound.epoch_and_view.0, recovered.state.get_epoch_and_height());
        let requested = self.pending_vote.as_ref().and_then(find_requested_vote);
        let last_vote = self.bound.last_vote.max(requested.map(|(_, vote)| vote));
        let counted_vote = CounterBound::from_counter(counter).last_vote;
        let is_unlogged = |vote: (View, Height)| {
            (epoch, vote.1) > log_end
                && recovered.uncommitted_blocks.iter().all(|block| get_vote_order(block.id) != vote)
        };
        (epoch, last_vote) > (counter.epoch, counted_vote)
            && (epoch > log_end.0 || last_vote.is_some_and(is_unlogged))
    }

    /// `counter` follows [`CounterWitness::find_start_request`]. The host must store `self` before any statement.
    pub fn record_start(&mut self, counter: &Counter) {
        (self.pending_vote, self.is_obsolete) = (None, counter.has_lost_state);
        if !counter.has_lost_state {
            self.bound = CounterBound::from_counter(counter);
        }
    }

    /// Returns whether the host must store `self` before it uses the signatures that answer `request`.
    pub fn record_request(&mut self, request: &Request) -> bool {
        if matches!(request, Request::ClearLostState { .. }) {
            return self.clear_obsolete_bound();
        }
        let Some((epoch_and_view, _)) = find_requested_vote(request) else { return false };
        let is_repeatable = !self.is_obsolete
            && epoch_and_view == self.bound.epoch_and_view
            && encode(request).len() <= MAX_REQUEST_BYTES;
        self.pending_vote = is_repeatable.then(|| request.clone());
        is_repeatable
    }

    /// Returns whether the host must store `self` before it uses `response`, or any later signature.
    pub fn record_response(&mut self, response: &Response) -> bool {
        let Response::Signed { epoch, statements } = response else { return false };
        let Some((statement, _)) = statements.last() else { return false };
        let (was_obsolete, previous) = (self.clear_obsolete_bound(), self.bound);
        self.bound = previous.merge_bound(CounterBound::from_statement(*epoch, statement));
        let is_stored =
            matches!(statement, Statement::Vote(_)) && self.pending_vote.take().is_some();
        was_obsolete || self.bound != previous && !is_stored
    }

    fn clear_obsolete_bound(&mut self) -> bool {
        if self.is_obsolete {
            self.bound = CounterBound::default();
        }
        std::mem::take(&mut self.is_obsolete)
    }
}

/// The epoch and view of the last vote that `request` asks for, and its order in that epoch.
fn find_requested_vote(request: &Request) -> Option<((Epoch, View), (View, Height))> {
    let Request::Vote { headers, .. } = request else { return None };
    headers.last().map(|it| ((it.epoch, it.view), (it.view, it.height)))
}

#[cfg(test)]
mod model_check;
#[cfg(test)]
mod tests;
