//! R2 and R4: what a node that has lost state may sign.

use std::collections::{BTreeMap, BTreeSet};

use nuvale_consensus::{Envelope, Message, Output};
use nuvale_enclave::Request;
use nuvale_types::{Epoch, Statement, View};

use super::{Checker, Violation};
use crate::StatePart;
use crate::identity::{EnclaveId, Identity};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum CounterLoss {
    /// The enclave recorded the loss before it signed again, or it signed only in later views.
    Harmless,
    /// The enclave has neither recorded the loss nor rejoined.
    Pending,
    /// R4: the enclave resumed from an old counter, so evidence may name it.
    Resumed,
}

#[derive(Clone, Copy, Debug, Default)]
struct HighestViews {
    statement: (Epoch, View),
    timeout: (Epoch, View),
}

#[derive(Default)]
pub(crate) struct StateLosses {
    /// Each enclave whose counter was rolled back or wiped.
    lost_counters: BTreeMap<EnclaveId, CounterLoss>,
    /// Each node whose data directory was rolled back or wiped.
    lost_logs: BTreeSet<EnclaveId>,
    highest_views: BTreeMap<EnclaveId, HighestViews>,
    /// R4: the highest views of each node that lost state, until it votes above both.
    rejoining: BTreeMap<EnclaveId, HighestViews>,
    /// The highest view of each enclave before its counter was lost, until it votes above that view.
    forgotten_views: BTreeMap<EnclaveId, (Epoch, View)>,
}

impl StateLosses {
    pub fn has_resumed_old_counter(&self, enclave_id: EnclaveId) -> bool {
        self.lost_counters.get(&enclave_id) == Some(&CounterLoss::Resumed)
    }

    /// Of the enclave's highest statement.
    pub fn get_signed_epoch(&self, enclave_id: EnclaveId) -> Epoch {
        self.highest_views.get(&enclave_id).map_or(Epoch(0), |views| views.statement.0)
    }

    /// Takes the outputs of an honest node.
    pub fn check_output(&mut self, identity: &Identity, output: &Output) -> Result<(), Violation> {
        let enclave_id = identity.get_enclave_id();
        match output {
            Output::Send(_, Envelope { epoch, message: Message::Timeouts(timeouts) }) => {
                let highest = &mut self.highest_views.entry(enclave_id).or_default().timeout;
                let own = timeouts.iter().filter(|timeout| timeout.node_id == identity.node_id());
                *highest = own.map(|timeout| (*epoch, timeout.view)).fold(*highest, Ord::max);
            }
            Output::CallEnclave(_, Request::DeclareLostState)
                if !self.lost_counters.contains_key(&enclave_id) =>
            {
                return Err(Violation::FalseStateLoss(identity.node_id()));
            }
            _ => {}
        }
        Ok(())
    }

    /// S7: takes an honest node that cannot prove its last vote in a report.
    pub fn check_lost_vote(&self, identity: &Identity) -> Result<(), Violation> {
        let enclave_id = identity.get_enclave_id();
        let has_lost_state =
            self.lost_counters.contains_key(&enclave_id) || self.lost_logs.contains(&enclave_id);
        has_lost_state.then_some(()).ok_or(Violation::CannotReport(identity.node_id()))
    }

    /// Takes the statements that leave an intact enclave.
    pub fn check_statement(
        &mut self,
        identity: &Identity,
        epoch: Epoch,
        statement: &Statement,
    ) -> Result<(), Violation> {
        let (enclave_id, view) = (identity.get_enclave_id(), (epoch, statement.view()));
        let highest = &mut self.highest_views.entry(enclave_id).or_default().statement;
        *highest = view.max(*highest);
        // A report also shows a vote that became durable just before a crash, and never left.
        let vote_view = match *statement {
            Statement::Vote(vote) | Statement::Report { last_vote: Some(vote), .. } => {
                Some((epoch, vote.view))
            }
            _ => None,
        };
        self.rejoining.retain(|id, highest| {
            *id != enclave_id || vote_view <= Some(highest.statement.max(highest.timeout))
        });

        let Some(&forgotten_view) = self.forgotten_views.get(&enclave_id) else { return Ok(()) };
        let loss = self.lost_counters.get_mut(&enclave_id).expect("the counter was lost");
        let is_report = matches!(statement, Statement::Report { .. });
        if vote_view > Some(forgotten_view) {
            self.forgotten_views.remove(&enclave_id);
            if *loss == CounterLoss::Pending {
                *loss = CounterLoss::Harmless;
            }
        } else if view <= forgotten_view || is_report && epoch == forgotten_view.0 {
            if *loss == CounterLoss::Harmless {
                let (node_id, statement) = (identity.node_id(), *statement);
                return Err(Violation::SignedInForgottenView { node_id, statement });
            }
            *loss = CounterLoss::Resumed;
        }
        Ok(())
    }
}

impl Checker {
    pub fn record_state_loss(&mut self, identity: &Identity, part: StatePart) {
        let (enclave_id, losses) = (identity.get_enclave_id(), &mut self.state_losses);
        let highest_views = losses.highest_views.get(&enclave_id).copied().unwrap_or_default();
        losses.rejoining.insert(enclave_id, highest_views);
        if part != StatePart::Data {
            let loss = losses.lost_counters.entry(enclave_id).or_insert(CounterLoss::Pending);
            *loss = CounterLoss::Pending.max(*loss);
            losses.forgotten_views.insert(enclave_id, highest_views.statement);
        }
        if part != StatePart::Counter {
            losses.lost_logs.insert(enclave_id);
        }
    }

    pub fn has_lost_data(&self, identity: &Identity) -> bool {
        self.state_losses.lost_logs.contains(&identity.get_enclave_id())
    }

    pub fn record_detected_loss(&mut self, identity: &Identity) {
        if let Some(loss @ CounterLoss::Pending) =
            self.state_losses.lost_counters.get_mut(&identity.get_enclave_id())
        {
            *loss = CounterLoss::Harmless;
        }
    }

    /// R4: whether the node still counts as a fault.
    pub fn is_rejoining(&self, identity: &Identity) -> bool {
        self.state_losses.rejoining.contains_key(&identity.get_enclave_id())
    }

    pub fn count_rejoining_nodes(&self) -> usize {
        self.state_losses.rejoining.len()
    }
}
