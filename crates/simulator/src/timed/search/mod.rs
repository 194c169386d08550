//! Draws a workload and a fault schedule from a seed, simulates them on seven nodes, and checks the
//! report against the requirements of `docs/internals/simulation.md`.

mod faults;
mod requirements;
mod workloads;

use std::ops::RangeInclusive;

use nuvale_bench::faults::FaultSchedule;
use nuvale_bench::workload::Workload;
use rand::rngs::Xoshiro256PlusPlus as Random;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

pub use self::faults::FaultClass;
use self::faults::FaultPlan;
pub use self::requirements::{Requirements, Violation};
use self::workloads::draw_workload;
use crate::timed::{Profile, Simulation, SimulationReport};

const NODE_COUNT: u16 = 7;

/// The texts are files for `nuvale bench` and for the example `simulate`.
#[derive(Clone, Debug)]
pub struct Scenario {
    pub seed: u64,
    pub fault_class: FaultClass,
    pub workload_toml: String,
    pub faults_toml: String,
    pub has_process_per_member: bool,
    pub requirements: Requirements,
}

impl Scenario {
    /// Consecutive seeds cycle through the fault classes. No phase exceeds `peak_rate`, and reads and
    /// connections scale with it.
    pub fn generate(seed: u64, peak_rate: f64) -> Self {
        let random = &mut Random::seed_from_u64(seed);
        let fault_class = FaultClass::from_seed(seed);
        let plan = FaultPlan::draw_plan(fault_class, random);
        Self {
            seed,
            fault_class,
            workload_toml: draw_workload(seed, &plan, peak_rate, random),
            faults_toml: format_list("steps", &plan.steps),
            has_process_per_member: random.random(),
            requirements: plan.requirements,
        }
    }

    pub fn build_simulation(&self, profile: &Profile) -> anyhow::Result<Simulation> {
        Ok(Simulation {
            faults: FaultSchedule::parse(&self.faults_toml)?,
            has_process_per_member: self.has_process_per_member,
            seed: self.seed,
            ..Simulation::new(
                profile.clone(),
                Workload::parse(&self.workload_toml, 1.0)?,
                NODE_COUNT,
            )
        })
    }

    pub fn run_simulation(
        &self,
        profile: &Profile,
    ) -> anyhow::Result<(SimulationReport, Vec<Violation>)> {
        self.requirements.check_simulation(&self.build_simulation(profile)?)
    }
}

/// A TOML array of inline tables, one for each item of `tables`.
fn format_list(key: &str, tables: &[String]) -> String {
    let lines: Vec<_> = tables.iter().map(|table| format!("  {{ {table} }},\n")).collect();
    format!("{key} = [\n{}]\n", lines.concat())
}

fn choose_value<T: Copy>(values: &[T], random: &mut Random) -> T {
    *values.choose(random).expect("values is not empty")
}

/// Log-uniform, and rounded to an integer.
fn draw_magnitude(range: RangeInclusive<f64>, random: &mut Random) -> f64 {
    random.random_range(range.start().ln()..=range.end().ln()).exp().round()
}
