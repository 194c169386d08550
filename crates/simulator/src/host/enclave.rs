//! The enclave process: the production signer, with the write ordering of `nuvale_enclave::Enclave`.

use nuvale_consensus::Message;
use nuvale_enclave::{Counter, Request, Response, Signer};
use nuvale_types::{Committee, Epoch, Height, LedgerId, NodeId, Statement, View};

use crate::Violation;
use crate::identity::Identity;

/// Numbers the writes of the counter, which complete in order.
pub(crate) type WriteIndex = u64;

type VotePosition = (Epoch, View, Height);

#[derive(Clone, Debug)]
pub(crate) struct Enclave {
    /// `None` while the process is down.
    signer: Option<Signer>,
    /// The durable counter. `None` if the file is missing.
    pub stored_counter: Option<Counter>,
    /// Counters that are written and not yet durable, oldest first.
    unsynced: Vec<(WriteIndex, Counter)>,
    write_count: WriteIndex,
    /// The highest vote of this enclave that a poll reply has shown its host since the start.
    polled_vote: Option<VotePosition>,
}

impl Enclave {
    /// The enclave of a new key, which has a fresh counter (R2).
    pub fn new() -> Self {
        let stored_counter = Some(Counter::default());
        Self {
            signer: None,
            stored_counter,
            unsynced: Vec::new(),
            write_count: 0,
            polled_vote: None,
        }
    }

    pub fn is_running(&self) -> bool {
        self.signer.is_some()
    }

    pub fn has_lost_state(&self) -> bool {
        self.stored_counter.is_none_or(|counter| counter.has_lost_state)
    }

    pub fn start_process(&mut self, identity: &Identity, ledger_id: LedgerId) -> Counter {
        let signer =
            Signer::new(identity.enclave_key.clone(), ledger_id, true, self.stored_counter);
        *self.signer.insert(signer).counter()
    }

    /// `keeps_write` tells whether the oldest write in flight reaches the disk.
    pub fn stop_process(&mut self, keeps_write: bool) {
        if let Some(&(_, counter)) = self.unsynced.first().filter(|_| keeps_write) {
            self.stored_counter = Some(counter);
        }
        self.unsynced.clear();
        (self.signer, self.polled_vote) = (None, None);
    }

    /// Returns the response, and the write that must be durable before the response leaves.
    pub fn handle_request(&mut self, request: &Request) -> (Response, Option<WriteIndex>) {
        let signer = self.signer.as_mut().expect("only a running enclave receives requests");
        let response = signer.handle_request(request);
        let counter = *signer.counter();
        let is_covered = self.stored_counter.is_some_and(|stored| match request {
            // E4: a proposal needs only its view on disk.
            Request::Propose(header) => (stored.epoch, stored.view) >= (header.epoch, header.view),
            _ => stored == counter,
        });
        if is_covered {
            return (response, None);
        }
        self.write_count += 1;
        self.unsynced.push((self.write_count, counter));
        (response, Some(self.write_count))
    }

    /// Takes the messages of the current epoch that reach the host of `node_id`.
    pub fn observe_message(&mut self, node_id: NodeId, message: &Message, committee: &Committee) {
        let Message::PollReply { statements, .. } = message else { return };
        for signed in statements.iter().filter(|signed| signed.node_id == node_id) {
            if let Statement::Vote(block) = signed.statement
                && let position = Some((committee.epoch(), block.view, block.height))
                && position > self.polled_vote.max(self.find_stored_vote())
                && signed.verify(committee).is_ok()
            {
                self.polled_vote = position;
            }
        }
    }

    fn find_stored_vote(&self) -> Option<VotePosition> {
        let counter = self.stored_counter?;
        let block = counter.last_vote.map(|vote| (vote.block.view, vote.block.height));
        let (view, height) = block.unwrap_or_default();
        Some((counter.epoch, view, height))
    }

    /// R2: a host that has seen a vote that the counter lacks has the loss recorded before it signs.
    pub fn check_request(&self, node_id: NodeId, request: &Request) -> Result<(), Violation> {
        let epoch = match request {
            Request::Vote { headers, .. } => headers[0].epoch,
            Request::Report { epoch, .. } | Request::StartView { epoch, .. } => *epoch,
            _ => return Ok(()),
        };
        let polled_vote = self.polled_vote.filter(|(vote_epoch, ..)| *vote_epoch == epoch);
        let is_allowed = self.has_lost_state() || polled_vote <= self.find_stored_vote();
        is_allowed.then_some(()).ok_or(Violation::UndetectedRollback(node_id))
    }

    pub fn sync_counter(&mut self, write_index: WriteIndex) {
        for (_, counter) in self.unsynced.extract_if(.., |(index, _)| *index <= write_index) {
            self.stored_counter = Some(counter);
        }
    }
}
