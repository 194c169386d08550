//! Queues any number of keyed entries, and gives up on the remaining ones in an outage.

use std::collections::VecDeque;

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::task::unconstrained;

use crate::AppendError;

/// Returns one outcome per entry. `queue_entry` resolves to the pending outcome once the entry is queued.
pub(super) async fn append_entries<Entry, Queued, Committed: Clone>(
    entries: impl IntoIterator<Item = Entry>,
    mut queue_entry: impl FnMut(Entry) -> Queued,
) -> Vec<Result<Committed, AppendError>>
where
    Queued: Future<Output = BoxFuture<'static, Result<Committed, AppendError>>>,
{
    let (mut pending, mut outcomes, mut failure) = (VecDeque::new(), Vec::new(), None);
    for entry in entries {
        if let Some(failure) = &failure {
            outcomes.push(Result::clone(failure));
            continue;
        }
        pending.push_back(queue_entry(entry).await);
        while let Some(outcome) =
            pending.front_mut().and_then(|it| unconstrained(it).now_or_never())
        {
            failure = matches!(outcome, Err(AppendError::Unknown(_))).then(|| outcome.clone());
            outcomes.push(outcome);
            pending.pop_front();
        }
        // Only some keys may time out, such as those whose entries are in an unreachable archive.
        if failure.is_some() {
            for outcome in pending.drain(..) {
                let outcome = outcome.await;
                failure = failure.filter(|_| outcome.is_err());
                outcomes.push(outcome);
            }
        }
    }
    for outcome in pending {
        outcomes.push(outcome.await);
    }
    outcomes
}

#[cfg(test)]
mod tests {
    use std::future::ready;
    use std::time::Duration;

    use tokio::time::sleep;

    use super::*;
    use crate::Error;

    /// Queues one entry per second. Those at `failing_indexes` time out after 10.5 s, and the others commit at once.
    async fn count_commits_and_attempts(failing_indexes: std::ops::Range<u64>) -> (usize, u64) {
        let mut attempt_count = 0;
        let queue_entry = |index| {
            attempt_count += 1;
            let is_failing = failing_indexes.contains(&index);
            sleep(Duration::from_secs(1)).map(move |()| match is_failing {
                true => sleep(Duration::from_millis(10_500))
                    .map(|()| Err(AppendError::Unknown(Error::Shutdown)))
                    .boxed(),
                false => ready(Ok(())).boxed(),
            })
        };
        let outcomes = append_entries(0..100, queue_entry).await;
        assert_eq!(outcomes.len(), 100);
        (outcomes.iter().flatten().count(), attempt_count)
    }

    #[tokio::test(start_paused = true)]
    async fn consecutive_timeouts_abandon_no_entry_while_later_ones_commit() {
        assert_eq!(count_commits_and_attempts(3..5).await, (98, 100));
    }

    #[tokio::test(start_paused = true)]
    async fn an_outage_ends_the_attempts_after_one_timeout() {
        assert_eq!(count_commits_and_attempts(3..100).await, (3, 15));
    }
}
