//! J5: checks that enough other copies remain, before a node is removed or wiped.
//!
//! A *round* learns the ledger's size from a quorum, and has the remaining nodes read their copies up to it.
//! A node continues where its previous round ended, unless it has restarted or found damage since.

use std::ops::Range;
use std::time::{Duration, Instant};

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use nuvale_operator_rules::HistoryChallenge;
use nuvale_types::{ArchiveId, Committee, Digest, NodeId, generate_random_bytes};

use crate::client::Node;
use crate::{Client, Error};

/// After a round of this length, too little is unread to be worth another before the final one.
const SHORT_ROUND_DURATION: Duration = Duration::from_secs(10);
/// The rounds no longer converge if one takes this share of the previous one's time.
const MAX_ROUND_RATIO: f64 = 0.9;

/// The checks of `nuvale wipe`, for the host key of any node or for an operator's key. A refusal is
/// [`Error::IncompleteCopy`].
pub struct WipeCheck {
    check: CopyCheck,
    node_id: NodeId,
    archive_id: Option<ArchiveId>,
    /// The positions that the copy is known to lack.
    gaps: Vec<Range<u64>>,
}

impl WipeCheck {
    /// `archive_id` is that of the copy that is to be erased.
    pub fn new(client: &Client, node_id: NodeId, archive_id: Option<ArchiveId>) -> Self {
        Self { check: CopyCheck::new(client), node_id, archive_id, gaps: Vec::new() }
    }

    /// `is_running` says whether the node runs on the copy that is to be erased. Otherwise that copy may
    /// hold any entry that the others have lost.
    pub async fn update_own_gaps(&mut self, is_running: bool) {
        self.gaps.clear();
        // The known epochs may lack the recovery.
        if is_running && self.check.fetch_certified_size(Some(self.node_id)).await.is_ok() {
            self.gaps = self.check.fetch_gaps(self.node_id).await;
        }
    }

    /// Takes as long as the other nodes need to read their whole copies. The node may run meanwhile.
    pub async fn verify_other_copies(&self) -> Result<(), Error> {
        repeat_until_short(|| self.confirm_other_copies()).await
    }

    /// Permits the wipe if the node has been unable to run since before this call.
    pub async fn confirm_other_copies(&self) -> Result<(), Error> {
        let (committee, size) = self.check.fetch_certified_size(Some(self.node_id)).await?;
        let mut challenge =
            HistoryChallenge::for_wipe(committee.configuration(), self.node_id, self.archive_id);
        challenge.record_departing_gaps(self.node_id, self.gaps.clone());
        self.check.collect_answers(challenge, size).await
    }
}

impl Client {
    pub(crate) async fn check_removal(&self, challenge: &HistoryChallenge) -> Result<(), Error> {
        let check = CopyCheck::new(self);
        let run_round = || async {
            let (_, size) = check.fetch_certified_size(None).await?;
            let mut challenge = challenge.clone();
            for node_id in challenge.list_departing_ids() {
                challenge.record_departing_gaps(node_id, check.fetch_gaps(node_id).await);
            }
            check.collect_answers(challenge, size).await
        };
        repeat_until_short(run_round).await?;
        // The answers of a long round are hours apart, so they need not have held at one time.
        run_round().await
    }
}

async fn repeat_until_short<Round: Future<Output = Result<(), Error>>>(
    run_round: impl Fn() -> Round,
) -> Result<(), Error> {
    let mut max_duration = Duration::MAX;
    loop {
        let start = Instant::now();
        run_round().await?;
        if !(SHORT_ROUND_DURATION..max_duration).contains(&start.elapsed()) {
            return Ok(());
        }
        max_duration = start.elapsed().mul_f64(MAX_ROUND_RATIO);
    }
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

    /// Empty if the node does not answer, and on a ledger without a recovery, which has lost nothing.
    async fn fetch_gaps(&self, node_id: NodeId) -> Vec<Range<u64>> {
        let epochs = self.client.cluster().get_epochs();
        if !epochs.proofs().iter().any(|proof| proof.certificate.header.is_recovery()) {
            return Vec::new();
        }
        self.client
            .retry_on_node(node_id, Node::fetch_gaps)
            .await
            .ok()
            .flatten()
            .unwrap_or_default()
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

    /// Stops at the first answers that suffice.
    async fn collect_answers(
        &self,
        mut challenge: HistoryChallenge,
        size: u64,
    ) -> Result<(), Error> {
        let verify_copy =
            |&id| self.client.challenge_verified_copy(id, self.nonce, size).map(move |it| (id, it));
        let mut requests =
            FuturesUnordered::from_iter(challenge.remaining_ids().iter().map(verify_copy));
        let mut failures = String::new();
        while let Err(error) = challenge.check_copies() {
            let Some((node_id, result)) = requests.next().await else {
                return Err(Error::IncompleteCopy(format!("{error}{failures}")));
            };
            match result.map(|answer| challenge.record_answer(node_id, answer)) {
                Ok(Ok(())) => {}
                Ok(Err(error)) => failures += &format!("\n  {error}"),
                Err(error) => failures += &format!("\n  {error}"),
            }
        }
        Ok(())
    }
}
