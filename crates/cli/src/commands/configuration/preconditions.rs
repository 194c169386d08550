//! Asks the nodes for what the operators' rules need to accept a change (C8, J5).

use std::time::{Duration, Instant};

use anyhow::anyhow;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use nuvale_client::{Client, NodeState};
use nuvale_operator_rules::{
    HistoryChallenge, ReportedStatus, ReportedStatuses, check_promotions, check_readiness,
    find_reference_size,
};
use nuvale_types::{Committee, Configuration, Digest, generate_random_bytes};

use crate::exit::UnavailableError;

/// A standby node has caught up if it holds what the voting nodes held this long ago.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub async fn check_preconditions(
    client: &Client,
    current: &Committee,
    next: &Configuration,
    timeout: Duration,
    min_history_copies: Option<usize>,
) -> anyhow::Result<()> {
    check_promotions(current, next)?;
    let size = wait_until_ready(client, current, next, timeout).await?;
    match HistoryChallenge::new(current.configuration(), next, min_history_copies) {
        Some(challenge) => run_challenge(client, challenge, size).await,
        None => Ok(()),
    }
}

/// Returns the ledger's size.
async fn wait_until_ready(
    client: &Client,
    current: &Committee,
    next: &Configuration,
    timeout: Duration,
) -> anyhow::Result<u64> {
    let deadline = Instant::now() + timeout;
    let mut statuses = fetch_statuses(client, current).await;
    loop {
        let reference_size = find_reference_size(current, &statuses).ok_or_else(|| {
            let (count, epoch) = (statuses.len(), current.epoch());
            UnavailableError(anyhow!("only {count} nodes of epoch {epoch} answered")).into()
        });
        tokio::time::sleep(POLL_INTERVAL).await;
        statuses = fetch_statuses(client, current).await;
        let result = reference_size
            .and_then(|size| Ok(check_readiness(current, next, &statuses, size).map(|()| size)?));
        if result.is_ok() || Instant::now() >= deadline {
            return result;
        }
    }
}

async fn fetch_statuses(client: &Client, current: &Committee) -> ReportedStatuses {
    let statuses = client.get_status().await.into_iter().filter_map(|report| {
        let status = report.status.ok().filter(|status| status.epoch == current.epoch())?;
        let status = ReportedStatus {
            has_rejoined: matches!(status.state, NodeState::Active | NodeState::Standby),
            committed_size: status.committed_size,
            unavailable_ids: status.unavailable_node_ids,
        };
        Some((report.node_id, status))
    });
    statuses.collect()
}

/// Stops at the first answers that suffice.
async fn run_challenge(
    client: &Client,
    mut challenge: HistoryChallenge,
    size: u64,
) -> anyhow::Result<()> {
    let nonce = Digest(generate_random_bytes());
    let send_request =
        async |node_id| (node_id, client.challenge_history(node_id, nonce, size).await);
    let mut requests: FuturesUnordered<_> =
        challenge.remaining_ids().iter().copied().map(send_request).collect();
    let mut failures = String::new();
    while challenge.check_copies().is_err()
        && let Some((node_id, result)) = requests.next().await
    {
        match result {
            Ok(answer) => challenge.record_answer(node_id, answer.digest, answer.archive_id),
            Err(error) => failures += &format!("\n  {error}"),
        }
    }
    challenge.check_copies().map_err(|error| {
        anyhow!(
            "{error}. Wait until `nuvale status` shows no missing history, or pass \
             --min-history-copies{failures}"
        )
    })
}
