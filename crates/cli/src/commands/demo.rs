//! `nuvale demo`. Each step runs the same command that a user would, and checks its result.

use std::fs;
use std::path::PathBuf;
use std::process::{Output, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail, ensure};
use nuvale_health::is_no_action_summary;
use nuvale_testkit::local_cluster::{ClusterSpecification, LocalCluster};
use nuvale_types::{Entry, Evidence, NodeId, Receipt};
use serde::de::DeserializeOwned;
use serde_json::json;
use tokio::process::Command;

use crate::output::print_line;
use crate::runtime::listen_for_shutdown;

/// The limit for the nodes to become active, for them to become ready, and for evidence to appear.
const STEP_TIMEOUT: Duration = Duration::from_secs(20);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const PAYMENTS_PER_FILE: usize = 3;

/// Start 7 nodes, append, break the leader's enclave, and show the evidence and the audit
#[derive(clap::Args)]
#[command(
    after_help = "Uses a temporary directory and free loopback ports, and removes everything."
)]
pub struct Arguments;

pub async fn run() -> anyhow::Result<()> {
    let (start, shutdown) = (Instant::now(), listen_for_shutdown()?);
    let executable = std::env::current_exe()?;
    let specification =
        ClusterSpecification { member_count: 2, test_ledger: true, ..Default::default() };
    let cluster = LocalCluster::create_temporary(&executable, specification)?;
    let mut demo = Demo { cluster, executable };
    tokio::select! {
        outcome = demo.run_steps() => outcome?,
        () = shutdown => bail!("interrupted"),
    }
    drop(demo);
    print_line(format_args!(
        "\nDone in {:.1} s. To keep a cluster running: nuvale dev --cluster-dir ledger",
        start.elapsed().as_secs_f64()
    ))
}

struct Demo {
    cluster: LocalCluster,
    executable: PathBuf,
}

impl Demo {
    async fn run_steps(&mut self) -> anyhow::Result<()> {
        print_line("1. Start 7 nodes, each with its own enclave process")?;
        self.cluster.start_all_nodes()?;
        self.cluster.wait_until_active(STEP_TIMEOUT).await?;
        print_line("$ export NUVALE_CLUSTER=cluster.toml NUVALE_KEY=members/0.key")?;
        self.show_initial_status().await?;

        print_line("\n2. A member bank appends payments and gets a receipt for each")?;
        let mut receipts = self.append_payments("morning", 0).await?;

        print_line("\n3. Anyone can verify a receipt offline, and nobody can alter one")?;
        self.show_output("verify morning.jsonl").await?;
        self.verify_altered_receipt(receipts[0].clone()).await?;

        print_line("\n4. Break the leader's enclave, so that it signs two conflicting blocks")?;
        let leader = self.cluster.find_leader().await?;
        self.show_output(&format!("fault --cluster-dir . --node {leader} equivocate")).await?;
        receipts.extend(self.append_payments("afternoon", receipts.len()).await?);

        print_line("\n5. The other nodes prove the conflict and replace the leader")?;
        self.show_evidence(leader).await?;
        self.show_output("status").await?;

        print_line("\n6. The ledger has not forked")?;
        self.check_honest_nodes(leader, &receipts).await?;
        self.show_output("audit --key auditor.key").await
    }

    /// Active nodes may still be connecting to each other. A cause that outlasts [`STEP_TIMEOUT`], such as
    /// an almost full disk, is shown and does not end the demo.
    async fn show_initial_status(&self) -> anyhow::Result<()> {
        print_line("$ nuvale status")?;
        let mut output = self.run_command("status").await?;
        let deadline = Instant::now() + STEP_TIMEOUT;
        while !is_no_action_summary(String::from_utf8_lossy(&output.stdout).trim_end())
            && Instant::now() < deadline
        {
            tokio::time::sleep(POLL_INTERVAL).await;
            output = self.run_command("status").await?;
        }
        print_output(output)
    }

    async fn append_payments(
        &self,
        name: &str,
        first_index: usize,
    ) -> anyhow::Result<Vec<Receipt>> {
        let format_payment =
            |index: usize| format!("pay {}00.00 EUR from bank 0 to bank 1\n", index + 1);
        let payments: String =
            (first_index..).take(PAYMENTS_PER_FILE).map(format_payment).collect();
        self.write_file(&format!("{name}.txt"), payments.as_bytes())?;
        let output = self
            .save_output(&format!("append --lines {name}.txt"), &format!("{name}.jsonl"))
            .await?;
        let receipts: Vec<Receipt> = parse_lines(&output)?;
        for Receipt { position, entry, certificate, .. } in &receipts {
            let (payload, vote_count) =
                (String::from_utf8_lossy(&entry.payload), certificate.votes.len());
            print_line(format_args!("  {payload} -> position {position}, {vote_count} votes"))?;
        }
        Ok(receipts)
    }

