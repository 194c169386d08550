//! `nuvale status`.

use std::collections::BTreeSet;
use std::fmt;

use anyhow::{anyhow, ensure};
use futures::future::join_all;
use nuvale_client::is_display_control;
use nuvale_client::{Client, NodeReport, NodeState, NodeStatus};
use nuvale_health::{
    add_avoidable_losses, add_broken_links, amend_summary, format_unconfirmed_summary,
    is_no_action_summary,
};
use nuvale_types::{Committee, Epoch, FormatVersion, NodeId, View};
use serde::Serialize;

use crate::exit::UnavailableError;
use crate::options::ClientOptions;
use crate::output::{print_json, print_line, print_progress};
use crate::session::Session;

/// Show whether appends commit, and whether each node is ready
#[derive(clap::Args)]
#[command(after_help = "\
The values are the nodes' own claims, without proof. Exits 3 if no node answers, 1 if a node lacks
history and too few others have all of it or if --verify fails on a node, and otherwise 0.

Example:
  nuvale status --json")]
pub struct Arguments {
    /// Print one JSON object instead of a table
    #[arg(long)]
    json: bool,
    /// First have each node read its whole log and archive. Needs an operator's key
    #[arg(long)]
    verify: bool,
    #[command(flatten)]
    client: ClientOptions,
}

const HEALTH_UPDATE_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(3);

/// An absent value means that no node answered.
#[derive(Serialize)]
struct ClusterSummary {
    leader_id: Option<NodeId>,
    view: Option<View>,
    epoch: Option<Epoch>,
    /// Of the newest epoch whose proof the client has verified.
    format_version: FormatVersion,
    committed_size: Option<u64>,
    summary: Option<String>,
    tolerated_failure_count: Option<u32>,
    complete_node_count: Option<u32>,
    complete_copy_count: Option<u32>,
    is_history_at_risk: bool,
    nodes: Vec<NodeSummary>,
}

#[derive(Serialize)]
struct NodeSummary {
    node_id: NodeId,
    state: &'static str,
    committed_size: Option<u64>,
    view: Option<View>,
    uncommitted_entry_count: Option<u64>,
    evidence_count: Option<u32>,
    version: Option<String>,
    max_format_version: Option<FormatVersion>,
    is_ready: bool,
    /// Set with `--verify`.
    #[serde(skip_serializing_if = "Option::is_none")]
    is_copy_verified: Option<bool>,
    #[serde(skip_serializing_if = "Option::is_none")]
    cause: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    missing_entry_count: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<String>,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let client = Session::open_client(&arguments.client).await?;
    let fetch_reports = async || {
        let mut reports = client.get_status().await;
        reports.retain(|report| arguments.client.node.is_none_or(|id| report.node_id == id));
        reports
    };
    let (mut reports, mut verified_ids) = (fetch_reports().await, None);
    if arguments.verify {
        let node_ids = verify_copies(&client, &reports).await;
        let committee = client.cluster().get_committee();
        reports = fetch_verified_reports(fetch_reports, &node_ids, &committee).await;
        verified_ids = Some(node_ids);
    }
    let mut summary = summarize_cluster(&reports, &client.cluster().get_committee());
    for node in &mut summary.nodes {
        node.is_copy_verified = verified_ids.as_ref().map(|ids| ids.contains(&node.node_id));
    }
    if arguments.json { print_json(&summary) } else { print_line(&summary) }?;
    ensure!(
        reports.iter().any(|report| report.status.is_ok()),
        UnavailableError(anyhow!("no node answered; check that the cluster is running"))
    );
    ensure!(!summary.is_history_at_risk, "too few nodes have the whole ledger; erase no disk");
    ensure!(
        summary.nodes.iter().all(|node| node.is_copy_verified != Some(false)),
        "not every node has verified its copy; erase no disk"
    );
    Ok(())
}

