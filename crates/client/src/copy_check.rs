//! J5: checks that enough other copies remain, before a node is removed or wiped.
//!
//! A *round* learns the ledger's size from a quorum, and has the remaining nodes read their copies up to it.
//! A node continues where its previous round ended, unless it has found damage since.

use std::future::ready;
use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use nuvale_operator_rules::{HistoryChallenge, KeyIndexCheck};
use nuvale_types::{ArchiveId, Committee, Digest, NodeId, generate_random_bytes};
use tokio::sync::OnceCell;
use tokio::time::Instant;

use crate::client::Node;
use crate::{ChallengeAnswer, Client, Error};

/// After a round of this length, too little is unread to be worth another before the final one.
const SHORT_ROUND_DURATION: Duration = Duration::from_secs(10);
/// The rounds no longer converge if one takes this share of the previous one's time.
const MAX_ROUND_RATIO: f64 = 0.9;

/// The positions that a node lacks.
type Gaps = Vec<Range<u64>>;

/// The checks of `nuvale wipe`, for the host key of any node or for an operator's key. A refusal is
/// [`Error::IncompleteCopy`].
pub struct WipeCheck {
    check: CopyCheck,
    node_id: NodeId,
    archive_id: Option<ArchiveId>,
    /// Of the copy that is to be erased, as known in the last round of its verification.
    gaps: Gaps,
}

impl WipeCheck {
    /// `archive_id` is that of the copy that is to be erased.
    pub fn new(client: &Client, node_id: NodeId, archive_id: Option<ArchiveId>) -> Self {
        Self { check: CopyCheck::new(client), node_id, archive_id, gaps: Vec::new() }
    }

    /// Takes as long as the other nodes need to read their whole copies. `is_running` returns whether the
    /// node runs on the copy that is to be erased. Otherwise that copy may hold any entry that they have lost.
    pub async fn verify_other_copies(
        &mut self,
        is_running: impl Fn() -> bool,
    ) -> Result<(), Error> {
        let fetch_gaps = |node_id| match is_running() {
            true => self.check.fetch_gaps(node_id).left_future(),
            false => ready(Vec::new()).right_future(),
        };
        let mut gaps = repeat_until_short(|| self.run_round(fetch_gaps)).await?;
        self.gaps = gaps.pop().unwrap_or_default();
        Ok(())
    }

    /// Permits the wipe if the node has been unable to run since before this call.
    pub async fn confirm_other_copies(&self) -> Result<(), Error> {
        self.run_round(|_| ready(self.gaps.clone())).await.map(drop)
    }

    async fn run_round<Request: Future<Output = Gaps>>(
        &self,
        fetch_gaps: impl Fn(NodeId) -> Request,
    ) -> Result<Vec<Gaps>, Error> {
        let (committee, size) = self.check.fetch_certified_size(Some(self.node_id)).await?;
        // Before the reads, which can take days. A further round follows a long one.
        let index_check = KeyIndexCheck::for_wipe(committee.configuration(), self.node_id);
        (self.check.client.check_key_indexes(&committee, index_check).await)
            .map_err(Error::IncompleteCopy)?;
        let challenge =
            HistoryChallenge::for_wipe(committee.configuration(), self.node_id, self.archive_id);
        collect_answers(challenge, |id| self.check.verify_copy(id, size), fetch_gaps).await
    }
}

impl Client {
    pub(crate) async fn check_removal(&self, challenge: &HistoryChallenge) -> Result<(), Error> {
        let check = &CopyCheck::new(self);
        run_removal_rounds(|| async {
            let (_, size) = check.fetch_certified_size(None).await?;
            let verify_copy = move |node_id| check.verify_copy(node_id, size);
            collect_answers(challenge.clone(), verify_copy, |id| check.fetch_gaps(id)).await
        })
        .await
    }
}

/// The answers of a long round are hours apart, so they need not have held at one time.
async fn run_removal_rounds<T, Round: Future<Output = Result<T, Error>>>(
    run_round: impl Fn() -> Round,
) -> Result<(), Error> {
    run_round().await?;
    repeat_until_short(run_round).await.map(drop)
}

