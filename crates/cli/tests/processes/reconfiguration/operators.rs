//! What operators and auditors do, with files that are relative to the cluster directory.

use std::fs;
use std::path::PathBuf;

use nuvale_types::NodeId;
use serde_json::Value;

use crate::support::{Invocation, Load, TIMEOUT, TestCluster};

impl TestCluster {
    pub fn resolve_path(&self, name: &str) -> PathBuf {
        self.get_directory().path().join(name)
    }

    /// Runs a command in the cluster directory, with the key of operator 0 as the default.
    pub fn invoke_as_operator(&self, arguments: &str) -> Invocation {
        let invocation = self.invoke_with_key(&self.resolve_path("operators/0.key"), arguments);
        invocation.with_working_directory(self.get_directory().path())
    }

    /// Expects exit code 0, and returns stdout.
    pub async fn run_as_operator(&self, arguments: &str) -> String {
        self.invoke_as_operator(arguments).run().await.expect_exit_code(0).stdout
    }

    /// Runs a command in the cluster directory that knows the genesis and no later epoch.
    pub fn invoke_from_genesis(&self, arguments: &str) -> Invocation {
        let directory = tempfile::tempdir_in(self.get_directory().path()).unwrap().keep();
        fs::copy(self.resolve_path("cluster.toml"), directory.join("cluster.toml")).unwrap();
        self.invoke_as_operator(arguments)
            .with_variable("NUVALE_CHECKPOINT_FILE", directory.join("checkpoint"))
            .with_variable("NUVALE_CLUSTER", directory)
    }

    /// Saves the public part that `nuvale keygen ARGUMENTS` prints as `part_name`.
    pub async fn generate_part(&self, part_name: &str, arguments: &str) {
        let part = self.run_as_operator(&format!("keygen {arguments}")).await;
        fs::write(self.resolve_path(part_name), part).unwrap();
    }

    /// Creates the keys of new nodes on free ports. Returns the edits that add them.
    pub async fn generate_nodes(&mut self, node_ids: &[u16]) -> String {
        let mut edits = String::new();
        for node_id in node_ids {
            let [peer, client] = self.reserve_node_addresses().unwrap();
            let arguments = format!(
                "node --cluster-dir . --node {node_id} --peer-address {peer} --client-address {client}"
            );
            self.generate_part(&format!("node-{node_id}.toml"), &arguments).await;
            edits += &format!(" --add node-{node_id}.toml");
        }
        edits
    }

    /// Signs with the fewest operators that form a quorum, which are those with the lowest IDs.
    pub async fn sign_with_quorum(&self, proposal: &str) {
        for operator_id in 0..self.get_genesis().get_operator_quorum() {
            let arguments =
                format!("configuration sign --key operators/{operator_id}.key {proposal}");
            self.invoke_from_genesis(&arguments).run().await.expect_exit_code(0);
        }
    }

    /// Writes `change.json` with a quorum of signatures.
    pub async fn prepare_change(&self, edits: &str) {
        fs::remove_file(self.resolve_path("change.json")).ok();
        let propose = format!("configuration propose --timeout 60s --output change.json {edits}");
        self.run_as_operator(&propose).await;
        self.sign_with_quorum("change.json").await;
    }

    pub async fn change_configuration(&self, edits: &str) {
        self.prepare_change(edits).await;
        self.run_as_operator("configuration submit --timeout 60s change.json").await;
        self.reload_epochs().unwrap();
    }

    pub fn kill_all_nodes(&mut self) {
        let node_ids = self.list_running_nodes();
        self.kill_nodes(&node_ids).unwrap();
    }

    pub async fn start_standby_nodes(&mut self, node_ids: &[u16]) {
        let edits = self.generate_nodes(node_ids).await;
        self.change_configuration(&edits).await;
        node_ids.iter().for_each(|node_id| self.start_node(NodeId(*node_id)).unwrap());
    }

    /// Commits the next keys of a node, which keeps running with its old ones.
    pub async fn rotate_keys(&self, node_id: NodeId) {
        self.generate_part("next.toml", &format!("rotate --cluster-dir . --node {node_id}")).await;
        self.change_configuration("--rekey next.toml").await;
    }

    pub async fn restart_with_next_keys(&mut self, node_id: NodeId) {
        self.stop_nodes(&[node_id]).await.unwrap();
        self.run_as_operator(&format!("keygen activate --cluster-dir . --node {node_id}")).await;
        self.start_node(node_id).unwrap();
        self.wait_until_active(TIMEOUT).await.unwrap();
    }

    /// Expects that, from the genesis alone, the receipts of `load` verify offline and agree with an
    /// audit of each running node, and that the other leaves are one record per epoch.
    pub async fn finish_and_audit(&self, load: Load, epoch: usize) {
        let receipts = load.finish().await;
        self.verify_from_genesis(&receipts).await;
        let report = self.audit_running_nodes("--receipts verified.jsonl").await;
        assert_eq!(report["entry_count"], receipts.len() + epoch);
    }

    /// Fetches the epochs for `--epochs`. Also saves `lines` as `verified.jsonl`.
    pub async fn verify_from_genesis(&self, lines: &[Value]) {
        let text: String = lines.iter().map(|line| format!("{line}\n")).collect();
        fs::write(self.resolve_path("verified.jsonl"), text).unwrap();
        let epochs = self.run_as_operator("epochs --timeout 60s").await;
        fs::write(self.resolve_path("fetched.json"), epochs).unwrap();
        let verify = self.invoke_from_genesis("verify --epochs fetched.json verified.jsonl");
        verify.run().await.expect_exit_code(0);
    }

    pub async fn audit_running_nodes(&self, options: &str) -> Value {
        let nodes: String =
            self.list_running_nodes().iter().map(|id| format!(" --node {id}")).collect();
        let audit = format!("audit --json --timeout 60s --key auditor.key {nodes} {options}");
        self.invoke_from_genesis(&audit).read_json().await.remove(0)
    }
}
