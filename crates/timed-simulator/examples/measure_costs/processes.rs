//! Measures the costs that arise only in running programs, on a local cluster.
//!
//! Each is what remains of some threads' CPU time after the operations that the simulation charges
//! separately, divided by a count. No latency enters it.

use std::collections::BTreeMap;
use std::io::Write;
use std::net::{SocketAddr, TcpStream};
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::Path;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use nuvale_bench::generator::{RunOptions, run_workload};
use nuvale_bench::statistics::Report;
use nuvale_bench::workload::Workload;
use nuvale_testkit::local_cluster::{ClusterSpecification, LocalCluster};
use nuvale_timed_simulator::Costs;

const NODE_COUNT: f64 = 4.0;
const ENTRY_BYTES: usize = 500;
/// The mean number of hashes in the proof of a response with one entry.
const PROOF_HASH_COUNT: u64 = 10;
/// The counters are read after this time, and again after `SAMPLE_DURATION`.
const WARMUP_DURATION: Duration = Duration::from_secs(1);
const SAMPLE_DURATION: Duration = Duration::from_secs(3);
/// Stands for all threads of this process, which runs the clients.
const GENERATOR: &str = "generator";

/// The nodes' metrics, and `NAME.cpu_ns` and `NAME.wakeups` for each name of threads. Each is the
/// sum over all nodes.
#[derive(Default)]
struct Counters(BTreeMap<String, f64>);

impl Counters {
    fn read(cluster: &LocalCluster) -> anyhow::Result<Self> {
        let mut counters = Self::default();
        counters.add_threads("self", Some(GENERATOR))?;
        for node in &cluster.get_genesis().nodes {
            counters.add_threads(&cluster.get_pid(node.id)?.to_string(), None)?;
            let client_address: SocketAddr = node.client_address.parse()?;
            counters.add_metrics((client_address.ip(), client_address.port() + 1).into())?;
        }
        Ok(counters)
    }

    fn add_value(&mut self, name: String, value: Option<&str>) -> anyhow::Result<()> {
        let value = value.and_then(|text| text.trim().parse::<f64>().ok());
        let value = value.with_context(|| format!("{name} is not a number"))?;
        *self.0.entry(name).or_default() += value;
        Ok(())
    }

    fn add_threads(&mut self, pid: &str, common_name: Option<&str>) -> anyhow::Result<()> {
        for task in std::fs::read_dir(format!("/proc/{pid}/task"))? {
            let directory = task?.path();
            let read_file = |name| std::fs::read_to_string(directory.join(name));
            let [Ok(name), Ok(times), Ok(status)] = ["comm", "schedstat", "status"].map(read_file)
            else {
                // The thread has ended.
                continue;
            };
            let name = common_name.unwrap_or(name.trim());
            let wakeups =
                status.lines().find_map(|line| line.strip_prefix("voluntary_ctxt_switches:"));
            self.add_value(format!("{name}.cpu_ns"), times.split(' ').next())?;
            self.add_value(format!("{name}.wakeups"), wakeups)?;
        }
        Ok(())
    }

    fn add_metrics(&mut self, address: SocketAddr) -> anyhow::Result<()> {
        let mut connection = TcpStream::connect(address)?;
        connection.write_all(b"GET /metrics HTTP/1.0\r\n\r\n")?;
        let response = std::io::read_to_string(connection)?;
        let metrics =
            response.lines().filter_map(|line| line.strip_prefix("nuvale_")?.rsplit_once(' '));
        for (name, value) in metrics {
            self.add_value(name.into(), Some(value))?;
        }
        Ok(())
    }

    fn get_value(&self, name: &str) -> f64 {
        *self.0.get(name).unwrap_or_else(|| panic!("the executable has no counter {name}"))
    }

