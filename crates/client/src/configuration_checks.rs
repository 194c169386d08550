//! Asks the nodes for what the operators' rules need to accept a change (C8, J5).

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::join_all;
use nuvale_operator_rules::{
    HistoryChallenge, ReportedStatus, ReportedStatuses, check_promotions, check_readiness,
    find_reference_size,
};
use nuvale_types::{Committee, Configuration, Digest, NodeId, generate_random_bytes};
use tokio::task::JoinSet;

use crate::{ChallengeAnswer, Client, Error, NodeState};

/// A standby node has caught up if it holds what the voting nodes held this long ago.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A node whose answer to a challenge changes more often does not count.
const MAX_ANSWER_CHANGES: usize = 2;

impl Client {
    /// Fails unless an epoch with the configuration `next` could follow `current`
    /// and commit at once, and `min_history_copies` remaining nodes hold the whole ledger. The default
    /// of that is `max_faulty + 1`.
    pub(crate) async fn check_configuration(
        &self,
        current: &Committee,
        next: &Configuration,
        min_history_copies: Option<usize>,
    ) -> Result<(), Error> {
        check_promotions(current, next).map_err(build_refusal)?;
        let size = wait_until_ready(self, current, next).await?;
        let challenge = HistoryChallenge::new(current.configuration(), next, min_history_copies);
        let Some(challenge) = challenge else { return Ok(()) };
        let remaining_ids = challenge.remaining_ids().to_vec();
        run_challenge(self, challenge, size).await?;
        let epochs = self.cluster().get_epochs();
        if min_history_copies != Some(0)
            && epochs.proofs().iter().any(|proof| proof.certificate.header.is_recovery())
        {
            self.check_removed_nodes(&remaining_ids).await?;
        }
        // The nodes may have read their copies for hours.
        wait_until_ready(self, current, next).await.map(drop)
    }
}

fn build_refusal(cause: impl ToString) -> Error {
    Error::UnsafeChange(cause.to_string())
}

/// Returns the ledger's size.
async fn wait_until_ready(
    client: &Client,
    current: &Committee,
    next: &Configuration,
) -> Result<u64, Error> {
    let deadline = Instant::now() + client.0.options.timeout;
    let mut statuses = fetch_statuses(client, current).await;
    loop {
        let reference_size = find_reference_size(current, &statuses)
            .ok_or(Error::TooFewStatuses { count: statuses.len(), epoch: current.epoch() });
        tokio::time::sleep(POLL_INTERVAL).await;
        statuses = fetch_statuses(client, current).await;
        let result = reference_size.and_then(|size| {
            check_readiness(current, next, &statuses, size).map_err(build_refusal)?;
            Ok(size)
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

async fn run_challenge(
    client: &Client,
    challenge: HistoryChallenge,
    size: u64,
) -> Result<(), Error> {
    let nonce = Digest(generate_random_bytes());
    let reports = client.get_status().await;
    let verify_copy = |node_id| {
        let report = reports.iter().find(|report| report.node_id == node_id);
        let (client, cause) =
            (client.clone(), report.and_then(|it| it.describe_avoidable_loss(&reports)));
        async move {
            match cause {
                Some(cause) => Err(cause),
                None => (client.challenge_verified_copy(node_id, nonce, size).await)
                    .map_err(|error| error.to_string()),
            }
        }
    };
    collect_answers(challenge, verify_copy, |id| client.challenge_history(id, nonce, size)).await
}

/// Stops at the first answers of `verify_copy` that suffice, and that `recheck_copy` repeats. They may be
/// hours apart, and only an unchanged repetition shows that they all held at one time.
async fn collect_answers<Verification, Recheck>(
    mut challenge: HistoryChallenge,
    verify_copy: impl Fn(NodeId) -> Verification,
    recheck_copy: impl Fn(NodeId) -> Recheck,
) -> Result<(), Error>
where
    Verification: Future<Output = Result<ChallengeAnswer, String>> + Send + 'static,
    Recheck: Future<Output = Result<ChallengeAnswer, Error>>,
{
    // A node cancels a pass that is not polled, so these tasks also run during a recheck.
    let mut requests = JoinSet::from_iter(
        (challenge.remaining_ids().iter()).map(|&id| verify_copy(id).map(move |it| (id, it))),
    );
    let (mut answers, mut failures) = (BTreeMap::new(), String::new());
    let mut change_counts = BTreeMap::<NodeId, usize>::new();
    loop {
        let results = match challenge.check_copies() {
            Ok(()) => {
                let recheck = |&id| {
                    recheck_copy(id).map(move |it| (id, it.map_err(|error| error.to_string())))
                };
                let mut results = join_all(answers.keys().map(recheck)).await;
                results.retain(|(id, result)| result.as_ref().ok() != answers.get(id));
                if results.is_empty() {
                    return Ok(());
                }
                results
            }
            Err(error) => match requests.join_next().await {
                Some(result) => vec![result.map_err(|_| Error::Shutdown)?],
                None => {
                    return Err(build_refusal(format!(
                        "{error}. Wait until `nuvale status` shows no missing history, or lower \
                         min_history_copies{failures}"
                    )));
                }
            },
        };
        for (node_id, result) in results {
            let change_count = change_counts.entry(node_id).or_default();
            *change_count += usize::from(answers.remove(&node_id).is_some());
            challenge.remove_answer(node_id);
            match result {
                Ok(_) if *change_count > MAX_ANSWER_CHANGES => {
                    failures +=
                        &format!("\n  node {node_id} changed its answer {change_count} times");
                }
                Ok(answer) => {
                    challenge.record_answer(node_id, answer.digest, answer.archive_id);
                    answers.insert(node_id, answer);
                }
                Err(error) => failures += &format!("\n  {error}"),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::future::ready;

    use nuvale_types::fixtures::build_configuration;

    use super::*;

    fn build_answer(archive_byte: u8) -> Result<ChallengeAnswer, Error> {
        let instance_id = Some(Digest([archive_byte; 32]));
        let archive_id = Some(nuvale_types::ArchiveId { instance_id, bucket_and_url: None });
        Ok(ChallengeAnswer { digest: Digest::ZERO, archive_id })
    }

    /// Nodes 0 to 3 remain, and each first reports an archive of its own.
    async fn is_removal_accepted(
        copy_count: usize,
        recheck_copy: impl Fn(u8) -> Result<ChallengeAnswer, Error>,
    ) -> bool {
        let (current, next) = (build_configuration(5, 1), build_configuration(4, 1));
        let challenge = HistoryChallenge::new(&current, &next, Some(copy_count)).unwrap();
        let verify_copy = |id: NodeId| ready(Ok(build_answer(id.0 as u8).unwrap()));
        collect_answers(challenge, verify_copy, |id| ready(recheck_copy(id.0 as u8))).await.is_ok()
    }

    #[tokio::test]
    async fn a_removal_counts_only_answers_that_hold_at_one_time() {
        assert!(is_removal_accepted(4, build_answer).await);
        assert!(is_removal_accepted(4, |id| build_answer(id + 10)).await);
        assert!(!is_removal_accepted(2, |_| build_answer(9)).await);

        let fail_node = |id| if id == 0 { Err(Error::Shutdown) } else { build_answer(id) };
        let call_count = Cell::new(10);
        let change_answer = |id| {
            call_count.set(call_count.get() + 1);
            build_answer(if id == 0 { call_count.get() } else { id })
        };
        for copy_count in [3, 4] {
            assert_eq!(is_removal_accepted(copy_count, fail_node).await, copy_count == 3);
            assert_eq!(is_removal_accepted(copy_count, change_answer).await, copy_count == 3);
        }
    }
}
