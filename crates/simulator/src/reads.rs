//! Clients read from any node that serves. Each answer is checked against R1, P2 and P3.

use std::collections::BTreeMap;

use nuvale_types::Checkpoint;

use crate::{HostIndex, Simulation, Violation};

#[derive(Default)]
pub(crate) struct Reads {
    /// The largest ledger that a receipt has shown.
    acknowledged_size: u64,
    starts: BTreeMap<HostIndex, Start>,
}

#[derive(Clone, Copy)]
struct Start {
    start_count: u64,
    /// R1: what was acknowledged before the process started.
    acknowledged_size: u64,
    has_served: bool,
}

impl Reads {
    pub fn record_acknowledged_size(&mut self, size: u64) {
        self.acknowledged_size = self.acknowledged_size.max(size);
    }
}

impl Simulation {
    /// Runs after each step of a host. A new client reads at the first moment that the host serves.
    pub(crate) fn read_after_start(&mut self, index: HostIndex) -> Result<(), Violation> {
        let (start_count, acknowledged_size) =
            (self.hosts[index].start_count, self.reads.acknowledged_size);
        let new_start = Start { start_count, acknowledged_size, has_served: false };
        let start = self.reads.starts.entry(index).or_insert(new_start);
        if start.start_count != start_count {
            *start = new_start;
        }
        if !start.has_served && self.hosts[index].is_serving() {
            start.has_served = true;
            self.read_ledger(index)?;
        }
        Ok(())
    }

    /// Reads the ledger of an honest host, and checks the answer. Returns `None` for a refusal.
    pub fn read_ledger(&mut self, index: HostIndex) -> Result<Option<Checkpoint>, Violation> {
        let host = &self.hosts[index];
        if host.is_byzantine || !host.is_serving() {
            return Ok(None);
        }
        let checkpoint = host.read_checkpoint();
        self.environment.coverage.record_event("read: answered");
        let expected_size = self.reads.starts[&index].acknowledged_size;
        if checkpoint.size < expected_size {
            let (node_id, served_size) = (host.identity.node_id(), checkpoint.size);
            return Err(Violation::StaleRead { node_id, served_size, expected_size });
        }
        self.environment.checker.check_checkpoint(checkpoint)?;
        Ok(Some(checkpoint))
    }

    /// P3: a client reads one of its acknowledged submissions back from any host. It refuses a ledger
    /// that is shorter than its receipt's.
    pub(crate) fn read_random_submission(&mut self) -> Result<(), Violation> {
        let random = &mut self.environment.random;
        let index = random.draw_index(0..self.hosts.len());
        let newest = self.clients.acknowledgements.iter().rev().take(8);
        let Some(acknowledgement) = random.choose_item(newest).cloned() else { return Ok(()) };
        let min_size = acknowledgement.certificate.checkpoint().size;
        let is_answered = self.read_ledger(index)?.is_some_and(|served| served.size >= min_size);
        let position = acknowledgement.first_position;
        let (host, submission) = (&self.hosts[index], &acknowledgement.submission);
        let is_refused = host.disk.lacks_history() && host.find_position(submission).is_none();
        if is_answered && !is_refused && host.find_position(submission) != Some(position) {
            return Err(Violation::ForkedLedger(position.0));
        }
        Ok(())
    }
}
