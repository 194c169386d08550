//! Asks the nodes for what the operators' rules need to accept a change (C8, J5).

use std::time::{Duration, Instant};

use nuvale_operator_rules::{
    HistoryChallenge, ReportedStatus, ReportedStatuses, check_promotions, check_readiness,
    find_reference_size,
};
use nuvale_types::{Committee, Configuration};

use crate::{Client, Error, NodeState};

/// A standby node has caught up if it holds what the voting nodes held this long ago.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Client {
    /// Fails unless an epoch with the configuration `next` could follow `current` and commit at once, and
    /// enough remaining nodes hold the whole ledger.
    pub(crate) async fn check_configuration(
        &self,
        current: &Committee,
        next: &Configuration,
        min_history_copies: Option<usize>,
    ) -> Result<(), Error> {
        check_promotions(current, next).map_err(build_refusal)?;
        wait_until_ready(self, current, next).await?;
        let Some(mut challenge) = HistoryChallenge::for_removal(current.configuration(), next)
        else {
            return Ok(());
        };
        if let Some(copy_count) = min_history_copies {
            challenge.raise_min_copy_count(copy_count).map_err(build_refusal)?;
        }
        self.check_removal(&challenge).await.map_err(|error| match error {
            Error::IncompleteCopy(cause) => build_refusal(format!(
                "{cause}\nWait until `nuvale status` shows no missing history. To take only the \
                 vote of a node, keep it as a standby node with `configuration propose --demote`"
            )),
            error => error,
        })?;
        // The nodes may have read their copies for hours.
        wait_until_ready(self, current, next).await
    }
}

fn build_refusal(cause: impl ToString) -> Error {
    Error::UnsafeChange(cause.to_string())
}

async fn wait_until_ready(
    client: &Client,
    current: &Committee,
    next: &Configuration,
) -> Result<(), Error> {
    let deadline = Instant::now() + client.0.options.timeout;
    let mut statuses = fetch_statuses(client, current).await;
    loop {
        let reference_size = find_reference_size(current, &statuses)
            .ok_or(Error::TooFewStatuses { count: statuses.len(), epoch: current.epoch() });
        tokio::time::sleep(POLL_INTERVAL).await;
        statuses = fetch_statuses(client, current).await;
        let result = reference_size.and_then(|size| {
            check_readiness(current, next, &statuses, size).map_err(build_refusal)
        });
        let has_epoch_ended = client.cluster().get_committee().epoch() > current.epoch();
        if result.is_ok() || has_epoch_ended || Instant::now() >= deadline {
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
            max_format_version: status.max_format_version,
            unavailable_ids: status.unavailable_node_ids,
        };
        Some((report.node_id, status))
    });
    statuses.collect()
}
