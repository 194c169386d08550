//! Injects faults at random, within the fault model.

use std::collections::BTreeSet;
use std::time::Duration;

use nuvale_consensus::{Input, Message, Status};
use nuvale_types::{Epoch, View};

use crate::host::Event;
use crate::network::Impairment;
use crate::random::Random;
use crate::{Hang, HostIndex, Simulation, Violation};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Packets are lost, duplicated, reordered or delayed.
    LossyNetwork,
    Partition,
    OneWayPartition,
    /// Some hosts receive no packets of one type.
    SelectiveLoss,
    Pause,
    PowerLoss,
    /// A host loses power at one of its next writes.
    PowerLossAtWrite,
    PowerLossOfAll,
    EnclaveKill,
    /// Hosts shut down and restart, one after the other.
    RollingRestart,
    /// A host is down while up to 1,600 blocks commit.
    LongOutage,
    /// The logs or the enclaves of some hosts stop, or their disks are full, for many blocks or views.
    Hang(Hang),
    /// Hosts fall far behind, and lose power while they catch up.
    InterruptedCatchUp,
    /// All hosts stop but a random quorum, which must commit.
    ExactQuorum,
    ConfigurationChange,
    /// The operators lower or raise `f`.
    MaxFaultyChange,
    /// The operators add, rekey or remove a member whose batches are in flight.
    MemberChange,
    /// A disaster follows the submission of a change, often before its commit.
    DisasterDuringChange,
    /// The data directory, the counter or both are rolled back or wiped.
    StateLoss,
    /// Too many nodes lose their disks for good, and the operators install a recovery plan.
    Disaster,
    /// Some wall clocks are set ahead or back, or corrected.
    WrongClocks,
    /// Byzantine nodes run twice with one key, on the two sides of a partition.
    Twins,
    /// Byzantine nodes send correctly signed messages with wrong fields.
    WrongFields,
    /// Byzantine nodes run behaviors of `FaultyReplica`.
    Behaviors,
    /// A Byzantine node sends one of two conflicting statements now, and the other after later faults.
    SplitConflict,
    /// Byzantine leaders propose blocks whose skip lists omit a key conflict.
    OmittedSkips,
}

impl Fault {
    /// These may affect any number of nodes.
    pub const BENIGN: [Self; 12] = [
        Self::LossyNetwork,
        Self::Partition,
        Self::OneWayPartition,
        Self::SelectiveLoss,
        Self::Pause,
        Self::PowerLoss,
        Self::PowerLossAtWrite,
        Self::PowerLossOfAll,
        Self::EnclaveKill,
        Self::RollingRestart,
        Self::LongOutage,
        Self::ConfigurationChange,
    ];
    pub const LONG: [Self; 5] = [
        Self::Hang(Hang::Log),
        Self::Hang(Hang::Enclave),
        Self::Hang(Hang::FullDisk),
        Self::InterruptedCatchUp,
        Self::ExactQuorum,
    ];
    pub const RECONFIGURATION: [Self; 4] = [
        Self::ConfigurationChange,
        Self::MaxFaultyChange,
        Self::MemberChange,
        Self::DisasterDuringChange,
    ];
    pub const BYZANTINE: [Self; 4] =
        [Self::Twins, Self::WrongFields, Self::Behaviors, Self::SplitConflict];
}

fn draw_fault_duration(random: &mut Random) -> Duration {
    random.draw_duration(4000..2_000_000)
}

impl Simulation {
    /// Injects the scenario's faults, each while blocks are in flight.
    pub fn run_fault_phase(&mut self) -> Result<(), Violation> {
        if self.environment.random.draw_bool(0.9) {
            self.wait_for_convergence()?;
        }
        let mut is_at_boundary = false;
        for _ in 0..self.environment.scenario.fault_count {
            (0..self.hosts.len()).for_each(|index| self.back_up_host(index));
            self.read_random_submission()?;
            let submission_count = self.environment.random.draw_index(0..5);
            self.run_load(if is_at_boundary { submission_count % 2 } else { submission_count })?;
            let fault = self.environment.random.choose_item(&self.environment.scenario.faults);
            let (fault, view) =
                (*fault.expect("the scenario enables a fault"), self.find_newest_view());
            self.inject_fault(fault)?;
            self.run_load(submission_count)?;
            self.read_random_submission()?;
            is_at_boundary = self.wait_for_next_fault(view)?;
        }
        self.finish_split_conflicts();
        Ok(())
    }

