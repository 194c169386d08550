//! The signing rules. The enclave signs per block and verifies no signature (E5).

use nuvale_types::limits::MAX_LOCK_SIGNATURES;
use nuvale_types::{BlockId, Epoch, Header, LedgerId, SigningKey, Statement, View};

use crate::{Counter, LastVote, Refusal, Request, Response};

/// Which proposal or echo the enclave may sign next in the counter's view. It is not durable (E4).
#[derive(Clone, Copy, Debug)]
enum NextProposal {
    /// The enclave may have proposed in this view before it restarted.
    Forbidden,
    Any,
    ChildOf(BlockId),
}

/// The caller makes [`Signer::counter`] durable before it releases a response. For a proposal or
/// an echo, only the counter's epoch and view need to be durable (E4).
#[derive(Clone, Debug)]
pub struct Signer {
    key: SigningKey,
    ledger_id: LedgerId,
    is_test_ledger: bool,
    counter: Counter,
    next_proposal: NextProposal,
}

impl Signer {
    /// `stored_counter` is `None` if the counter is missing, which is lost state (R2).
    pub fn new(
        key: SigningKey,
        ledger_id: LedgerId,
        is_test_ledger: bool,
        stored_counter: Option<Counter>,
    ) -> Self {
        let counter = stored_counter.unwrap_or_else(Counter::from_lost_state);
        Self { key, ledger_id, is_test_ledger, counter, next_proposal: NextProposal::Forbidden }
    }

    pub fn counter(&self) -> &Counter {
        &self.counter
    }

    pub fn handle_request(&mut self, request: &Request) -> Response {
        self.try_handle_request(request).unwrap_or_else(Response::Refused)
    }

    fn try_handle_request(&mut self, request: &Request) -> Result<Response, Refusal> {
        let statements = match *request {
            Request::Propose(ref header) => self.admit_proposals(&[**header], 1)?,
            Request::Echo { ref headers, echo_count } => {
                self.admit_proposals(headers, echo_count as usize)?
            }
            Request::Vote { lock: Some(ref lock), .. }
                if lock.signatures.len() > MAX_LOCK_SIGNATURES =>
            {
                return Err(Refusal::LockTooLong);
            }
            Request::Vote { ref headers, vote_count, ref lock } => {
                let votes = self.admit_votes(headers, vote_count as usize)?;
                self.counter.lock.clone_from(lock);
                votes
            }
            Request::Report { epoch, view } => vec![self.admit_report(epoch, view)?],
            Request::StartView { epoch, view, base_height, base_digest } => {
                vec![self.admit_view_start(
                    epoch,
                    Statement::ViewStart { view, base_height, base_digest },
                )?]
            }
            Request::GetCounter | Request::CheckWrite { .. } => {
                return Ok(self.get_counter_response());
            }
            // Only a counter file has any.
            Request::GetAttachments => return Ok(Response::Attachments(Vec::new())),
            Request::DeclareLostState => {
                self.counter.has_lost_state = true;
                return Ok(self.get_counter_response());
            }
            Request::ClearLostState { epoch } => {
                if epoch != self.counter.epoch {
                    self.enter_view(epoch, View(0))?;
                }
                self.counter.has_lost_state = false;
                return Ok(self.get_counter_response());
            }
            Request::RecordTimeout { epoch, view } => {
                self.counter.timeout = self.counter.timeout.max((epoch, view));
                return Ok(self.get_counter_response());
            }
            // E6.
            Request::SignAnything(_) if !self.is_test_ledger => return Err(Refusal::NotTestLedger),
            Request::SignAnything(ref message) => {
                return Ok(Response::Signature(self.key.sign(message)));
            }
        };
        let epoch = self.counter.epoch;
        // E3: Ed25519 is deterministic, so a repeated statement gets the same signature.
        let sign = |statement: Statement| {
            (statement, self.key.sign(&statement.encode_signed_bytes(self.ledger_id, epoch)))
        };
        Ok(Response::Signed { epoch, statements: statements.into_iter().map(sign).collect() })
    }

    fn get_counter_response(&self) -> Response {
        Response::Counter(Box::new(self.counter.clone()))
    }

