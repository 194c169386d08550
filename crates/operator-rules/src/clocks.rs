//! C8: a change restarts block times from the cluster's time. If that is behind the true time, later
//! entries would join time ranges that were reported as complete.

use nuvale_types::{Committee, Height};

use crate::ReportedStatuses;

/// Allows for the age of the statuses and the error of correct clocks.
const MAX_LAG_MS: u64 = 5_000;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the nodes' clocks are {lag_ms} ms behind this machine's, so the change would move block times \
     back into time ranges that have ended; correct the clocks first"
)]
pub struct ClockError {
    pub lag_ms: u64,
}

/// Fails if more than `max_faulty` voters would lower block times to before `operator_time_ms`.
pub fn check_clocks(
    current: &Committee,
    statuses: &ReportedStatuses,
    operator_time_ms: u64,
) -> Result<(), ClockError> {
    // Voters that lack history may report a time although nothing would be lowered.
    if check_block_times(current, statuses, Height(0)).is_ok() {
        return Ok(());
    }
    let voters = current.configuration().nodes.iter();
    let mut times_ms: Vec<_> =
        voters.filter_map(|node| statuses.get(&node.id)?.lowered_block_time_ms).collect();
    times_ms.sort_unstable();
    let time_ms = times_ms.get(current.quorums().max_faulty);
    let lag_ms = time_ms.map_or(0, |time_ms| operator_time_ms.saturating_sub(*time_ms));
    (lag_ms <= MAX_LAG_MS).then_some(()).ok_or(ClockError { lag_ms })
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "block times are ahead of the nodes' clocks or of the newest block, or too many voters have not \
     yet read this epoch's blocks, so the change could move block times back. If these clocks and \
     this machine's are behind, time ranges that have ended would gain entries. Check them against \
     an independent source, and then submit with change_configuration_lowering_block_times"
)]
pub struct LoweredBlockTimeError;

/// The lowest height that a quorum of the voters does not exceed, or all of them if fewer have answered.
pub fn find_reference_height(current: &Committee, statuses: &ReportedStatuses) -> Height {
    let voters = current.configuration().nodes.iter().filter_map(|node| statuses.get(&node.id));
    let mut heights: Vec<_> = voters.map(|status| status.committed_height).collect();
    heights.sort_unstable();
    heights.into_iter().take(current.quorums().quorum).next_back().flatten().unwrap_or_default()
}

/// Fails if more than `max_faulty` voters with the history would lower block times, or no more than
/// that would not. Unless the latter are a quorum, they count only from `reference_height` on.
/// No clock can show that it is right, because all of them may be behind.
pub fn check_block_times(
    current: &Committee,
    statuses: &ReportedStatuses,
    reference_height: Height,
) -> Result<(), LoweredBlockTimeError> {
    let voters = current.configuration().nodes.iter().filter_map(|node| statuses.get(&node.id));
    let (lowering, others): (Vec<_>, Vec<_>) =
        voters.partition(|status| status.lowered_block_time_ms.is_some());
    let max_faulty = current.quorums().max_faulty;
    let lowering_count = lowering.iter().filter(|status| !status.is_history_missing).count();
    let heights = others.iter().filter(|status| status.has_rejoined).map(|it| it.committed_height);
    let current_count =
        heights.clone().filter(|it| it.is_none_or(|it| it >= reference_height)).count();
    let is_safe = lowering_count <= max_faulty
        && (current_count > max_faulty || heights.count() >= current.quorums().quorum);
    is_safe.then_some(()).ok_or(LoweredBlockTimeError)
}

#[cfg(test)]
mod tests {
    use nuvale_types::NodeId;
    use nuvale_types::fixtures::build_committee;

    use super::*;
    use crate::ReportedStatus;

    fn build_status(lowered_block_time_ms: Option<u64>) -> ReportedStatus {
        let unavailable_ids = Vec::new();
        ReportedStatus {
            has_rejoined: true,
            committed_size: 0,
            committed_height: None,
            unavailable_ids,
            lowered_block_time_ms,
            is_history_missing: false,
        }
    }

    fn check_ids(lowering_ids: &[u16], other_ids: &[u16]) -> Result<(), LoweredBlockTimeError> {
        let lowering = lowering_ids.iter().map(|id| (NodeId(*id), build_status(Some(0))));
        let others = other_ids.iter().map(|id| (NodeId(*id), build_status(None)));
        check_block_times(&build_committee(7, 1), &lowering.chain(others).collect(), Height(1))
    }

    #[test]
    fn faulty_voters_and_other_nodes_cannot_report_lowered_block_times() {
        assert_eq!(check_ids(&[0, 1, 7], &[3, 4, 5]), Ok(()));
        assert_eq!(check_ids(&[0, 1, 2], &[3, 4, 5, 6]), Err(LoweredBlockTimeError));
    }

    #[test]
    fn missing_statuses_do_not_pass_the_check_of_block_times() {
        assert_eq!(check_ids(&[0, 1], &[]), Err(LoweredBlockTimeError));
        assert_eq!(check_ids(&[0, 1], &[2, 3, 7]), Err(LoweredBlockTimeError));
    }

    #[test]
    fn a_recovering_voter_rules_out_no_decrease_and_a_joined_one_reports_no_clock() {
        let committee = build_committee(7, 1);
        let build_statuses =
            |status: ReportedStatus| (0..3).map(|id| (NodeId(id), status.clone())).collect();
        let recovering = ReportedStatus { has_rejoined: false, ..build_status(None) };
        let joined = ReportedStatus { is_history_missing: true, ..build_status(Some(0)) };
        let mut statuses: ReportedStatuses = build_statuses(joined);
        statuses.extend((3..7).map(|id| (NodeId(id), build_status(None))));
        let results = (
            check_block_times(&committee, &build_statuses(recovering), Height(0)),
            check_clocks(&committee, &statuses, 100_000),
        );
        assert_eq!(results, (Err(LoweredBlockTimeError), Ok(())));
    }

    /// Voters 0 and 1 lie. Voter 2 is cut off, and lacks the block whose time the change would lower.
    #[test]
    fn an_outdated_voter_rules_out_no_decrease() {
        let committee = build_committee(7, 1);
        let is_accepted = |status_count, height| {
            let statuses = (0..status_count).map(|id| {
                let (height, status) = match id {
                    0..=2 => (height, build_status(None)),
                    _ => (
                        100,
                        ReportedStatus { is_history_missing: id > 4, ..build_status(Some(0)) },
                    ),
                };
                (NodeId(id), ReportedStatus { committed_height: Some(Height(height)), ..status })
            });
            let statuses = statuses.collect();
            check_block_times(&committee, &statuses, find_reference_height(&committee, &statuses))
                .is_ok()
        };
        for status_count in 5..=7 {
            assert_eq!([99, 100].map(|height| is_accepted(status_count, height)), [false, true]);
        }
    }

    #[test]
    fn a_change_may_lower_block_times_only_to_the_operators_time() {
        let check_reports = |node_count, time_ms| {
            let status = build_status(Some(time_ms));
            let statuses = (0..node_count).map(|id| (NodeId(id), status.clone())).collect();
            check_clocks(&build_committee(7, 1), &statuses, 100_000)
        };
        assert_eq!(check_reports(7, 99_000), Ok(()));
        assert_eq!(check_reports(2, 0), Ok(()));
        assert_eq!(check_reports(3, 90_000), Err(ClockError { lag_ms: 10_000 }));
    }
}
