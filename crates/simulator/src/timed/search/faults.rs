//! Random fault schedules, each with the requirements that apply to it.

use nuvale_testkit::faults::iter_behavior_names;
use rand::RngExt;
use rand::seq::{IteratorRandom, SliceRandom};

use super::{NODE_COUNT, Random, Requirements, choose_value, draw_magnitude};

/// After the warmup, the second whose latency is the healthy one, and that second's receipts.
pub(super) const FAULT_START_S: f64 = 3.0;
const MAX_FAULTY_COUNT: usize = (NODE_COUNT as usize - 1) / 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultClass {
    /// Every node is healthy.
    Traffic,
    /// Up to two nodes are down, cut off, slow or catching up.
    Crash,
    /// Two nodes are faulty, and at least one of them runs a behavior of `nuvale fault`.
    Byzantine,
    /// No quorum can commit for up to 5 s.
    Outage,
}

impl FaultClass {
    pub(super) fn from_seed(seed: u64) -> Self {
        [Self::Traffic, Self::Crash, Self::Byzantine, Self::Outage][(seed % 4) as usize]
    }
}

pub(super) struct FaultPlan {
    /// The keys of each step of the schedule.
    pub steps: Vec<String>,
    pub hostile_member_count: usize,
    pub requirements: Requirements,
    /// Of the whole run.
    pub duration_s: usize,
}

impl FaultPlan {
    pub fn draw_plan(class: FaultClass, random: &mut Random) -> Self {
        let (steps, requirements, checked_second_count) = match class {
            FaultClass::Traffic => (Vec::new(), Requirements::for_healthy_nodes(), 3),
            FaultClass::Crash | FaultClass::Byzantine => {
                let (steps, last_start_s) = draw_node_faults(class, random);
                (steps, Requirements::for_faulty_nodes(last_start_s), 5)
            }
            FaultClass::Outage => {
                let duration_s = draw_magnitude(2.0..=50.0, random) / 10.0;
                let requirements = Requirements::for_outage(FAULT_START_S, duration_s);
                (vec![draw_outage(duration_s, random)], requirements, 2)
            }
        };
        let may_be_hostile = class != FaultClass::Outage;
        Self {
            steps,
            hostile_member_count: choose_value(&[0, 0, 0, 1, 2], random)
                * usize::from(may_be_hostile),
            duration_s: requirements.first_recovered_second + checked_second_count,
            requirements,
        }
    }
}

/// Also returns when the last fault starts.
fn draw_node_faults(class: FaultClass, random: &mut Random) -> (Vec<String>, f64) {
    let delay_s = choose_value(&[0.0, 0.0, 0.1, 1.0], random);
    let first_offset = choose_value(&[0, 0, 1, 3], random);
    // A later step selects from the leader of its own time.
    let second_offset = match delay_s > 0.0 {
        true => choose_value(&[0, 0, 1, 2], random),
        false => first_offset + choose_value(&[1, 1, 2], random),
    };
    let is_byzantine = class == FaultClass::Byzantine;
    let faults = [
        (FAULT_START_S, first_offset, is_byzantine),
        (FAULT_START_S + delay_s, second_offset, is_byzantine && random.random_ratio(2, 3)),
    ];
    let draw_step = |(at_s, offset, is_byzantine)| {
        let action = if is_byzantine { draw_behavior(random) } else { draw_crash(random) };
        format!("at_s = {at_s}, nodes = [\"leader+{offset}\"], {action}")
    };
    (faults.map(draw_step).into(), FAULT_START_S + delay_s)
}

fn draw_behavior(random: &mut Random) -> String {
    let behavior_count = choose_value(&[1, 1, 2, 3], random);
    let names = iter_behavior_names().skip(1).sample(random, behavior_count);
    format!("action = \"behavior\", behavior = {:?}", names.join(","))
}

/// A fault that ends makes its node catch up.
fn draw_crash(random: &mut Random) -> String {
    let action =
        choose_value(&["kill", "power-loss", "pause", "partition", "slow", "slow"], random);
    let mut keys = format!("action = {action:?}");
    if action == "slow" {
        let (key, max) = choose_value(
            &[("cpu_factor", 30.0), ("disk_factor", 300.0), ("delay_ms", 300.0)],
            random,
        );
        keys += &format!(", {key} = {}", draw_magnitude(2.0..=max, random));
    }
    if random.random() {
        keys += &format!(", duration_s = {}", draw_magnitude(1.0..=30.0, random) / 10.0);
    }
    keys
}

fn draw_outage(duration_s: f64, random: &mut Random) -> String {
    let action = choose_value(&["pause", "partition", "power-loss", "kill"], random);
    let min_count = MAX_FAULTY_COUNT + 1;
    let node_count = match action {
        "partition" => min_count,
        _ => choose_value(&[min_count, 5, NODE_COUNT.into(), NODE_COUNT.into()], random),
    };
    let mut node_ids = Vec::from_iter(0..NODE_COUNT);
    node_ids.shuffle(random);
    node_ids.truncate(node_count);
    format!(
        "at_s = {FAULT_START_S}, nodes = {node_ids:?}, action = {action:?}, duration_s = {duration_s}"
    )
}
