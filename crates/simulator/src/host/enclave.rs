//! The enclave process: the production signer, with the write ordering of `nuvale_enclave::Enclave`.

use nuvale_consensus::CounterWitness;
use nuvale_enclave::{Counter, Request, Response, Signer};
use nuvale_types::LedgerId;

use crate::checker::ObservedPoll;
use crate::identity::Identity;

/// Numbers the writes of the counter, which complete in order.
pub(crate) type WriteIndex = u64;

#[derive(Clone, Debug)]
pub(crate) struct Enclave {
    /// `None` while the process is down.
    signer: Option<Signer>,
    /// The durable counter. `None` if the file is missing.
    pub stored_counter: Option<Counter>,
    /// Counters that are written and not yet durable, oldest first.
    unsynced: Vec<(WriteIndex, Counter)>,
    write_count: WriteIndex,
    pub poll: ObservedPoll,
    /// The one in the host's memory. `None` before the first start.
    pub witness: Option<CounterWitness>,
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
            poll: ObservedPoll::default(),
            witness: None,
        }
    }

    pub fn is_running(&self) -> bool {
        self.signer.is_some()
    }

    pub fn has_lost_state(&self) -> bool {
        self.stored_counter.as_ref().is_none_or(|counter| counter.has_lost_state)
    }

    /// `stored_witness` is the one in the host's data directory.
    pub fn start_process(
        &mut self,
        identity: &Identity,
        ledger_id: LedgerId,
        stored_witness: &mut Option<CounterWitness>,
    ) -> Counter {
        let mut signer =
            Signer::new(identity.enclave_key.clone(), ledger_id, true, self.stored_counter.clone());
        let mut witness =
            CounterWitness::from_stored(stored_witness.take(), identity.public.enclave_key);
        if let Some(request) = witness.find_start_request(signer.counter()) {
            signer.handle_request(&request);
            self.stored_counter = Some(signer.counter().clone());
        }
        witness.record_start(signer.counter());
        *stored_witness = Some(self.witness.insert(witness).clone());
        self.signer.insert(signer).counter().clone()
    }

    /// `keeps_write` tells whether the oldest write in flight reaches the disk.
    pub fn stop_process(&mut self, keeps_write: bool) {
        if let Some(&(write_index, ..)) = self.unsynced.first().filter(|_| keeps_write) {
            self.sync_counter(write_index);
        }
        self.unsynced.clear();
        (self.signer, self.poll) = (None, ObservedPoll::default());
    }

    /// Returns the response, and the write that must be durable before the response leaves.
    pub fn handle_request(&mut self, request: &Request) -> (Response, Option<WriteIndex>) {
        let signer = self.signer.as_mut().expect("only a running enclave receives requests");
        let response = signer.handle_request(request);
        let counter = signer.counter().clone();
        let is_covered =
            self.stored_counter.as_ref().is_some_and(|stored| match request.find_proposal_view() {
                // E4: a proposal or an echo needs only its view on disk.
                Some(view) => (stored.epoch, stored.view) >= view,
                None => *stored == counter,
            });
        if is_covered {
            return (response, None);
        }
        self.write_count += 1;
        self.unsynced.push((self.write_count, counter));
        (response, Some(self.write_count))
    }

    pub fn sync_counter(&mut self, write_index: WriteIndex) {
        for (_, counter) in self.unsynced.extract_if(.., |(index, ..)| *index <= write_index) {
            self.stored_counter = Some(counter);
        }
    }
}