/// Returns the result of the last round.
async fn repeat_until_short<T, Round: Future<Output = Result<T, Error>>>(
    run_round: impl Fn() -> Round,
) -> Result<T, Error> {
    let mut max_duration = Duration::MAX;
    loop {
        let start = Instant::now();
        let result = run_round().await?;
        if !(SHORT_ROUND_DURATION..max_duration).contains(&start.elapsed()) {
            return Ok(result);
        }
        max_duration = start.elapsed().mul_f64(MAX_ROUND_RATIO);
    }
}

/// Stops at the first answers that suffice. Only an answer with a gap makes it call `fetch_gaps`, which takes
/// the whole timeout for a node that is down. Returns the results of those calls, one per departing node.
async fn collect_answers<Verification, Request>(
    mut challenge: HistoryChallenge,
    verify_copy: impl Fn(NodeId) -> Verification,
    fetch_gaps: impl Fn(NodeId) -> Request,
) -> Result<Vec<Gaps>, Error>
where
    Verification: Future<Output = Result<ChallengeAnswer, Error>>,
    Request: Future<Output = Gaps>,
{
    let (departing_ids, departing_gaps) = (challenge.list_departing_ids(), OnceCell::new());
    let fetch_all_gaps =
        || join_all(Vec::from_iter(departing_ids.iter().copied().map(&fetch_gaps)));
    let mut requests = FuturesUnordered::new();
    for &node_id in challenge.remaining_ids() {
        let (verification, departing_gaps) = (verify_copy(node_id), &departing_gaps);
        requests.push(async move {
            let result = verification.await;
            if result.as_ref().is_ok_and(|answer| !answer.gaps.is_empty()) {
                departing_gaps.get_or_init(fetch_all_gaps).await;
            }
            (node_id, result)
        });
    }
    let mut failures = String::new();
    while let Err(error) = challenge.check_copies() {
        let Some((node_id, result)) = requests.next().await else {
            return Err(Error::IncompleteCopy(format!("{error}{failures}")));
        };
        for (id, gaps) in departing_ids.iter().zip(departing_gaps.get().into_iter().flatten()) {
            challenge.record_departing_gaps(*id, gaps.clone());
        }
        match result.map(|answer| challenge.record_answer(node_id, answer)) {
            Ok(Ok(())) => {}
            Ok(Err(error)) => failures += &format!("\n  {error}"),
            Err(error) => failures += &format!("\n  {error}"),
        }
    }
    Ok(departing_gaps.get().cloned().unwrap_or_default())
}

struct CopyCheck {
    client: Client,
    /// Of all rounds, so that the nodes continue their reads.
    nonce: Digest,
}

impl CopyCheck {
    fn new(client: &Client) -> Self {
        Self { client: client.clone(), nonce: Digest(generate_random_bytes()) }
    }

    async fn verify_copy(&self, node_id: NodeId, size: u64) -> Result<ChallengeAnswer, Error> {
        self.client.challenge_verified_copy(node_id, self.nonce, size).await
    }

    /// Empty if the node does not answer, or fetches history.
    async fn fetch_gaps(&self, node_id: NodeId) -> Gaps {
        let result = self.client.retry_on_node(node_id, Node::fetch_gaps).await;
        result.ok().flatten().unwrap_or_default()
    }