    /// Often stops early, when a node has just left `view`, and then returns `true`. A leader change or
    /// an epoch change is too short to be hit by chance.
    fn wait_for_next_fault(&mut self, view: Option<(Epoch, View)>) -> Result<bool, Violation> {
        let timeout = self.environment.random.draw_duration(2000..2_000_000);
        if self.environment.random.draw_bool(0.6) {
            return self.run_for(timeout).map(|()| false);
        }
        let step_duration = self.get_step_duration();
        let interval = self.environment.random.draw_jitter(step_duration);
        self.run_until(interval, timeout, |simulation| simulation.find_newest_view() > view)
    }

    fn find_newest_view(&self) -> Option<(Epoch, View)> {
        self.find_newest_status().map(|status| (status.epoch, status.view))
    }

    fn find_newest_status(&self) -> Option<Status> {
        let statuses = self.hosts.iter().filter_map(|host| host.find_status());
        statuses.max_by_key(|status| (status.epoch, status.view))
    }

    /// About the duration of one step of the protocol.
    pub(crate) fn get_step_duration(&self) -> Duration {
        let scenario = &self.environment.scenario;
        Duration::from_millis(1).max(scenario.network_delay + scenario.fsync_delay)
    }

    pub(crate) fn run_load(&mut self, submission_count: usize) -> Result<(), Violation> {
        for _ in 0..submission_count {
            self.submit_random_entries();
            self.send_temporary_member_batch();
            if self.environment.scenario.generation_length.is_some() {
                self.send_withheld_keys();
                (0..2).for_each(|_| self.submit_random_keys());
            }
            let step_duration = self.get_step_duration();
            let interval = self.environment.random.draw_jitter(step_duration);
            self.run_for(interval)?;
        }
        Ok(())
    }

    fn inject_fault(&mut self, fault: Fault) -> Result<(), Violation> {
        let index = self.choose_target();
        let environment = &mut self.environment;
        let duration = draw_fault_duration(&mut environment.random);
        tracing::debug!(time = ?environment.now, ?fault, index, ?duration, "injecting a fault");
        environment.coverage.record_event(format!("fault: {fault:?}"));
        let host = &mut self.hosts[index];
        match fault {
            Fault::LossyNetwork => self.impair_network(duration),
            Fault::Partition => self.partition_network(index, false, duration),
            Fault::OneWayPartition => self.partition_network(index, true, duration),
            Fault::SelectiveLoss => self.drop_packet_type(duration),
            Fault::Pause => host.paused_until = environment.now + duration,
            Fault::PowerLoss => host.cut_power(duration, environment),
            Fault::PowerLossAtWrite => {
                host.writes_until_power_loss = Some(environment.random.draw_index(0..6));
            }
            Fault::PowerLossOfAll => {
                for host in &mut self.hosts {
                    host.cut_power(environment.random.draw_jitter(duration / 4), environment);
                }
            }
            Fault::EnclaveKill => host.kill_enclave(duration / 4, environment),
            Fault::RollingRestart => self.restart_in_turn(index)?,
            Fault::LongOutage => self.run_long_outage(index)?,
            Fault::Hang(hang) => self.run_hang(index, hang)?,
            Fault::InterruptedCatchUp => self.interrupt_catch_up(index)?,
            Fault::ExactQuorum => self.run_exact_quorum()?,
            Fault::ConfigurationChange => self.change_configuration(),
            Fault::MaxFaultyChange => self.change_max_faulty(),
            Fault::MemberChange => self.change_members(),
            Fault::DisasterDuringChange => self.run_disaster_during_change()?,
            Fault::StateLoss => self.lose_state(index, duration)?,
            Fault::Disaster => self.run_disaster()?,
            Fault::WrongClocks => self.set_random_clock_errors(index),
            Fault::Twins => self.split_twins(duration)?,
            Fault::WrongFields => self.start_forging()?,
            Fault::Behaviors => self.start_behaviors()?,
            Fault::SplitConflict => self.start_split_conflicts()?,
            Fault::OmittedSkips => self.start_omitting_skips()?,
        }
        Ok(())
    }

    /// The host that leads the newest view.
    pub(crate) fn find_leader(&self) -> Option<HostIndex> {
        let leader_id = self.find_newest_status()?.leader_id;
        self.hosts.iter().rposition(|host| host.identity.node_id() == leader_id)
    }

    fn choose_target(&mut self) -> HostIndex {
        let any_host = self.environment.random.draw_index(0..self.hosts.len());
        self.find_leader().filter(|_| self.environment.random.draw_bool(0.5)).unwrap_or(any_host)
    }

    pub(crate) fn choose_hosts(&mut self) -> BTreeSet<HostIndex> {
        let random = &mut self.environment.random;
        let probability = random.choose_from([0.15, 0.5, 0.5, 0.85]);
        (0..self.hosts.len()).filter(|_| random.draw_bool(probability)).collect()
    }