    async fn verify_altered_receipt(&self, mut receipt: Receipt) -> anyhow::Result<()> {
        receipt.entry.payload = "pay 900.00 EUR from bank 0 to bank 1".into();
        self.write_file("altered-amount.jsonl", &serde_json::to_vec(&receipt)?)?;
        print_line("$ nuvale verify altered-amount.jsonl")?;
        let output = self.collect_output("verify altered-amount.jsonl").await?;
        ensure!(
            output.status.code() == Some(1),
            "verify of an altered receipt ended with {}",
            output.status
        );
        let stderr = String::from_utf8_lossy(&output.stderr);
        print_line(format_args!("  rejected: {}", stderr.lines().next().unwrap_or_default()))
    }

    /// If the leader has changed before the fault, `broken_node` has signed conflicting votes as a follower.
    async fn show_evidence(&self, broken_node: NodeId) -> anyhow::Result<()> {
        let deadline = Instant::now() + STEP_TIMEOUT;
        while self.run_command("evidence").await?.stdout.is_empty()
            || self.cluster.find_leader().await? == broken_node
        {
            ensure!(
                Instant::now() < deadline,
                "no evidence and new leader within {STEP_TIMEOUT:?}"
            );
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        let output = self.save_output("evidence", "evidence.jsonl").await?;
        for Evidence { node_id, kind, first, .. } in parse_lines(&output)? {
            ensure!(node_id == broken_node, "evidence names node {node_id}, which is not broken");
            let view = first.statement.view();
            print_line(format_args!("  node {node_id} signed {} in view {view}", json!(kind)))?;
        }
        self.show_output("verify evidence.jsonl").await
    }

    /// P1 and P2: each honest node holds exactly the acknowledged entries, at their positions.
    async fn check_honest_nodes(
        &self,
        broken_node: NodeId,
        receipts: &[Receipt],
    ) -> anyhow::Result<()> {
        let (size, mut honest_nodes) = (receipts.len(), self.cluster.list_nodes());
        honest_nodes.retain(|&node_id| node_id != broken_node);
        print_line("$ nuvale read --node I")?;
        for node_id in &honest_nodes {
            let output = self.run_command(&format!("read --node {node_id}")).await?;
            let mut lines: Vec<serde_json::Value> = parse_lines(&output.stdout)?;
            lines.pop().context("read printed no checkpoint")?;
            let entries: Vec<Entry> = serde_json::from_value(lines.into())?;
            let is_at_position = |receipt: &Receipt| {
                entries.get(receipt.position.0 as usize) == Some(&receipt.entry)
            };
            ensure!(
                entries.len() == size && receipts.iter().all(is_at_position),
                "the ledger of node {node_id} differs from the receipts"
            );
        }
        let node_count = honest_nodes.len();
        print_line(format_args!(
            "  all {node_count} honest nodes hold the {size} entries at their receipts' positions"
        ))
    }

    /// Prints the command and its output.
    async fn show_output(&self, arguments: &str) -> anyhow::Result<()> {
        print_line(format_args!("$ nuvale {arguments}"))?;
        print_output(self.run_command(arguments).await?)
    }

    /// Prints the command, and writes its output to `file_name`.
    async fn save_output(&self, arguments: &str, file_name: &str) -> anyhow::Result<Vec<u8>> {
        print_line(format_args!("$ nuvale {arguments} > {file_name}"))?;
        let stdout = self.run_command(arguments).await?.stdout;
        self.write_file(file_name, &stdout)?;
        Ok(stdout)
    }

    /// Fails unless the command exits 0.
    async fn run_command(&self, arguments: &str) -> anyhow::Result<Output> {
        let output = self.collect_output(arguments).await?;
        if !output.status.success() {
            let cause = anyhow!("{}", String::from_utf8_lossy(&output.stderr).trim_end());
            return Err(cause.context(format!("`nuvale {arguments}` ended with {}", output.status)));
        }
        Ok(output)
    }

    async fn collect_output(&self, arguments: &str) -> std::io::Result<Output> {
        Command::new(&self.executable)
            .args(arguments.split(' '))
            .current_dir(self.cluster.get_directory().path())
            .envs([("NUVALE_CLUSTER", "cluster.toml"), ("NUVALE_KEY", "members/0.key")])
            .env_remove("NUVALE_CHECKPOINT_FILE")
            .stdin(Stdio::null())
            .kill_on_drop(true)
            .output()
            .await
    }

    fn write_file(&self, file_name: &str, content: &[u8]) -> std::io::Result<()> {
        fs::write(self.cluster.get_directory().path().join(file_name), content)
    }
}

fn print_output(Output { stdout, stderr, .. }: Output) -> anyhow::Result<()> {
    let text = [stderr, stdout].concat();
    String::from_utf8_lossy(&text).lines().try_for_each(|line| print_line(format_args!("  {line}")))
}

fn parse_lines<T: DeserializeOwned>(output: &[u8]) -> serde_json::Result<Vec<T>> {
    serde_json::Deserializer::from_slice(output).into_iter().collect()
}