/// Nodes sample their health, so a report can still show damage that the verification has repaired.
async fn fetch_verified_reports(
    mut fetch_reports: impl AsyncFnMut() -> Vec<NodeReport>,
    verified_ids: &[NodeId],
    committee: &Committee,
) -> Vec<NodeReport> {
    let mut reports = fetch_reports().await;
    let deadline = tokio::time::Instant::now() + HEALTH_UPDATE_TIMEOUT;
    while verified_ids.len() == reports.len()
        && summarize_cluster(&reports, committee).is_history_at_risk
        && tokio::time::Instant::now() < deadline
    {
        tokio::time::sleep(HEALTH_UPDATE_TIMEOUT / 30).await;
        reports = fetch_reports().await;
    }
    reports
}

/// Returns the nodes that have verified their copies, and prints the outcome of each.
async fn verify_copies(client: &Client, reports: &[NodeReport]) -> Vec<NodeId> {
    let verify_copy = async |node_id| {
        let result = client.verify_copy(node_id).await;
        let outcome = match &result {
            Ok(()) => "has verified its copy".to_owned(),
            Err(error) => format!("has not verified its copy: {}", format_cell(Some(error))),
        };
        print_progress(format_args!("node {node_id} {outcome}"));
        result.ok().map(|()| node_id)
    };
    let answered = reports.iter().filter(|report| report.status.is_ok());
    let requests = answered.map(|report| verify_copy(report.node_id));
    let mut node_ids = Vec::from_iter(join_all(requests).await.into_iter().flatten());
    // `--node` must not hide the node that has more.
    let reports = client.get_status().await;
    for report in &reports {
        if let Some(cause) = report.describe_avoidable_loss(&reports) {
            print_progress(format_args!("{cause}"));
            node_ids.retain(|node_id| *node_id != report.node_id);
        }
    }
    node_ids
}

fn summarize_cluster(reports: &[NodeReport], committee: &Committee) -> ClusterSummary {
    let max_faulty = committee.quorums().max_faulty;
    let nodes: Vec<_> = reports.iter().map(summarize_node).collect();
    let newest = find_confirmed_status(reports, max_faulty);
    let statuses = sort_statuses(reports);
    let median_index = statuses.len().saturating_sub(1) / 2;
    let median = statuses.get(median_index);
    let unreachable = reports.iter().filter(|report| report.status.is_err());
    let unreachable_ids = Vec::from_iter(unreachable.map(|report| report.node_id));
    let incomplete = reports.iter().filter(|it| it.describe_avoidable_loss(reports).is_some());
    let incomplete_ids = Vec::from_iter(incomplete.map(|report| report.node_id));
    ClusterSummary {
        leader_id: newest.map(|status| status.leader_id),
        view: newest.map(|status| status.view),
        epoch: newest.map(|status| status.epoch),
        format_version: committee.format_version(),
        committed_size: find_confirmed_value(
            nodes.iter().filter_map(|node| node.committed_size).collect(),
            max_faulty,
        ),
        summary: select_summary(&statuses, median_index, max_faulty).map(|selected| {
            let summary = amend_summary(selected, &unreachable_ids);
            let summary = add_avoidable_losses(summary, &incomplete_ids);
            let summary = add_broken_links(summary, &list_broken_links(reports));
            let is_sender = |report: &&NodeReport| {
                report.status.as_ref().is_ok_and(|status| status.summary == selected)
            };
            let sender_ids =
                Vec::from_iter(reports.iter().filter(is_sender).map(|report| report.node_id));
            // With `--node`, the operator has asked for that node's summary.
            match sender_ids.len() > max_faulty || reports.len() == 1 {
                true => summary,
                false => format_unconfirmed_summary(&summary, &sender_ids),
            }
        }),
        tolerated_failure_count: median.and_then(|status| status.tolerated_failure_count),
        complete_node_count: median.and_then(|status| status.complete_node_count),
        complete_copy_count: median.and_then(|status| status.complete_copy_count),
        is_history_at_risk: median.is_some_and(|status| status.is_history_at_risk),
        nodes,
    }
}