    pub(crate) fn schedule_healing(&mut self, duration: Duration) {
        self.network.heal_at = Some(self.environment.now + duration);
        self.environment.has_topology_changed = true;
    }

    fn impair_network(&mut self, duration: Duration) {
        let random = &mut self.environment.random;
        self.network.impairment = Impairment {
            loss: random.choose_from([0.0, 0.02, 0.1, 0.4]),
            duplication: random.choose_from([0.0, 0.2]),
            reordering: random.choose_from([0.0, 0.05, 0.5]),
            added_delay: random.draw_duration(10..100_000),
        };
        self.schedule_healing(duration);
    }

    pub(crate) fn block_links(&mut self, side: &BTreeSet<HostIndex>, is_one_way: bool) {
        self.network.blocked_links.clear();
        for outside in (0..self.hosts.len()).filter(|index| !side.contains(index)) {
            for &inside in side {
                self.network.blocked_links.insert((inside, outside));
                if !is_one_way {
                    self.network.blocked_links.insert((outside, inside));
                }
            }
        }
    }

    fn partition_network(&mut self, index: HostIndex, is_one_way: bool, duration: Duration) {
        let mut side = self.choose_hosts();
        side.insert(index);
        self.block_links(&side, is_one_way);
        self.schedule_healing(duration);
    }

    fn drop_packet_type(&mut self, duration: Duration) {
        let recipients = self.choose_hosts();
        let is_dropped = self.environment.random.choose_from::<fn(Option<&Message>) -> bool, _>([
            |message| message.is_none(),
            |message| matches!(message, Some(Message::Proposal { .. } | Message::Blocks(_))),
            |message| matches!(message, Some(Message::Votes(_))),
            |message| matches!(message, Some(Message::Echoes(_) | Message::Lock(_))),
            |message| matches!(message, Some(Message::Heartbeat { .. } | Message::Certificate(_))),
            |message| matches!(message, Some(Message::NewView { .. } | Message::ViewStart(_))),
            |message| matches!(message, Some(Message::Timeouts(_) | Message::Report(_))),
            |message| matches!(message, Some(Message::PollReply { .. })),
        ]);
        self.set_packet_filter(move |_, recipient, packet| {
            !(recipients.contains(&recipient) && is_dropped(packet.find_message()))
        });
        self.schedule_healing(duration);
    }

    fn restart_in_turn(&mut self, first_index: HostIndex) -> Result<(), Violation> {
        let interval = draw_fault_duration(&mut self.environment.random);
        let restart_count = self.environment.random.draw_index(2..5);
        for index in (0..self.hosts.len()).cycle().skip(first_index).take(restart_count) {
            self.hosts[index].schedule_event(self.environment.now, Event::Input(Input::Shutdown));
            self.run_for(interval / 16)?;
            self.hosts[index].cut_power(interval / 8, &mut self.environment);
            self.run_for(interval)?;
        }
        Ok(())
    }

    fn run_long_outage(&mut self, index: HostIndex) -> Result<(), Violation> {
        // The longer ones exceed the pipeline window, the blocks that a restart replays, and the
        // blocks in memory. Signatures make them expensive, so they are rare.
        let submission_count = match self.environment.random.draw_index(0..200)
            + self.hosts.len().saturating_sub(12)
        {
            0 => 1600,
            1..5 => 400,
            5..30 => 120,
            _ => 6,
        };
        self.hosts[index].cut_power(Duration::from_secs(10), &mut self.environment);
        self.run_for(Duration::from_millis(300))?;
        self.run_load(submission_count)?;
        self.hosts[index].start_at = Some(self.environment.now);
        Ok(())
    }

    /// Delays the enclave's responses to the host's later requests on the counter channel.
    pub fn set_counter_channel_delay(&mut self, index: HostIndex, delay: Duration) {
        self.hosts[index].counter_channel_delay = delay;
    }

    pub fn set_behaviors(&mut self, index: HostIndex, names: &str) {
        self.hosts[index].set_behaviors(names.into());
    }

    pub fn restart_enclave(&mut self, index: HostIndex) {
        self.hosts[index].kill_enclave(Duration::ZERO, &mut self.environment);
    }

    pub fn restart_host(&mut self, index: HostIndex) {
        self.hosts[index].cut_power(Duration::ZERO, &mut self.environment);
    }

    /// Cuts the host's power, and schedules no start.
    pub fn stop_host(&mut self, index: HostIndex) {
        self.restart_host(index);
        self.hosts[index].start_at = None;
    }
}
