//! P5: what the nodes must hold after a fault.

use std::collections::BTreeSet;

use nuvale_types::{Evidence, EvidenceKind, NodeId, View};
use serde_json::Value;

use super::has_view_ended;
use crate::support::{TestCluster, wait_until};

pub struct ExpectedEvidence {
    pub faulty_nodes: BTreeSet<NodeId>,
    /// Every other node must hold each of these.
    pub required: BTreeSet<(NodeId, EvidenceKind)>,
    /// The nodes that signed through the test switch. No evidence may name another node.
    pub broken_enclaves: BTreeSet<NodeId>,
}

async fn read_evidence(cluster: &TestCluster, node_id: NodeId) -> Vec<Value> {
    let arguments = format!("evidence --node {node_id} --timeout 60s");
    cluster.invoke_as_auditor(&arguments).read_json().await
}

fn summarize_evidence(lines: &[Value]) -> BTreeSet<(NodeId, EvidenceKind)> {
    let parse = |line: &Value| serde_json::from_value::<Evidence>(line.clone()).unwrap();
    lines.iter().map(parse).map(|evidence| (evidence.node_id, evidence.kind)).collect()
}

/// Call it after a later entry has committed. Reads the leader's own log, so the result is independent
/// of the nodes' evidence.
///
/// # Panics
///
/// If the leader has committed that entry in `view` without an equivocation.
pub async fn has_equivocated(cluster: &TestCluster, view: View, leader: NodeId) -> bool {
    let log = std::fs::read_to_string(cluster.get_log_file(leader)).unwrap();
    let has_equivocated = log.contains("sent conflicting proposals");
    assert!(
        has_equivocated || has_view_ended(cluster, view).await,
        "the leader of {view} did not equivocate"
    );
    has_equivocated
}

impl ExpectedEvidence {
    /// Expects exactly the nodes in `required` to be faulty and named.
    pub fn from_required(required: &[(NodeId, EvidenceKind)]) -> Self {
        let named: BTreeSet<_> = required.iter().map(|(node_id, _)| *node_id).collect();
        let required = required.iter().copied().collect();
        Self { faulty_nodes: named.clone(), required, broken_enclaves: named }
    }

    pub fn list_honest_nodes(&self, cluster: &TestCluster) -> Vec<NodeId> {
        cluster.list_nodes().into_iter().filter(|id| !self.faulty_nodes.contains(id)).collect()
    }

    /// Waits until each honest node has the required evidence, and returns what the last one has.
    pub async fn wait_for_evidence(&self, cluster: &TestCluster) -> Vec<Value> {
        let mut lines = Vec::new();
        for node_id in self.list_honest_nodes(cluster) {
            let is_complete = async || {
                lines = read_evidence(cluster, node_id).await;
                let held = summarize_evidence(&lines);
                let names_only_broken =
                    held.iter().all(|(named, _)| self.broken_enclaves.contains(named));
                assert!(names_only_broken, "node {node_id} has {held:?}");
                held.is_superset(&self.required)
            };
            wait_until(&format!("node {node_id} has {:?}", self.required), is_complete).await;
        }
        lines
    }
}

/// Expects `nuvale verify` to accept `lines`, and to reject each after any one field changes.
pub async fn check_offline_verification(cluster: &TestCluster, lines: &[Value]) {
    cluster.verify_lines(lines).await;
    let alterations: [fn(&mut Evidence); 4] = [
        |evidence| evidence.second.signature.0[0] ^= 1,
        |evidence| evidence.second = evidence.first,
        |evidence| evidence.kind = EvidenceKind::ConflictingViewStarts,
        |evidence| {
            let honest_id = super::get_successor(evidence.node_id, 1);
            (evidence.node_id, evidence.first.node_id, evidence.second.node_id) =
                (honest_id, honest_id, honest_id);
        },
    ];
    for (line, alter) in lines.iter().flat_map(|line| alterations.map(|alter| (line, alter))) {
        let mut evidence: Evidence = serde_json::from_value(line.clone()).unwrap();
        alter(&mut evidence);
        let verify = cluster.invoke_as_auditor("verify -");
        verify.with_input(serde_json::to_vec(&evidence).unwrap()).run().await.expect_exit_code(1);
    }
}
