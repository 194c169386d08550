//! What all hosts share, and what a host leaves to its scheduler.

use std::cell::Cell;

use nuvale_consensus::{Recipients, SettingsOverrides, Timestamp};
use nuvale_types::Committee;
use nuvale_types::meter::take_work;

use super::{CallKey, ClientReply, Job};
use crate::checker::Checker;
use crate::costs::Costs;
use crate::random::Random;
use crate::{Acknowledgement, Coverage, Packet, Scenario};

/// The scheduler decides how long each takes.
pub(crate) enum Effect {
    Send(Recipients, Packet),
    StartJob(Job),
}

pub(crate) struct Environment {
    pub scenario: Scenario,
    pub genesis: Committee,
    pub overrides: SettingsOverrides,
    /// The time since the start of the run.
    pub now: Timestamp,
    pub random: Random,
    pub checker: Checker,
    pub coverage: Coverage,
    /// Set in a timed run.
    pub costs: Option<Costs>,
    /// The CPU time of the step that is running.
    pub spent_ns: Cell<f64>,
    /// Of the step that is running, each with the `spent_ns` that precedes it.
    pub effects: Vec<(f64, Effect)>,
    pub client_replies: Vec<(CallKey, ClientReply)>,
    pub acknowledgements: Vec<Acknowledgement>,
    /// Set when connections may have to open or close.
    pub has_topology_changed: bool,
}

impl Environment {
    pub fn new(scenario: Scenario, genesis: Committee, overrides: SettingsOverrides) -> Self {
        Self {
            now: Timestamp::ZERO,
            random: Random::new(scenario.seed),
            checker: Checker::new(genesis.clone()),
            coverage: Coverage::default(),
            costs: None,
            spent_ns: Cell::default(),
            effects: Vec::new(),
            client_replies: Vec::new(),
            acknowledgements: Vec::new(),
            has_topology_changed: false,
            scenario,
            genesis,
            overrides,
        }
    }

    pub fn is_timed(&self) -> bool {
        self.costs.is_some()
    }

    /// Adds the hashes and signatures since the previous call to `spent_ns`, and returns it.
    pub fn charge_work(&self) -> f64 {
        self.charge_cost(|costs| costs.get_work_ns(take_work()));
        self.spent_ns.get()
    }

    pub fn charge_cost(&self, get_cost_ns: impl FnOnce(&Costs) -> f64) {
        self.spent_ns.update(|spent_ns| spent_ns + self.costs.as_ref().map_or(0.0, get_cost_ns));
    }

    pub fn push_effect(&mut self, effect: Effect) {
        self.effects.push((self.charge_work(), effect));
    }

    pub fn send_packet(&mut self, recipients: Recipients, packet: Packet) {
        self.push_effect(Effect::Send(recipients, packet));
    }
}
