//! Health in words: the first line of the status page, and the last of `nuvale status`.

use std::collections::BTreeSet;

use nuvale_types::NodeId;

use super::assessment::{AppendState, ClusterHealth, Health};
use super::cause::CauseKind;

/// Headings of `docs/runbooks.md`.
const APPENDS_STALLED: &str = "Appends stalled";
const EVIDENCE_FOUND: &str = "Evidence found";
const NODE_NOT_READY: &str = "Node not ready";
const SITE_LOST: &str = "Site lost";

impl Health {
    /// Says whether appends commit, how many more failures they survive, and which runbooks apply.
    pub fn format_summary(&self) -> String {
        let Some(cluster) = &self.cluster else {
            let state = if self.is_starting() { "is starting" } else { "was removed" };
            return format!(
                "This node {state}, so it cannot tell whether appends are committing. \
                 Runbook: {NODE_NOT_READY}."
            );
        };
        let action = match cluster.list_runbooks()[..] {
            [] => "No action is needed.".to_owned(),
            ref runbooks => format!("Runbook: {}.", runbooks.join(", then ")),
        };
        let evidence = describe_evidence(&cluster.broken_enclave_ids);
        format!("{}{evidence} {action}", cluster.describe_appends())
    }

    pub fn is_starting(&self) -> bool {
        self.cause.as_ref().is_some_and(|cause| cause.kind == CauseKind::Starting)
    }
}

impl ClusterHealth {
    fn describe_appends(&self) -> String {
        let Self { voter_count, quorum, connected_voter_count, available_voter_count, .. } = self;
        let margin = match self.tolerated_failure_count {
            0 if available_voter_count > quorum => "but one more failure can stop them".to_owned(),
            0 => "but one more failure stops them".to_owned(),
            1 => "and survive 1 more failure".to_owned(),
            count => format!("and survive {count} more failures"),
        };
        match self.append_state {
            AppendState::Committing => format!("Appends are committing, {margin}."),
            AppendState::Idle => format!("Appends can commit, {margin}. The ledger is idle."),
            AppendState::Stalled => format!(
                "Appends have stopped, although {available_voter_count} of {voter_count} nodes can vote."
            ),
            AppendState::NoQuorum => format!(
                "Appends have stopped: {available_voter_count} of {voter_count} nodes can vote, and \
                 a commit needs {quorum}."
            ),
            AppendState::Isolated => format!(
                "Appends have stopped at this node: it reaches {connected_voter_count} of \
                 {voter_count} nodes, and a commit needs {quorum}."
            ),
        }
    }

    fn list_runbooks(&self) -> Vec<&'static str> {
        let connected_count = self.connected_voter_count;
        let availability = if self.append_state == AppendState::Stalled {
            Some(APPENDS_STALLED)
        } else if connected_count <= self.quorum && self.voter_count - connected_count > 1 {
            Some(SITE_LOST)
        } else {
            (!self.unavailable_nodes.is_empty()).then_some(NODE_NOT_READY)
        };
        let evidence = (!self.broken_enclave_ids.is_empty()).then_some(EVIDENCE_FOUND);
        availability.into_iter().chain(evidence).collect()
    }
}

fn describe_evidence(node_ids: &BTreeSet<NodeId>) -> String {
    let list = Vec::from_iter(node_ids.iter().map(ToString::to_string)).join(", ");
    match node_ids.len() {
        0 => String::new(),
        1 => format!(" The enclave of node {list} is broken."),
        _ => format!(" The enclaves of nodes {list} are broken."),
    }
}
