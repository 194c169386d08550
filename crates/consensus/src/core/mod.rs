//! The rules on which safety depends: validation, echoes and votes (S2, S3, S8), certificates (S4) and
//! the leader change (V2 to V5). The core reads no clock and sends no message. Its only outputs are log records
//! and requests to the enclave.

mod certificates;
mod chain;
#[cfg(test)]
mod echo_tests;
mod echoing;
mod leader_change;
mod locks;
mod log;
mod pending;
mod report;
mod select_base;
#[cfg(test)]
mod tests;
mod validation;
#[cfg(test)]
mod validation_tests;
mod vote_proofs;
mod votes;
mod voting;

use std::collections::BTreeMap;

use nuvale_enclave::Counter;
use nuvale_execution::{Execution, LoggedVotes};
use nuvale_types::{BlockId, NodeId, View};

pub(crate) use self::chain::{Chain, get_key, get_parent_key, get_ref_key, remove_below};
use self::echoing::EchoQueue;
use self::leader_change::LeaderChange;
use self::locks::LockCollector;
use self::log::Log;
pub(crate) use self::pending::{PendingBlock, Requirement};
pub use self::report::Report;
pub use self::select_base::{BlockKey, ReportedChain, Selection, select_base};
pub(crate) use self::validation::ValidatedBlock;
pub(crate) use self::votes::VoteCollector;
pub(crate) use self::voting::{EnclaveEvent, SigningPermission};
use self::voting::{EnclaveState, VoteQueue};
use crate::epoch_config::EpochConfig;

#[derive(Clone, Debug)]
pub(crate) struct Core {
    config: EpochConfig,
    chain: Chain,
    log: Log,
    enclave: EnclaveState,
    votes: VoteCollector,
    locks: LockCollector,
    /// Each node's newest report for a view that this node leads and has not entered.
    early_reports: BTreeMap<NodeId, Report>,
    /// Of the block that this node proposed last, until it is validated.
    proposed_execution: Option<(BlockId, Execution)>,
    view: ViewState,
}

/// How many writes to one file were requested, and how many of them are durable.
#[derive(Clone, Copy, Debug)]
pub(crate) struct WriteCounts {
    pub requested: u64,
    pub completed: u64,
}

impl WriteCounts {
    /// Whether the write that raised `requested` to `count` is pending. The counter's counts restart with the enclave.
    pub fn is_pending(self, count: u64) -> bool {
        (self.completed + 1..=self.requested).contains(&count)
    }
}

/// What starts anew in each view.
#[derive(Clone, Debug)]
struct ViewState {
    number: View,
    /// Whether a block of this view is validated, which shows its view certificate.
    has_started: bool,
    change: LeaderChange,
    echo_queue: EchoQueue,
    vote_queue: VoteQueue,
}

impl ViewState {
    fn new(number: View, config: &EpochConfig, counter: &Counter) -> Self {
        Self {
            number,
            has_started: false,
            change: LeaderChange::default(),
            echo_queue: EchoQueue::default(),
            vote_queue: VoteQueue::new(config.epoch(), number, counter),
        }
    }
}

/// The view of the newest commit or signature. Every epoch starts in view 1 (V1).
fn get_first_view(config: &EpochConfig, chain: &Chain, counter: &Counter) -> View {
    let certified = chain.highest_certificate().map(|certificate| certificate.header.view);
    let signed = (counter.epoch == config.epoch()).then_some(counter.view);
    certified.max(signed).unwrap_or_default().max(View(1))
}

impl Core {
    pub fn new(
        config: EpochConfig,
        chain: Chain,
        counter: Counter,
        logged_votes: LoggedVotes,
    ) -> Self {
        Self {
            view: ViewState::new(get_first_view(&config, &chain, &counter), &config, &counter),
            config,
            chain,
            log: Log::new(logged_votes),
            enclave: EnclaveState::new(counter),
            votes: VoteCollector::default(),
            locks: LockCollector::default(),
            early_reports: BTreeMap::new(),
            proposed_execution: None,
        }
    }

    pub fn chain(&self) -> &Chain {
        &self.chain
    }

    /// The proposer takes its justifications from the collected votes, which verifies them.
    pub fn chain_and_votes(&mut self) -> (&Chain, &mut VoteCollector) {
        (&self.chain, &mut self.votes)
    }

    /// The enclave's epoch, view, last vote and loss flag as of its last response.
    pub fn counter(&self) -> &Counter {
        &self.enclave.counter
    }

    pub fn view(&self) -> View {
        self.view.number
    }

    pub fn get_leader_id(&self) -> NodeId {
        self.config.committee.get_leader(self.view.number)
    }

    pub fn is_leader(&self) -> bool {
        self.config.is_leader_of(self.view.number)
    }

    pub fn has_view_started(&self) -> bool {
        self.view.has_started
    }

    pub fn has_committed_in_view(&self) -> bool {
        self.chain.has_committed_in(self.view.number)
    }

    /// The enclave's last vote, if it is of the current epoch.
    pub fn get_last_vote(&self) -> Option<BlockId> {
        let counter = self.counter();
        counter.last_vote.filter(|_| counter.epoch == self.config.epoch()).map(|vote| vote.block)
    }

    pub fn is_log_full(&self) -> bool {
        self.log.is_full()
    }

    /// Of the log and of the counter.
    pub fn count_writes(&self) -> [WriteCounts; 2] {
        [self.log.count_writes(), self.enclave.count_writes()]
    }

    pub fn set_durable_record_count(&mut self, record_count: u64) {
        self.log.set_durable_count(record_count);
    }

    /// The lowest view that the highest certificate and the counter allow.
    pub fn get_first_view(&self) -> View {
        get_first_view(&self.config, &self.chain, self.counter())
    }

    /// V2: from here on this node votes in no earlier view.
    pub fn enter_view(&mut self, view: View) {
        assert!(view > self.view.number, "view {view} does not follow view {}", self.view.number);
        self.votes.remove_below_view(view);
        self.locks.remove_below_view(view);
        self.view = ViewState::new(view, &self.config, &self.enclave.counter);
    }

    /// C3: follows the committed state into the epoch that it has just entered.
    pub fn enter_epoch(&mut self, config: EpochConfig) {
        assert_eq!(config.epoch(), self.chain.state().committee().epoch());
        self.config = config;
        (self.votes, self.locks) = Default::default();
        self.early_reports.clear();
        self.view = ViewState::new(self.get_first_view(), &self.config, &self.enclave.counter);
    }
}