/// The pairs of ready nodes that each report the other as disconnected.
fn list_broken_links(reports: &[NodeReport]) -> Vec<(NodeId, NodeId)> {
    let mut links = BTreeSet::new();
    for report in reports {
        let Ok(status @ NodeStatus { cause: None, .. }) = &report.status else { continue };
        let peer_ids =
            status.unavailable_node_ids.iter().filter(|id| !status.connected_node_ids.contains(id));
        links.extend(peer_ids.map(|peer_id| (report.node_id, *peer_id)));
    }
    links
        .iter()
        .copied()
        .filter(|&(left, right)| left < right && links.contains(&(right, left)))
        .collect()
}

/// The highest value that more than `max_faulty` of `values` reach, or the lowest if there are too few.
fn find_confirmed_value<T: Ord>(mut values: Vec<T>, max_faulty: usize) -> Option<T> {
    values.sort_unstable();
    let index = values.len().saturating_sub(max_faulty + 1);
    values.into_iter().nth(index)
}

/// A status of the highest confirmed view, with the leader that most nodes in that view name.
fn find_confirmed_status(reports: &[NodeReport], max_faulty: usize) -> Option<&NodeStatus> {
    let statuses = reports.iter().filter_map(|report| report.status.as_ref().ok());
    let started = statuses.filter(|status| !status.is_starting());
    let get_view = |status: &NodeStatus| (status.epoch, status.view);
    let view = find_confirmed_value(started.clone().map(get_view).collect(), max_faulty)?;
    let in_view = started.filter(|status| get_view(status) == view);
    let count_agreeing = |status: &&NodeStatus| {
        in_view.clone().filter(|other| other.leader_id == status.leader_id).count()
    };
    in_view.clone().max_by_key(count_agreeing)
}

/// Orders the nodes by how well they find the cluster, so that no minority decides the median's counts.
fn sort_statuses(reports: &[NodeReport]) -> Vec<&NodeStatus> {
    let statuses = reports.iter().filter_map(|report| report.status.as_ref().ok());
    let mut statuses: Vec<_> =
        statuses.filter(|status| status.tolerated_failure_count.is_some()).collect();
    statuses.sort_by_key(|status| {
        (
            status.tolerated_failure_count,
            !status.is_history_at_risk,
            status.complete_copy_count,
            status.complete_node_count,
            status.cause.is_none(),
        )
    });
    statuses
}

/// A faulty node can be the median and send any text, so this prefers a summary that more than
/// `max_faulty` nodes send, and then one that needs action. It searches downwards from `median_index` first.
fn select_summary<'a>(
    statuses: &[&'a NodeStatus],
    median_index: usize,
    max_faulty: usize,
) -> Option<&'a str> {
    let summaries = Vec::from_iter(statuses.iter().map(|status| status.summary.as_str()));
    let (lower, higher) = summaries.split_at_checked(median_index + 1)?;
    let needs_action = |summary: &&&str| !is_no_action_summary(summary);
    let is_confirmed =
        |summary: &&&str| summaries.iter().filter(|other| other == summary).count() > max_faulty;
    let mut candidates = lower.iter().rev().chain(higher.iter().filter(needs_action));
    let confirmed = candidates.clone().find(is_confirmed);
    confirmed.or_else(|| candidates.find(needs_action)).or(lower.last()).copied()
}

fn summarize_node(report: &NodeReport) -> NodeSummary {
    let status = report.status.as_ref().ok();
    let started = status.filter(|status| !status.is_starting());
    let error = report.status.as_ref().err().map(ToString::to_string);
    let cause = status.map_or(error.clone(), |status| status.cause.clone());
    NodeSummary {
        node_id: report.node_id,
        state: match status.map(|status| status.state) {
            Some(NodeState::Active) => "active",
            Some(NodeState::Standby) => "standby",
            Some(NodeState::Recovering | NodeState::Unspecified) => "recovering",
            None => "unreachable",
        },
        committed_size: started.map(|status| status.committed_size),
        view: started.map(|status| status.view),
        uncommitted_entry_count: started.map(|status| status.uncommitted_entry_count),
        evidence_count: started.map(|status| status.evidence_count),
        version: status.map(|status| status.version.clone()),
        max_format_version: status.map(|status| status.max_format_version),
        is_ready: cause.is_none(),
        is_copy_verified: None,
        cause,
        missing_entry_count: status.and_then(|status| status.missing_entry_count),
        error,
    }
}