    /// E1: views only increase.
    fn enter_view(&mut self, epoch: Epoch, view: View) -> Result<(), Refusal> {
        let current = (self.counter.epoch, self.counter.view);
        if (epoch, view) < current {
            return Err(Refusal::StaleView);
        }
        if (epoch, view) > current {
            let counter = &mut self.counter;
            if epoch > counter.epoch {
                (counter.last_vote, counter.lock) = (None, None);
            }
            (counter.epoch, counter.view) = (epoch, view);
            (counter.report, counter.view_start) = (None, None);
            self.next_proposal = NextProposal::Any;
        }
        Ok(())
    }

    fn enter_header_view(&mut self, header: &Header) -> Result<(), Refusal> {
        if header.ledger_id != self.ledger_id {
            return Err(Refusal::WrongLedger);
        }
        self.enter_view(header.epoch, header.view)
    }

    /// E1: the proposals or echoes of a view form one chain.
    fn admit_proposals(
        &mut self,
        headers: &[Header],
        signed_count: usize,
    ) -> Result<Vec<Statement>, Refusal> {
        let link_count = count_links(headers, signed_count)?;
        self.enter_header_view(&headers[0])?;
        let mut previous = match self.next_proposal {
            NextProposal::Forbidden => return Err(Refusal::RestartedInView),
            NextProposal::Any => None,
            NextProposal::ChildOf(parent) => Some(parent),
        };
        let mut ids = Vec::with_capacity(headers.len());
        for header in headers {
            if !self.is_in_scope(header) || previous.is_some_and(|it| !is_child(header, it)) {
                return Err(Refusal::NotOneChain);
            }
            ids.push(*previous.insert(header.compute_id()));
        }
        self.next_proposal = NextProposal::ChildOf(ids[ids.len() - 1]);
        Ok(ids.into_iter().skip(link_count).map(Statement::Proposal).collect())
    }

    fn is_in_scope(&self, header: &Header) -> bool {
        (header.ledger_id, header.epoch, header.view)
            == (self.ledger_id, self.counter.epoch, self.counter.view)
    }

    /// E1: the votes of a view form one chain, along which `prepared.height` never decreases.
    fn admit_votes(
        &mut self,
        headers: &[Header],
        vote_count: usize,
    ) -> Result<Vec<Statement>, Refusal> {
        let link_count = count_links(headers, vote_count)?;
        self.enter_header_view(&headers[0])?;
        let mut previous =
            self.counter.last_vote.filter(|vote| vote.block.view == self.counter.view);
        let mut votes = Vec::with_capacity(vote_count);
        for (index, header) in headers.iter().enumerate() {
            let block = header.compute_id();
            let is_chained = previous
                .is_none_or(|previous| previous.block == block || is_child(header, previous.block));
            if !is_chained || !self.is_in_scope(header) {
                return Err(Refusal::NotOneChain);
            }
            if previous.is_some_and(|previous| header.prepared.height < previous.prepared_height) {
                return Err(Refusal::PreparedDecreased);
            }
            previous = Some(LastVote { block, prepared_height: header.prepared.height });
            if index >= link_count {
                votes.push(Statement::Vote(block));
            }
        }
        self.counter.last_vote = previous;
        self.counter.has_lost_state = false;
        Ok(votes)
    }

    /// E2: a report attests the true last vote, and precedes every vote of its view.
    fn admit_report(&mut self, epoch: Epoch, view: View) -> Result<Statement, Refusal> {
        if self.counter.has_lost_state {
            return Err(Refusal::LostState);
        }
        self.enter_view(epoch, view)?;
        let last_vote = self.counter.last_vote.map(|vote| vote.block);
        if self.counter.report.is_none() && last_vote.is_some_and(|vote| vote.view == view) {
            return Err(Refusal::AlreadySigned);
        }
        Ok(*self.counter.report.get_or_insert(Statement::Report { view, last_vote }))
    }

    /// E1: one view start per view.
    fn admit_view_start(
        &mut self,
        epoch: Epoch,
        statement: Statement,
    ) -> Result<Statement, Refusal> {
        self.enter_view(epoch, statement.view())?;
        let signed = *self.counter.view_start.get_or_insert(statement);
        (signed == statement).then_some(signed).ok_or(Refusal::AlreadySigned)
    }
}

/// How many of `headers` precede the `signed_count` last ones, which must be at least one.
fn count_links(headers: &[Header], signed_count: usize) -> Result<usize, Refusal> {
    headers.len().checked_sub(signed_count).filter(|_| signed_count > 0).ok_or(Refusal::NotOneChain)
}

fn is_child(header: &Header, parent: BlockId) -> bool {
    header.parent == parent.digest && parent.height.0.checked_add(1) == Some(header.height.0)
}