    /// The highest size of a quorum of the newest epoch that votes without `excluded_id`. Every acknowledged
    /// entry is below it, or is in the log of one of those nodes that is honest.
    async fn fetch_certified_size(
        &self,
        excluded_id: Option<NodeId>,
    ) -> Result<(Committee, u64), Error> {
        let client = &self.client;
        loop {
            let committee = client.cluster().get_committee();
            let voter_ids = committee.configuration().nodes.iter().map(|node| node.id);
            let mut requests: FuturesUnordered<_> = (voter_ids
                .filter(|id| Some(*id) != excluded_id))
            .map(|id| client.retry_on_node(id, Node::fetch_voter_size))
            .collect();
            let (quorum, mut sizes, mut failures) =
                (committee.quorums().quorum, vec![], String::new());
            while sizes.len() < quorum
                && let Some(result) = requests.next().await
            {
                match result {
                    Ok(size) => sizes.push(size),
                    Err(error @ Error::Fork(_)) => return Err(error),
                    Err(error) => failures += &format!("\n  {error}"),
                }
            }
            if client.cluster().get_committee().epoch() > committee.epoch() {
                continue;
            }
            let count = sizes.len();
            return match sizes.into_iter().max().filter(|_| count == quorum) {
                Some(size) => {
                    // C9: only removed nodes may have the last entries of the previous epoch so far.
                    let size = size.max(committee.genesis_block().checkpoint.size);
                    Ok((Committee::clone(&committee), size))
                }
                None => Err(Error::IncompleteCopy(format!(
                    "{count} of the other nodes vote, expected a quorum of {quorum}{failures}"
                ))),
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use nuvale_types::fixtures::build_configuration;

    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    /// Nodes 0 to 3 remain, and two copies are required.
    fn build_challenge() -> HistoryChallenge {
        HistoryChallenge::for_removal(&build_configuration(5, 1), &build_configuration(4, 1))
            .unwrap()
    }

    fn build_answer(archive_byte: u8) -> Result<ChallengeAnswer, Error> {
        let instance_id = Some(Digest([archive_byte; 32]));
        let archive_id = Some(ArchiveId { instance_id, bucket_and_url: None });
        Ok(ChallengeAnswer { digest: Digest::ZERO, archive_id, gaps: Vec::new() })
    }

    /// Node 0 answers at once, and with `later_answer` once node 1 has read its copy in the round
    /// `slow_round_index`. Node 2 has a copy if `has_spare_copy`, which takes it as long as node 1.
    async fn is_removal_accepted(
        slow_round_index: usize,
        has_spare_copy: bool,
        later_answer: fn() -> Result<ChallengeAnswer, Error>,
    ) -> bool {
        let round_count = Cell::new(0);
        let run_round = || {
            let index = round_count.replace(round_count.get() + 1);
            let verify_copy = move |node_id: NodeId| async move {
                if node_id.0 > 0 && index == slow_round_index {
                    tokio::time::sleep(HOUR).await;
                }
                match node_id.0 {
                    0 if index > slow_round_index => later_answer(),
                    2 if has_spare_copy => build_answer(2),
                    id @ 0..2 => build_answer(id as u8),
                    _ => Err(Error::Shutdown),
                }
            };
            collect_answers(build_challenge(), verify_copy, |_| ready(Vec::new()))
        };
        run_removal_rounds(run_round).await.is_ok()
    }

    /// A later round is slow if its node has restarted.
    #[tokio::test(start_paused = true)]
    async fn a_removal_counts_only_answers_that_hold_at_one_time() {
        for index in [0, 1] {
            assert!(is_removal_accepted(index, false, || build_answer(0)).await);
            assert!(is_removal_accepted(index, false, || build_answer(10)).await);
            let changed_digest =
                || Ok(ChallengeAnswer { digest: Digest([1; 32]), ..build_answer(0)? });
            for later_answer in [|| Err(Error::Shutdown), || build_answer(1), changed_digest] {
                assert!(!is_removal_accepted(index, false, later_answer).await, "round {index}");
                assert!(is_removal_accepted(index, true, later_answer).await, "round {index}");
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_false_gap_does_not_make_a_round_wait_for_a_departing_node() {
        let verify_copy = |node_id: NodeId| async move {
            tokio::time::sleep(Duration::from_millis(node_id.0.into())).await;
            let gaps = Vec::from_iter((node_id.0 == 0).then_some(0..1));
            Ok(ChallengeAnswer { gaps, ..build_answer(node_id.0 as u8)? })
        };
        let round = collect_answers(build_challenge(), verify_copy, |_| std::future::pending());
        tokio::time::timeout(HOUR, round).await.unwrap().unwrap();
    }
}
