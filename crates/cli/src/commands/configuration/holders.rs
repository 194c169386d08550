//! J5: refuses to remove a node while too few of the others hold the whole history.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::ensure;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use nuvale_client::{ChallengeAnswer, Client};
use nuvale_types::{Committee, Configuration, Digest, NodeId, generate_random_bytes};

/// Challenges the remaining nodes until `min_count`, by default `max_faulty + 1`, agree.
pub async fn check_history_holders(
    client: &Client,
    current: &Committee,
    next: &Configuration,
    size: u64,
    min_count: Option<usize>,
) -> anyhow::Result<()> {
    let node_ids = current.configuration().iter_all_nodes().map(|node| node.id);
    let (remaining, removed): (Vec<_>, Vec<_>) =
        node_ids.partition(|id| next.iter_all_nodes().any(|node| node.id == *id));
    let min_count = min_count.unwrap_or(next.get_quorums().max_faulty + 1);
    if removed.is_empty() {
        return Ok(());
    }
    let nonce = Digest(generate_random_bytes());
    let challenge = async |node_id| (node_id, client.challenge_history(node_id, nonce, size).await);
    let mut requests: FuturesUnordered<_> = remaining.into_iter().map(challenge).collect();
    let (mut answers, mut failures) = (BTreeMap::new(), String::new());
    while count_holders(&answers) < min_count
        && let Some((node_id, result)) = requests.next().await
    {
        match result {
            Ok(answer) => drop(answers.insert(node_id, answer)),
            Err(error) => failures += &format!("\n  {error}"),
        }
    }
    let count = count_holders(&answers);
    ensure!(
        count >= min_count,
        "the remaining nodes hold {count} independent copies of the whole history, and the removal \
         needs {min_count}; nodes {:?} answered the challenge, and those that share an archive count \
         once. Wait until `nuvale status` shows no missing history, or pass --min-history-copies{failures}",
        answers.keys().map(|node_id| node_id.0).collect::<Vec<_>>()
    );
    Ok(())
}

/// The most distinct storages that gave one answer.
fn count_holders(answers: &BTreeMap<NodeId, ChallengeAnswer>) -> usize {
    let mut storages = BTreeMap::<_, BTreeSet<_>>::new();
    for (node_id, ChallengeAnswer { digest, archive_id }) in answers {
        storages.entry(digest).or_default().insert(archive_id.ok_or(node_id));
    }
    storages.values().map(BTreeSet::len).max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wrong_answer_does_not_count_and_a_shared_archive_counts_once() {
        let answers = [(1, None), (1, None), (2, None), (1, Some(7)), (1, Some(7)), (1, Some(8))];
        let answers = answers.map(|(digest, archive_id)| ChallengeAnswer {
            digest: Digest([digest; 32]),
            archive_id: archive_id.map(|byte| Digest([byte; 32])),
        });
        assert_eq!(count_holders(&(0..).map(NodeId).zip(answers).collect()), 4);
    }
}
