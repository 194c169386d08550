//! Honest nodes give equal answers about one prefix, so the client accepts the one that `max_faulty + 1` give.

use nuvale_types::{NodeId, Quorums};

use super::confirmations::AnswerLength;
use crate::client::Node;
use crate::{Client, Error, NodeError};

impl Client {
    /// Returns the first answer that `max_faulty + 1` current voters have given.
    pub(crate) async fn ask_until_agreement<
        T: PartialEq,
        Attempt: Future<Output = Result<T, NodeError>>,
    >(
        &self,
        attempt: impl Fn(Node) -> Attempt,
    ) -> Result<T, Error> {
        self.ask_until_count_agrees(|quorums| quorums.max_faulty + 1, attempt).await
    }

    /// Returns the first answer that `get_required_count` voting nodes have given.
    pub(crate) async fn ask_until_count_agrees<
        T: PartialEq,
        Attempt: Future<Output = Result<T, NodeError>>,
    >(
        &self,
        get_required_count: fn(Quorums) -> usize,
        attempt: impl Fn(Node) -> Attempt,
    ) -> Result<T, Error> {
        loop {
            let committee = self.cluster().get_committee();
            let answer = self.collect_equal_answers(get_required_count, &attempt);
            match self.require_current_voters(&committee, answer).await {
                Err(error @ Error::Fork(_)) => return Err(error),
                Err(_) if self.cluster().get_committee().epoch() > committee.epoch() => {}
                result => return result,
            }
        }
    }

    async fn collect_equal_answers<T: PartialEq, Attempt: Future<Output = Result<T, NodeError>>>(
        &self,
        get_required_count: fn(Quorums) -> usize,
        attempt: impl Fn(Node) -> Attempt,
    ) -> Result<T, Error> {
        let required_count = get_required_count(self.cluster().get_committee().quorums());
        let mut answers = Vec::<(NodeId, T)>::new();
        let record_answer = |node_id, answer| {
            let equal = answers.iter().filter(|(_, other)| *other == answer);
            let node_ids = equal.map(|(id, _)| *id).chain([node_id]).collect();
            answers.push((node_id, answer));
            node_ids
        };
        self.collect_confirmations(
            None,
            AnswerLength::Short,
            required_count,
            attempt,
            record_answer,
        )
        .await?;
        let (_, answer) = answers.pop().expect("required_count is above 0");
        for (node_id, _) in answers.iter().filter(|(_, other)| *other != answer) {
            tracing::warn!(%node_id, "the node's answer differs from the others'");
            self.cluster().count_verification_error();
        }
        Ok(answer)
    }
}
