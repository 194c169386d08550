//! Health in words: the first line of the status page, and the last of `nuvale status`.

use nuvale_types::NodeId;
use serde::Serialize;

use crate::assessment::{AppendState, ClusterHealth, Health};
use crate::cause::{CauseKind, IMPAIRMENTS, Impairment};

const RUNBOOK_FILE: &str = "docs/operate/runbooks.md";
/// Headings of [`RUNBOOK_FILE`].
const APPENDS_STALLED: &str = "Appends stalled";
const EVIDENCE_FOUND: &str = "Evidence found";
const GUARANTEE_LOST: &str = "Guarantee lost";
const NODE_NOT_READY: &str = "Node not ready";
const SHARED_ARCHIVE: &str = "Shared archive";
const SITE_LOST: &str = "Site lost";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    Ok,
    Warning,
    Critical,
}

impl Health {
    /// Says whether appends commit, how many more failures the ledger survives, and which runbooks apply.
    pub fn format_summary(&self) -> String {
        let Some(cluster) = &self.cluster else {
            let state = if self.is_starting() { "is starting" } else { "was removed" };
            return format!(
                "This node {state}, so it cannot tell whether appends are committing. {}",
                describe_action(&[NODE_NOT_READY])
            );
        };
        let sentences = [cluster.describe_lost_guarantee(), Some(cluster.describe_appends())]
            .into_iter()
            .chain([cluster.describe_copies()])
            .chain(IMPAIRMENTS.iter().map(|impairment| cluster.describe_impairment(impairment)))
            .chain([cluster.describe_evidence(), cluster.describe_action()]);
        sentences.flatten().collect::<Vec<_>>().join(" ")
    }

    pub fn get_severity(&self) -> Severity {
        let Some(cluster) = &self.cluster else { return Severity::Warning };
        let has_stopped =
            !cluster.append_state.can_commit() && cluster.append_state != AppendState::Unknown;
        if has_stopped
            || cluster.have_keyed_appends_stopped()
            || cluster.is_history_at_risk
            || !cluster.broken_enclave_ids.is_empty()
        {
            Severity::Critical
        } else if cluster.is_connecting || !cluster.list_runbooks().is_empty() {
            Severity::Warning
        } else {
            Severity::Ok
        }
    }

    pub fn is_starting(&self) -> bool {
        self.cause.as_ref().is_some_and(|cause| cause.kind == CauseKind::Starting)
    }
}

impl ClusterHealth {
    fn describe_lost_guarantee(&self) -> Option<String> {
        self.is_guarantee_lost.then(|| {
            format!(
                "The guarantee against forks is lost: {} are broken, and the ledger tolerates {}.",
                format_count(self.broken_enclave_ids.len(), "enclave"),
                self.max_faulty
            )
        })
    }

    fn describe_appends(&self) -> String {
        let Self { voter_count, quorum, connected_voter_count, available_voter_count, .. } = self;
        let margin = match self.tolerated_failure_count {
            _ if self.is_guarantee_lost => "but should be stopped".to_owned(),
            _ if self.is_connecting => "and this node is still connecting to its peers".to_owned(),
            0 if self.have_keyed_appends_stopped() => "but not with idempotency keys".to_owned(),
            0 if available_voter_count == quorum => "but one more failure stops them".to_owned(),
            0 if self.is_history_at_risk => "but the history is at risk".to_owned(),
            0 if self.is_limited_by_shared_archive() => "but no copy is to spare".to_owned(),
            0 => "but one more failure can stop them".to_owned(),
            count => format!("and survive {}", format_count(count, "more failure")),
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
            AppendState::Unknown => "This node is connecting to its peers, so it cannot tell yet \
                                     whether appends are committing."
                .to_owned(),
        }
    }

    fn have_keyed_appends_stopped(&self) -> bool {
        self.append_state.can_commit()
            && !self.is_connecting
            && self.indexed_voter_count <= self.max_faulty
    }

    fn is_limited_by_shared_archive(&self) -> bool {
        self.complete_copy_count < self.complete_node_count
            && self.complete_copy_count <= self.max_faulty + 1
    }

    fn describe_copies(&self) -> Option<String> {
        let Self { complete_node_count, complete_copy_count, .. } = *self;
        if complete_copy_count < complete_node_count {
            return Some(format!(
                "Nodes share an archive, so the {complete_node_count} with the whole ledger count as {complete_copy_count}{}.",
                if self.is_history_at_risk { ": erase no disk" } else { "" }
            ));
        }
        let holders = match self.complete_copy_count {
            0 => "No reachable node has".to_owned(),
            1 => "Only 1 reachable node has".to_owned(),
            count => format!("Only {count} reachable nodes have"),
        };
        self.is_history_at_risk.then(|| format!("{holders} the whole ledger, so erase no disk."))
    }

    fn list_impaired_ids(&self, impairment: &Impairment) -> Vec<NodeId> {
        let nodes = self.impaired_nodes.iter();
        nodes.filter(|(_, kinds)| kinds.contains(&impairment.kind)).map(|(id, _)| *id).collect()
    }