/// A faulty node's text must not move the cursor or add a line.
fn format_cell(value: Option<impl ToString>) -> String {
    value.map_or_else(|| "-".to_owned(), |value| value.to_string().replace(is_display_control, " "))
}

impl fmt::Display for ClusterSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "leader {}, view {}, epoch {}, {} entries committed, format version {}",
            format_cell(self.leader_id),
            format_cell(self.view),
            format_cell(self.epoch),
            format_cell(self.committed_size),
            self.format_version,
        )?;
        write!(
            formatter,
            "node  state           view      committed  evidence  version  formats  ready"
        )?;
        for node in &self.nodes {
            write!(
                formatter,
                "\n{:>4}  {:<11} {:>8} {:>14} {:>9}  {:<7}  {:<7}  {}",
                node.node_id,
                node.state,
                format_cell(node.view),
                format_cell(node.committed_size),
                format_cell(node.evidence_count),
                format_cell(node.version.as_ref()),
                format_cell(node.max_format_version.map(|version| format!("1-{version}"))),
                if node.is_ready {
                    "yes".to_owned()
                } else {
                    format!("no: {}", format_cell(node.cause.as_ref()))
                },
            )?;
            if let Some(count) = node.missing_entry_count {
                write!(formatter, " (fetching history: {count} entries missing)")?;
            }
        }
        // A node's cause would otherwise end the output.
        let summary =
            self.summary.as_deref().unwrap_or("No node can tell whether appends are committing.");
        write!(formatter, "\n{}", format_cell(Some(summary)))
    }
}

#[cfg(test)]
mod tests {
    use nuvale_client::NodeError;
    use nuvale_types::fixtures::build_committee;

    use super::*;

