//! Asks the nodes for what the operators' rules need to accept a change (C8, J5).

use std::time::{Duration, Instant};

use nuvale_api::proto::GetStatusRequest;
use nuvale_operator_rules::{
    HistoryChallenge, KeyIndexCheck, ReportedStatus, ReportedStatuses, check_promotions,
    check_readiness, find_reference_size,
};
use nuvale_types::{Committee, Configuration, KeyedStreams};

use crate::client::Node;
use crate::{Client, Error, NodeError, NodeReport, NodeState};

/// A standby node has caught up if it holds what the voting nodes held this long ago.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Client {
    /// I2: the highest range at or below `highest` in which no member has a stream. Nodes before release 0.9.0 count
    /// as reporting `highest`.
    pub async fn find_free_keyed_streams(
        &self,
        highest: KeyedStreams,
    ) -> Result<KeyedStreams, Error> {
        let max_stream_id = highest.first_stream_id;
        let request =
            &GetStatusRequest { max_keyed_stream_id: Some(max_stream_id.0), ..Default::default() };
        let fetch_stream_id = |node: Node| async move {
            let status = node.get_status(request.clone()).await?;
            let stream_id = status.free_keyed_stream_id.unwrap_or(max_stream_id);
            let error = || NodeError::Unavailable("it is recovering".into());
            status.has_rejoined().then_some(stream_id.min(max_stream_id)).ok_or_else(error)
        };
        let mut stream_ids = self.collect_quorum_answers(fetch_stream_id, |_| false).await?;
        // The median of a quorum lies between two honest answers.
        stream_ids.sort_unstable();
        Ok(KeyedStreams { first_stream_id: stream_ids[(stream_ids.len() - 1) / 2], ..highest })
    }

    /// Fails unless an epoch with the configuration `next` could follow `current` and commit at once, and
    /// enough remaining nodes hold the whole ledger.
    pub(crate) async fn check_configuration(
        &self,
        current: &Committee,
        next: &Configuration,
        min_history_copies: Option<usize>,
    ) -> Result<(), Error> {
        check_promotions(current, next).map_err(build_refusal)?;
        let check_voters = || async {
            wait_until_ready(self, current, next).await?;
            let index_check = KeyIndexCheck::for_change(current.configuration(), next);
            self.check_key_indexes(current, index_check).await.map_err(build_refusal)
        };
        check_voters().await?;
        if current.is_activating_keyed_streams(next)
            && self.find_free_keyed_streams(next.keyed_streams).await? != next.keyed_streams
        {
            return Err(build_refusal(format!(
                "a member has a stream among the 1,024 from first_stream_id {}; propose the change again",
                next.keyed_streams.first_stream_id
            )));
        }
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
        check_voters().await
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
    let mut statuses = select_statuses(client.get_status().await, current, next);
    loop {
        let reference_size = find_reference_size(current, &statuses)
            .ok_or(Error::TooFewStatuses { count: statuses.len(), epoch: current.epoch() });
        tokio::time::sleep(POLL_INTERVAL).await;
        statuses = select_statuses(client.get_status().await, current, next);
        let result = reference_size.and_then(|size| {
            check_readiness(current, next, &statuses, size).map_err(build_refusal)
        });
        let has_epoch_ended = client.cluster().get_committee().epoch() > current.epoch();
        // C11: a standby node that restarts is silent briefly, so only the timeout exempts it.
        let lacks_status = next.format_version > current.format_version()
            && next.iter_all_nodes().any(|node| !statuses.contains_key(&node.id));
        if result.is_ok() && !lacks_status || has_epoch_ended || Instant::now() >= deadline {
            return result;
        }
    }
}

/// C11: a node in another epoch counts as silent, unless its answer shows that it lacks the version of an activation.
fn select_statuses(
    reports: Vec<NodeReport>,
    current: &Committee,
    next: &Configuration,
) -> ReportedStatuses {
    let is_activation = next.format_version > current.format_version();
    let statuses = reports.into_iter().filter_map(|report| {
        let status = report.status.ok().filter(|status| {
            status.epoch == current.epoch()
                || is_activation && status.max_format_version < next.format_version
        })?;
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

#[cfg(test)]
mod tests {
    use nuvale_operator_rules::ReadinessError;
    use nuvale_types::fixtures::{build_committee_with_version, build_node_identity};
    use nuvale_types::{Epoch, FormatVersion, NodeId};

    use super::*;
    use crate::NodeStatus;

    #[test]
    fn a_standby_node_in_another_epoch_prevents_an_activation_that_it_does_not_support() {
        let current = build_committee_with_version(4, 1, FormatVersion::V1);
        let mut next = current.configuration().clone();
        next.format_version = FormatVersion::V2;
        next.standby_nodes.push(build_node_identity(NodeId(4)));
        let check_activation = |standby_version| {
            let build_report = |node_id| {
                let (epoch, max_format_version) = match node_id {
                    4 => (Epoch(7), standby_version),
                    _ => (Epoch(0), FormatVersion::V2),
                };
                let state = NodeState::Active;
                let status = NodeStatus { state, epoch, max_format_version, ..Default::default() };
                NodeReport { node_id: NodeId(node_id), status: Ok(status) }
            };
            let statuses = select_statuses((0..5).map(build_report).collect(), &current, &next);
            check_readiness(&current, &next, &statuses, 0)
        };
        assert_eq!(check_activation(FormatVersion::V2), Ok(()));
        let version = FormatVersion::V2;
        let expected = ReadinessError::UnsupportedVersion { version, node_ids: vec![4] };
        assert_eq!(check_activation(FormatVersion::V1), Err(expected));
    }
}