    fn describe_impairment(&self, impairment: &Impairment) -> Option<String> {
        let nodes = format_nodes(&self.list_impaired_ids(impairment))?;
        Some(format!("{} on {nodes}.", impairment.description))
    }

    fn describe_evidence(&self) -> Option<String> {
        let nodes = format_nodes(&self.broken_enclave_ids)?;
        let margin = match self.broken_enclave_ids.len() == self.max_faulty {
            true => ", and one more can fork the ledger",
            false => "",
        };
        Some(match self.broken_enclave_ids.len() {
            1 => format!("The enclave of {nodes} is broken{margin}."),
            _ => format!("The enclaves of {nodes} are broken{margin}."),
        })
    }

    fn describe_action(&self) -> Option<String> {
        let runbooks = self.list_runbooks();
        (!self.is_connecting || !runbooks.is_empty()).then(|| describe_action(&runbooks))
    }

    /// The most urgent comes first.
    fn list_runbooks(&self) -> Vec<&'static str> {
        let connected_count = self.connected_voter_count;
        let availability = if self.is_connecting {
            None
        } else if self.append_state == AppendState::Stalled {
            Some(APPENDS_STALLED)
        } else if connected_count <= self.quorum && self.voter_count - connected_count > 1 {
            Some(SITE_LOST)
        } else {
            (!self.unavailable_nodes.is_empty()).then_some(NODE_NOT_READY)
        };
        let guarantee = self.is_guarantee_lost.then_some(GUARANTEE_LOST);
        let evidence = (!self.broken_enclave_ids.is_empty()).then_some(EVIDENCE_FOUND);
        let impairments = IMPAIRMENTS.iter().map(|impairment| {
            (!self.list_impaired_ids(impairment).is_empty()).then_some(impairment.runbook)
        });
        let sharing = self.is_limited_by_shared_archive().then_some(SHARED_ARCHIVE);
        let mut runbooks = Vec::new();
        for runbook in
            [guarantee, availability].into_iter().chain(impairments).chain([evidence, sharing])
        {
            runbooks.extend(runbook.filter(|runbook| !runbooks.contains(runbook)));
        }
        runbooks
    }
}

/// Corrects a node's `summary` that asks for no action, although the client cannot reach `unreachable_ids`.
/// Peers still reach a node that has moved and was not restarted, or whose client port is blocked.
pub fn amend_summary(summary: &str, unreachable_ids: &[NodeId]) -> String {
    match summary.strip_suffix(&describe_action(&[])).zip(format_nodes(unreachable_ids)) {
        Some((start, nodes)) => {
            format!(
                "{start}This client cannot reach {nodes}. {}",
                describe_action(&[NODE_NOT_READY])
            )
        }
        None => summary.to_owned(),
    }
}

/// J7: corrects a `summary` that asks for no action, although `node_ids` lack entries that another node has.
pub fn add_avoidable_losses(summary: String, node_ids: &[NodeId]) -> String {
    match summary.strip_suffix(&describe_action(&[])).zip(format_nodes(node_ids)) {
        Some((start, nodes)) => {
            format!("{start}Another node has entries that are lost on {nodes}, so erase no disk.")
        }
        None => summary,
    }
}

/// Names `links` before the runbooks of `summary`, because no node's readiness shows them.
pub fn add_broken_links(mut summary: String, links: &[(NodeId, NodeId)]) -> String {
    if let Some(index) = summary.rfind("Runbook: ").filter(|_| !links.is_empty()) {
        let pairs = Vec::from_iter(links.iter().map(|(left, right)| format!("{left} and {right}")));
        summary.insert_str(
            index,
            &format!("These nodes are ready, but not connected: {}. ", pairs.join(", ")),
        );
    }
    summary
}

/// Presents a `summary` that only `sender_ids` have sent, which may all be faulty. It cannot pass for a
/// confirmed one, because the line starts and ends with other text, and never says that no action is needed.
pub fn format_unconfirmed_summary(summary: &str, sender_ids: &[NodeId]) -> String {
    let has_no_action = summary.contains(describe_action(&[]).trim_end_matches('.'));
    let claim = format_nodes(sender_ids).filter(|_| !has_no_action).map(|nodes| {
        format!(" Only {nodes} claim{}: {summary}", if sender_ids.len() == 1 { "s" } else { "" })
    });
    format!(
        "Too few nodes agree on a summary.{} Repeat the command for a confirmed one.",
        claim.unwrap_or_default()
    )
}

pub fn is_no_action_summary(summary: &str) -> bool {
    summary.ends_with(&describe_action(&[]))
}

fn describe_action(runbooks: &[&str]) -> String {
    match runbooks {
        [] => "No action is needed.".to_owned(),
        _ => format!("Runbook: {} ({RUNBOOK_FILE}).", runbooks.join(", then ")),
    }
}

fn format_count(count: usize, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

fn format_nodes<'ids>(node_ids: impl IntoIterator<Item = &'ids NodeId>) -> Option<String> {
    match &Vec::from_iter(node_ids.into_iter().map(ToString::to_string))[..] {
        [] => None,
        [node_id] => Some(format!("node {node_id}")),
        node_ids => Some(format!("nodes {}", node_ids.join(", "))),
    }
}
