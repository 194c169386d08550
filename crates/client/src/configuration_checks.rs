//! Asks the nodes for what the operators' rules need to accept a change (C8, J5).

use std::collections::BTreeMap;
use std::time::{Duration, Instant, UNIX_EPOCH};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use nuvale_operator_rules::{
    HistoryChallenge, ReportedStatus, ReportedStatuses, check_block_times, check_clocks,
    check_promotions, check_readiness, find_reference_size,
};
use nuvale_types::{Committee, Configuration, Digest, NodeId, generate_random_bytes};

use crate::{Client, Error, NodeState};

/// A standby node has caught up if it holds what the voting nodes held this long ago.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

type NodeVersions = BTreeMap<NodeId, String>;

impl Client {
    /// Fails unless an epoch with the configuration `next` could follow `current`
    /// and commit at once, and `min_history_copies` remaining nodes hold the whole ledger. The default
    /// of that is `max_faulty + 1`. Without `may_lower_block_times`, it must also keep block times.
    pub(crate) async fn check_configuration(
        &self,
        current: &Committee,
        next: &Configuration,
        min_history_copies: Option<usize>,
        may_lower_block_times: bool,
    ) -> Result<(), Error> {
        check_promotions(current, next).map_err(build_refusal)?;
        let (size, versions) = wait_until_ready(self, current, next, may_lower_block_times).await?;
        let challenge = HistoryChallenge::new(current.configuration(), next, min_history_copies);
        let Some(challenge) = challenge else { return Ok(()) };
        run_challenge(self, challenge.with_versions(versions), size).await?;
        // The nodes may have read their copies for hours.
        wait_until_ready(self, current, next, may_lower_block_times).await.map(drop)
    }
}

fn build_refusal(cause: impl ToString) -> Error {
    Error::UnsafeChange(cause.to_string())
}

/// Returns the ledger's size, and the version of each node that has answered.
async fn wait_until_ready(
    client: &Client,
    current: &Committee,
    next: &Configuration,
    may_lower_block_times: bool,
) -> Result<(u64, NodeVersions), Error> {
    let deadline = Instant::now() + client.0.options.timeout;
    let mut versions = NodeVersions::new();
    let mut statuses = fetch_statuses(client, current, &mut versions).await;
    loop {
        let reference_size = find_reference_size(current, &statuses)
            .ok_or(Error::TooFewStatuses { count: statuses.len(), epoch: current.epoch() });
        tokio::time::sleep(POLL_INTERVAL).await;
        let time_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        statuses = fetch_statuses(client, current, &mut versions).await;
        let result = reference_size.and_then(|size| {
            check_clocks(current, &statuses, time_ms).map_err(build_refusal)?;
            check_readiness(current, next, &statuses, size).map_err(build_refusal)?;
            if !may_lower_block_times {
                check_block_times(current, &statuses).map_err(build_refusal)?;
            }
            Ok(size)
        });
        let has_epoch_ended = client.cluster().get_committee().epoch() > current.epoch();
        if result.is_ok() || has_epoch_ended || Instant::now() >= deadline {
            return result.map(|size| (size, versions));
        }
    }
}

/// Also updates `versions`.
async fn fetch_statuses(
    client: &Client,
    current: &Committee,
    versions: &mut NodeVersions,
) -> ReportedStatuses {
    let statuses = client.get_status().await.into_iter().filter_map(|report| {
        let status = report.status.ok().filter(|status| status.epoch == current.epoch())?;
        versions.insert(report.node_id, status.version);
        let status = ReportedStatus {
            has_rejoined: matches!(status.state, NodeState::Active | NodeState::Standby),
            committed_size: status.committed_size,
            unavailable_ids: status.unavailable_node_ids,
            lowered_block_time_ms: status.lowered_block_time_ms,
            is_history_missing: status.missing_entry_count.is_some(),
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
) -> Result<(), Error> {
    let nonce = Digest(generate_random_bytes());
    let send_request =
        async |node_id| (node_id, client.challenge_verified_copy(node_id, nonce, size, true).await);
    let (mut node_ids, mut failures) = (challenge.remaining_ids().to_vec(), String::new());
    let reports = client.get_status().await;
    for report in &reports {
        if let Some(cause) = report.describe_avoidable_loss(&reports) {
            node_ids.retain(|node_id| *node_id != report.node_id);
            failures += &format!("\n  {cause}");
        }
    }
    let mut requests: FuturesUnordered<_> = node_ids.into_iter().map(send_request).collect();
    while challenge.check_copies().is_err()
        && let Some((node_id, result)) = requests.next().await
    {
        match result {
            Ok(answer) => {
                challenge.record_answer(node_id, answer.digest, answer.archive_id);
                challenge.record_instance_id(node_id, answer.archive_instance_id);
            }
            Err(error) => failures += &format!("\n  {error}"),
        }
    }
    challenge.check_copies().map_err(|error| {
        build_refusal(format!(
            "{error}. Wait until `nuvale status` shows no missing history, or lower \
             min_history_copies{failures}"
        ))
    })
}