    fn get_batch_count(&self) -> f64 {
        self.get_value(r#"stage_duration_seconds_count{stage="batch"}"#)
    }

    /// The CPU time of the threads named `names`, less their wake-ups and `charged_ns`.
    fn get_remaining_ns(&self, names: &[&str], costs: &Costs, charged_ns: f64) -> f64 {
        let sum_values = |key: &str| -> f64 {
            names.iter().map(|name| self.get_value(&format!("{name}.{key}"))).sum()
        };
        (sum_values("cpu_ns") - costs.wakeup_ns * sum_values("wakeups") - charged_ns).max(0.0)
    }
}

/// Returns by how much the counters grow in `SAMPLE_DURATION`. `settings` are keys of a workload.
fn measure_load(cluster: &LocalCluster, rate: u32, settings: &str) -> anyhow::Result<Counters> {
    let duration_s = (2 * WARMUP_DURATION + SAMPLE_DURATION).as_secs();
    let workload = format!(
        r#"name = "costs"
        member_skew = {{ distribution = "uniform" }}
        entry_sizes = [{{ min_bytes = {ENTRY_BYTES}, max_bytes = {ENTRY_BYTES}, weight = 1 }}]
        phases = [{{ name = "load", duration_s = {duration_s}, rate_start = {rate}, rate_end = {rate} }}]
        {settings}"#
    );
    let workload = Workload::parse(&workload, 1.0)?;
    let options = RunOptions {
        directory: cluster.get_directory().clone(),
        history_path: None,
        timeout: SAMPLE_DURATION,
        thread_count: NonZeroUsize::new(2),
        instance: 0,
        instance_count: NonZeroU32::MIN,
        start_at: None,
    };
    let (sender, start_time) = mpsc::channel();
    let generator = std::thread::spawn(move || {
        let report_start = |time| sender.send(time).expect("the receiver waits");
        run_workload(&workload, &options, report_start, |_| {})
    });
    let samples = start_time.recv().map(|start_time| {
        [WARMUP_DURATION, WARMUP_DURATION + SAMPLE_DURATION].map(|offset| {
            std::thread::sleep(start_time + offset - Instant::now());
            Counters::read(cluster)
        })
    });
    let result = generator.join().expect("the generator does not panic")?;
    let report = Report::from(result.measurements);
    let failed_count = report.total.failed_count + report.reads.failed_count;
    ensure!(failed_count == 0, "{failed_count} operations failed at {rate} appends per second");
    let [first, last] = samples?;
    let (first, mut growth) = (first?, last?);
    growth.0.iter_mut().for_each(|(name, value)| *value -= first.0.get(name).unwrap_or(&0.0));
    Ok(growth)
}

/// In large groups, the costs of submissions and blocks are negligible.
fn measure_entries(costs: &mut Costs, cluster: &LocalCluster) -> anyhow::Result<()> {
    let counters = measure_load(cluster, 50_000, "member_count = 8\nburst_size = 1000")?;
    let entry_count = counters.get_value("committed_size") / NODE_COUNT;
    costs.index_entry_ns = counters.get_remaining_ns(&["committer", "index-flush"], costs, 0.0)
        / entry_count
        / NODE_COUNT;
    let entry_ns = costs.get_entries_ns(1, ENTRY_BYTES as u64)
        + costs.get_proof_check_ns(1, 0)
        + (costs.socket_write_byte_ns + 2.0 * costs.copy_byte_ns) * ENTRY_BYTES as f64;
    costs.client_entry_ns =
        counters.get_remaining_ns(&[GENERATOR], costs, entry_ns * entry_count) / entry_count;
    Ok(())
}

/// Nearly every entry is a submission of its own.
fn measure_submissions(costs: &mut Costs, cluster: &LocalCluster) -> anyhow::Result<()> {
    let counters = measure_load(cluster, 6000, "member_count = 400")?;
    let submission_count = counters.get_value("committed_submissions_total") / NODE_COUNT;
    let block_count = counters.get_value("committed_blocks_total") / NODE_COUNT;
    let (batch_count, peer_count) = (counters.get_batch_count(), NODE_COUNT - 1.0);
    let signature_ns = costs.verified_signature_ns + costs.verified_key_ns;
    let certificate_ns = costs.verification_ns + NODE_COUNT * signature_ns;
    let socket_ns = costs.get_read_ns(ENTRY_BYTES) + costs.get_write_ns(ENTRY_BYTES);
    let hashing_ns = costs.get_entries_ns(1, ENTRY_BYTES as u64);

    let block_ns = costs.verification_ns + signature_ns + certificate_ns + NODE_COUNT * socket_ns;
    let validation_count = NODE_COUNT * block_count;
    costs.block_ns = counters.get_remaining_ns(&["consensus"], costs, block_ns * validation_count)
        / validation_count;

    let charged_ns = submission_count * signature_ns + batch_count * costs.verification_ns;
    costs.batch_ns = counters.get_remaining_ns(&["batcher"], costs, charged_ns) / batch_count;

    let submission_ns = socket_ns + NODE_COUNT * hashing_ns + peer_count * signature_ns;
    let batch_ns = peer_count * (socket_ns + costs.verification_ns);
    let charged_ns = submission_count * submission_ns + batch_count * batch_ns;
    costs.response_ns =
        counters.get_remaining_ns(&["network"], costs, charged_ns) / submission_count;

    let submission_ns = socket_ns
        + hashing_ns
        + costs.signing_ns
        + costs.client_entry_ns
        + costs.get_proof_check_ns(1, PROOF_HASH_COUNT);
    let charged_ns = submission_count * submission_ns + block_count * certificate_ns;
    costs.client_submission_ns =
        counters.get_remaining_ns(&[GENERATOR], costs, charged_ns) / submission_count;
    Ok(())
}

/// Clients read every entry back. Their groups are so large that the appends cost them little.
fn measure_reads(costs: &mut Costs, cluster: &LocalCluster) -> anyhow::Result<()> {
    let settings = "member_count = 400\nburst_size = 20\nreads.read_after_append_fraction = 1";
    let counters = measure_load(cluster, 10_000, settings)?;
    let read_count = counters.get_value("committed_size") / NODE_COUNT;
    let read_ns = costs.get_read_ns(0)
        + costs.get_write_ns(ENTRY_BYTES)
        + costs.get_entries_ns(1, ENTRY_BYTES as u64);
    costs.page_ns =
        counters.get_remaining_ns(&["read-network"], costs, read_ns * read_count) / read_count;
    let read_ns = read_ns + costs.client_entry_ns + costs.get_proof_check_ns(1, PROOF_HASH_COUNT);
    costs.client_read_ns =
        counters.get_remaining_ns(&[GENERATOR], costs, read_ns * read_count) / read_count;
    Ok(())
}

/// Needs the costs of single operations.
pub fn measure_processes(costs: &mut Costs, executable: &Path) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let cluster = runtime.block_on(async {
        let specification =
            ClusterSpecification { node_count: NODE_COUNT as _, ..Default::default() };
        let mut cluster = LocalCluster::create_temporary(executable, specification)?;
        cluster.start_all_nodes()?;
        cluster.wait_until_active(Duration::from_secs(30)).await?;
        anyhow::Ok(cluster)
    })?;
    measure_entries(costs, &cluster)?;
    measure_submissions(costs, &cluster)?;
    measure_reads(costs, &cluster)
}