    fn build_reports() -> Vec<NodeReport> {
        let status = NodeStatus {
            view: View(1),
            committed_size: 5,
            summary: "Appends can commit. No action is needed.".to_owned(),
            tolerated_failure_count: Some(1),
            ..Default::default()
        };
        let build_report = |id| NodeReport { node_id: NodeId(id), status: Ok(status.clone()) };
        (0..4).map(build_report).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn a_verification_of_all_copies_waits_for_the_health_but_hides_no_lasting_risk() {
        // The verified nodes, the duration of the risk, and the expected duration and result.
        let cases =
            [(4, 0, 0, false), (4, 1100, 1100, false), (4, 9000, 3000, true), (3, 1100, 0, true)];
        for (verified_count, risk_ms, expected_ms, is_risk_expected) in cases {
            let (start_time, committee) = (tokio::time::Instant::now(), build_committee(4, 1));
            let fetch_reports = async || {
                let mut reports = build_reports();
                for status in reports.iter_mut().flat_map(|report| &mut report.status) {
                    status.is_history_at_risk = start_time.elapsed().as_millis() < risk_ms;
                }
                reports
            };
            let verified_ids = Vec::from_iter((0..verified_count).map(NodeId));
            let reports = fetch_verified_reports(fetch_reports, &verified_ids, &committee).await;
            let is_at_risk = summarize_cluster(&reports, &committee).is_history_at_risk;
            assert_eq!(
                (start_time.elapsed().as_millis(), is_at_risk),
                (expected_ms, is_risk_expected)
            );
        }
    }

    #[test]
    fn one_faulty_node_does_not_decide_the_first_line() {
        for (epoch, view) in [(Epoch(0), View(1)), (Epoch(9), View(9))] {
            let mut reports = build_reports();
            let leader_id = NodeId(3);
            reports[3].status =
                Ok(NodeStatus { epoch, view, leader_id, committed_size: 99, ..Default::default() });
            let text = summarize_cluster(&reports, &build_committee(4, 1)).to_string();
            assert!(text.starts_with("leader 0, view 1, epoch 0, 5 entries"), "{text}");
        }
    }

    #[test]
    fn one_faulty_node_does_not_decide_the_last_line() {
        let expected = "Appends can commit. Runbook: Disk lost (docs/operate/runbooks.md).";
        let false_summaries = ["No action is needed.", "No action is needed", "Erase node 0."];
        for (faulty_index, false_summary) in (0..4).flat_map(|i| false_summaries.map(|s| (i, s))) {
            let mut reports = build_reports();
            for (index, report) in reports.iter_mut().enumerate() {
                let summary = if index == faulty_index { false_summary } else { expected };
                report.status.as_mut().unwrap().summary = summary.to_owned();
            }
            let summary = summarize_cluster(&reports, &build_committee(4, 1)).summary.unwrap();
            assert_eq!(summary, expected, "faulty_index is {faulty_index}");
        }
    }

    #[test]
    fn one_faulty_node_does_not_hide_runbooks_on_which_the_others_differ() {
        for faulty_index in 0..4 {
            let mut reports = build_reports();
            for index in (0..4).filter(|index| *index != faulty_index) {
                reports[index].status.as_mut().unwrap().summary = format!("Runbook: {index}.");
            }
            let summary = summarize_cluster(&reports, &build_committee(4, 1)).summary.unwrap();
            assert!(
                summary.contains("claims: Runbook"),
                "faulty_index is {faulty_index}: {summary}"
            );
        }
    }

    #[test]
    fn the_text_of_one_node_imitates_no_summary() {
        let no_action = "Appends can commit. No action is needed.";
        let false_summaries = [
            no_action,
            "No action is needed",
            "No action is needed. ",
            "No \u{430}ction is needed.",
        ];
        for (false_summary, has_counts) in
            false_summaries.into_iter().flat_map(|it| [(it, true), (it, false)])
        {
            // The other nodes are starting, and so have no counts.
            let mut reports = build_reports();
            for (index, report) in reports.iter_mut().enumerate() {
                let status = report.status.as_mut().unwrap();
                status.tolerated_failure_count = (index == 3 && has_counts).then_some(1);
                status.summary = if index == 3 { false_summary } else { "Starting." }.to_owned();
                status.cause = Some(status.summary.clone());
            }
            let text = summarize_cluster(&reports, &build_committee(4, 1)).to_string();
            let line = text.lines().last().unwrap();
            assert!(
                line.starts_with(if has_counts { "Too few nodes" } else { "No node" }),
                "{line}"
            );
            assert!(!line.contains("No action") && !line.ends_with("needed."), "{line}");
        }
        let summary = summarize_cluster(&build_reports()[..1], &build_committee(4, 1)).summary;
        assert_eq!(summary.as_deref(), Some(no_action));
    }

    #[test]
    fn a_node_that_only_its_peers_reach_needs_action() {
        let mut reports = build_reports();
        reports[2].status = Err(NodeError::Timeout);
        let summary = summarize_cluster(&reports, &build_committee(4, 1)).summary.unwrap();
        assert!(summary.contains("cannot reach node 2. Runbook: Node not ready"), "{summary}");
    }

    #[test]
    fn broken_links_between_ready_nodes_are_named() {
        let mut reports = build_reports();
        for report in &mut reports {
            let status = report.status.as_mut().unwrap();
            status.unavailable_node_ids = vec![NodeId(report.node_id.0 ^ 1)];
            status.summary =
                "Appends can commit. Runbook: Node not ready (docs/operate/runbooks.md).".into();
        }
        let summary = summarize_cluster(&reports, &build_committee(4, 1)).summary.unwrap();
        assert!(summary.contains("but not connected: 0 and 1, 2 and 3. Runbook"), "{summary}");
    }
}
