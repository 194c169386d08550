//! `nuvale bench` with a history, and `nuvale check` on it.

use std::fs;
use std::path::PathBuf;

use nuvale_client::find_newest_status;
use serde_json::Value;
use tokio::task::JoinHandle;

use crate::support::{Outcome, TestCluster, wait_until};

#[derive(Clone, Copy)]
pub struct LoadShape {
    pub rate: u32,
    pub duration_s: u32,
    pub timeout_s: u32,
}

impl LoadShape {
    pub const LIGHT: Self = Self { rate: 500, duration_s: 3, timeout_s: 60 };
}

pub struct RecordedLoad {
    bench: JoinHandle<Outcome>,
    history_file: PathBuf,
    report_file: PathBuf,
}

pub fn format_workload(member_count: usize, shape: LoadShape) -> String {
    let LoadShape { rate, duration_s, .. } = shape;
    format!(
        r#"name = "faults"
        member_count = {member_count}
        member_skew = {{ distribution = "zipf", exponent = 1.0 }}
        entry_sizes = [{{ min_bytes = 200, max_bytes = 800, weight = 1.0 }}]
        phases = [{{ name = "load", duration_s = {duration_s}, rate_start = {rate}, rate_end = {rate} }}]
        reads = {{ read_after_append_fraction = 0.001, random_read_rate = 10, tail_subscriber_count = 1 }}
        retries = {{ duplicate_fraction = 0.01 }}"#
    )
}

pub async fn get_committed_size(cluster: &TestCluster) -> u64 {
    let reports = cluster.get_operator_client().get_status().await;
    find_newest_status(&reports).map_or(0, |status| status.committed_size)
}

impl RecordedLoad {
    /// Returns once a tenth of the load is committed.
    pub async fn start(cluster: &TestCluster, shape: LoadShape) -> Self {
        let load = Self::spawn_bench(cluster, shape);
        let expected_size = u64::from(shape.rate * shape.duration_s / 10);
        let has_begun = async || get_committed_size(cluster).await >= expected_size;
        wait_until("the load has begun", has_begun).await;
        load
    }

    pub fn spawn_bench(cluster: &TestCluster, shape: LoadShape) -> Self {
        let [workload_file, history_file, report_file] = ["load.toml", "load.history", "load.json"]
            .map(|name| cluster.get_directory().path().join(name));
        fs::write(&workload_file, format_workload(cluster.get_genesis().members.len(), shape))
            .unwrap();
        let bench = cluster
            .invoke_in_directory(&format!("bench --timeout {}s", shape.timeout_s))
            .with_path("--workload", workload_file)
            .with_path("--history", &history_file)
            .with_path("--json", &report_file);
        Self { bench: tokio::spawn(bench.run()), history_file, report_file }
    }

    pub async fn wait_until_sent(&self) {
        wait_until("the load has ended", async || self.bench.is_finished()).await;
    }

    /// Returns the outcomes of `bench` and of `check`.
    pub async fn finish(self, cluster: &TestCluster) -> (Outcome, Outcome) {
        let bench = self.bench.await.unwrap();
        let check = cluster.invoke_in_directory("check").with_arguments([self.history_file]);
        (bench, check.run().await)
    }

    /// Expects that every append was acknowledged, and that the history keeps every promise.
    /// Returns the report of `bench`.
    pub async fn finish_and_check(self, cluster: &TestCluster) -> Value {
        let report_file = self.report_file.clone();
        let (bench, check) = self.finish(cluster).await;
        bench.expect_exit_code(0);
        assert_eq!(check.exit_code, Some(0), "{}{}", check.stdout, check.stderr);
        let report: Value = serde_json::from_slice(&fs::read(report_file).unwrap()).unwrap();
        let total = &report["total"];
        assert_eq!(total["acknowledged_count"], total["offered_count"], "{total}");
        assert_eq!(report["verification_error_count"], 0);
        report
    }
}
