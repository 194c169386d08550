//! Refuses a change whose voting nodes could not commit as soon as its epoch starts.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use nuvale_client::{Client, NodeState, NodeStatus};
use nuvale_types::{Committee, Configuration, NodeId, NodeIdentity};

use crate::exit::UnavailableError;

/// A standby node has caught up if it holds what the voting nodes held this long ago.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

type Statuses = BTreeMap<NodeId, NodeStatus>;

/// Waits up to `timeout` until every promoted node has caught up, and a quorum of the voting nodes of
/// `next` is ready. Returns the ledger's size.
pub async fn wait_until_ready(
    client: &Client,
    current: &Committee,
    next: &Configuration,
    timeout: Duration,
) -> anyhow::Result<u64> {
    for node in &next.nodes {
        ensure!(
            current.get_voter(node.id).is_ok() || current.find_node(node.id) == Some(node),
            "node {} would vote without having been a standby node with these keys and addresses; \
             add it in an earlier change, and let it catch up",
            node.id
        );
    }
    let deadline = Instant::now() + timeout;
    let mut statuses = fetch_statuses(client, current).await;
    loop {
        let reference_size = find_reference_size(current, &statuses);
        tokio::time::sleep(POLL_INTERVAL).await;
        statuses = fetch_statuses(client, current).await;
        let result = reference_size
            .and_then(|size| check_nodes(current, next, &statuses, size).map(|()| size));
        if result.is_ok() || Instant::now() >= deadline {
            return result;
        }
    }
}

async fn fetch_statuses(client: &Client, current: &Committee) -> Statuses {
    let reports = client.get_status().await.into_iter();
    let statuses = reports.filter_map(|report| Some((report.node_id, report.status.ok()?)));
    statuses.filter(|(_, status)| status.epoch == current.epoch()).collect()
}

/// The highest size that more voting nodes claim than may be faulty.
fn find_reference_size(current: &Committee, statuses: &Statuses) -> anyhow::Result<u64> {
    let voters = current.configuration().nodes.iter();
    let mut sizes: Vec<_> =
        voters.filter_map(|node| Some(statuses.get(&node.id)?.committed_size)).collect();
    sizes.sort_unstable();
    let size = sizes.iter().nth_back(current.quorums().max_faulty).copied().with_context(|| {
        format!("only {} voting nodes of epoch {} answered", sizes.len(), current.epoch())
    });
    size.map_err(|error| UnavailableError(error).into())
}

fn check_nodes(
    current: &Committee,
    next: &Configuration,
    statuses: &Statuses,
    reference_size: u64,
) -> anyhow::Result<()> {
    let is_ready = |node: &NodeIdentity| {
        current.find_node(node.id) == Some(node)
            && statuses.get(&node.id).is_some_and(|status| {
                matches!(status.state, NodeState::Active | NodeState::Standby)
                    && status.committed_size >= reference_size
            })
    };
    let unready: Vec<_> = next.nodes.iter().filter(|node| !is_ready(node)).collect();
    if let Some(node) = unready.iter().find(|node| current.get_voter(node.id).is_err()) {
        let progress = statuses.get(&node.id).map_or_else(
            || format!("it does not answer in epoch {}", current.epoch()),
            |status| format!("it has {} of {reference_size} entries", status.committed_size),
        );
        anyhow::bail!("standby node {} has not caught up: {progress}", node.id);
    }
    let (ready_count, quorum) = (next.nodes.len() - unready.len(), next.get_quorums().quorum);
    ensure!(
        ready_count >= quorum,
        "the new epoch needs {quorum} voting nodes, and would have {ready_count}: nodes {:?} are down, \
         behind, or get new keys or addresses",
        unready.iter().map(|node| node.id.0).collect::<Vec<_>>()
    );
    Ok(())
}
