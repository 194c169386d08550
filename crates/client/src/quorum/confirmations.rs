//! Asks as few nodes as possible for an answer that several of them must confirm.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryFutureExt};
use nuvale_flow::get_max_transfer_duration;
use nuvale_types::{Committee, NodeId};
use tokio::sync::mpsc;

use crate::client::Node;
use crate::clock::read_time;
use crate::{Client, Error, NodeError};

#[cfg(test)]
mod tests;

/// How long the nodes that were asked may take before further ones are probed, within the retry budget.
pub(crate) const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum AnswerLength {
    /// Received bytes are no progress: they are padding, or belong to other responses.
    Short,
    /// A page, for example. A node that is sending is not replaced, because a second copy would share the link.
    Long,
}

impl Client {
    /// Like [`Client::collect_answers`], and starts again if a new epoch may have removed the nodes that it asked.
    pub(crate) async fn confirm_with_other_nodes<
        T,
        Attempt: Future<Output = Result<T, NodeError>>,
    >(
        &self,
        origin: NodeId,
        length: AnswerLength,
        attempt: impl Fn(Node) -> Attempt,
        mut record_answer: impl FnMut(NodeId, T),
    ) -> Result<(), Error> {
        loop {
            let epoch = self.cluster().get_committee().epoch();
            match self.collect_answers(Some(origin), length, &attempt, &mut record_answer).await {
                Err(error @ Error::Fork(_)) => return Err(error),
                Err(_) if self.cluster().get_committee().epoch() > epoch => {}
                result => return result,
            }
        }
    }

    /// Records answers until `max_faulty + 1` current voters have answered, so that one of them is honest.
    /// `origin` has answered already. Fails if the voters have changed, which the client then knows.
    pub(crate) async fn collect_answers<T, Attempt: Future<Output = Result<T, NodeError>>>(
        &self,
        origin: Option<NodeId>,
        length: AnswerLength,
        attempt: impl Fn(Node) -> Attempt,
        record_answer: impl FnMut(NodeId, T),
    ) -> Result<(), Error> {
        let committee = self.cluster().get_committee();
        let answers = self.poll_known_voters(origin, length, attempt, record_answer);
        self.require_current_voters(&committee, answers).await
    }

    /// Like [`Client::collect_answers`] in an epoch that may have ended, so none of the answers need be honest.
    pub(crate) async fn poll_known_voters<T, Attempt: Future<Output = Result<T, NodeError>>>(
        &self,
        origin: Option<NodeId>,
        length: AnswerLength,
        attempt: impl Fn(Node) -> Attempt,
        mut record_answer: impl FnMut(NodeId, T),
    ) -> Result<(), Error> {
        let (committee, mut node_ids) = (self.cluster().get_committee(), Vec::new());
        let required_count = count_required_answers(&committee, origin);
        let record_answer = |node_id, answer| {
            record_answer(node_id, answer);
            node_ids.push(node_id);
            node_ids.clone()
        };
        self.collect_confirmations(origin, length, required_count, attempt, record_answer).await
    }

    /// Like [`Client::poll_known_voters`], and asks all voters at once, so that the faulty ones cannot delay it.
    /// Returns early if too many requests fail.
    pub(crate) async fn probe_all_voters<T, Attempt: Future<Output = Result<T, NodeError>>>(
        &self,
        origin: NodeId,
        attempt: impl Fn(Node) -> Attempt,
    ) {
        let committee = self.cluster().get_committee();
        let voters = committee.configuration().nodes.iter().filter(|voter| voter.id != origin);
        let mut requests: FuturesUnordered<_> =
            voters.map(|voter| self.retry_on_node(voter.id, &attempt)).collect();
        let mut missing_count = count_required_answers(&committee, Some(origin));
        while (1..=requests.len()).contains(&missing_count) {
            missing_count -= usize::from(requests.next().await.is_some_and(|it| it.is_ok()));
        }
        self.close_surplus_channels_later();
    }

    /// The nodes that [`Client::collect_answers`] would ask first. Returns `None` if `committee` has been replaced.
    pub(crate) fn select_witnesses(
        &self,
        committee: &Committee,
        origin: NodeId,
    ) -> Option<Vec<NodeId>> {
        let mut node_ids = self.list_confirming_nodes(Some(origin), |_| Duration::ZERO);
        node_ids.truncate(count_required_answers(committee, Some(origin)));
        (self.cluster().get_committee().epoch() == committee.epoch()).then_some(node_ids)
    }

    /// Asks voting nodes other than `origin` until `required_count` of them agree. `record_answer`
    /// returns all nodes that agree with the new answer.
    pub(crate) async fn collect_confirmations<T, Attempt: Future<Output = Result<T, NodeError>>>(
        &self,
        origin: Option<NodeId>,
        length: AnswerLength,
        required_count: usize,
        attempt: impl Fn(Node) -> Attempt,
        record_answer: impl FnMut(NodeId, T) -> Vec<NodeId>,
    ) -> Result<(), Error> {
        let candidates = self.list_confirming_nodes(origin, |_| Duration::ZERO);
        self.ask_candidates(candidates, length, required_count, attempt, record_answer)
            .await
            .map(drop)
    }

    /// Like [`Client::collect_confirmations`], in the order of `candidates`. Returns the nodes that agree.
    pub(super) async fn ask_candidates<T, Attempt: Future<Output = Result<T, NodeError>>>(
        &self,
        candidates: Vec<NodeId>,
        length: AnswerLength,
        required_count: usize,
        attempt: impl Fn(Node) -> Attempt,
        mut record_answer: impl FnMut(NodeId, T) -> Vec<NodeId>,
    ) -> Result<Vec<NodeId>, Error> {
        let (failure_sender, mut failed_nodes) = mpsc::unbounded_channel();
        let (attempt, failure_sender) = (&attempt, &failure_sender);
        let ask_node = |node_id| async move {
            let report_failure =
                move |error: &NodeError| _ = failure_sender.send((node_id, error.clone()));
            let attempt = |node| attempt(node).inspect_err(report_failure);
            (node_id, self.retry_on_node(node_id, attempt).await)
        };
        let mut candidates = candidates.into_iter().peekable();
        let (mut requests, mut last_error) = (FuturesUnordered::new(), Error::NoAgreement);
        // A node that has failed is retried, and no longer counted on.
        let (mut awaited_nodes, mut agreeing_nodes) = (BTreeSet::new(), Vec::new());
        // The timeouts of unreachable nodes can end the wait just before those of nodes that state a cause.
        let (mut stated_errors, mut refusal_count) = (BTreeMap::new(), 0);
        let max_faulty = self.cluster().get_committee().quorums().max_faulty;
        let is_key_new = self.may_key_be_new();
        let mut timeout = Box::pin(tokio::time::sleep(CONFIRMATION_TIMEOUT));
        let transfer_deadline = read_time() + get_max_transfer_duration(self.0.options.timeout);
        while let missing_count @ 1.. = required_count - agreeing_nodes.len() {
            if requests.len() + candidates.len() < missing_count {
                return Err(stated_errors
                    .into_values()
                    .fold(last_error, |error, stated| select_error(stated, error)));
            }
            for node_id in
                candidates.by_ref().take(missing_count.saturating_sub(awaited_nodes.len()))
            {
                awaited_nodes.insert(node_id);
                requests.push(ask_node(node_id));
            }
            tokio::select! {
                biased;
                Some((node_id, result)) = requests.next() => {
                    awaited_nodes.remove(&node_id);
                    stated_errors.remove(&node_id);
                    match result.map(|answer| record_answer(node_id, answer)) {
                        Ok(node_ids) => agreeing_nodes = std::cmp::max_by_key(agreeing_nodes, node_ids, Vec::len),
                        Err(error @ Error::Fork(_)) => return Err(error),
                        Err(error) if is_key_new && self.is_confirmed_key_refusal(&error) => return Err(error),
                        // A caller takes a refusal for a verdict, so the faulty nodes alone must not cause one.
                        Err(Error::Refused { .. }) if refusal_count < max_faulty => refusal_count += 1,
                        Err(error) => last_error = select_error(last_error, error),
                    }
                }
                Some((node_id, error)) = failed_nodes.recv() => {
                    if matches!(error, NodeError::Unavailable(_)) {
                        stated_errors.insert(node_id, self.build_timeout_error(node_id, error));
                    }
                    awaited_nodes.remove(&node_id);
                    continue;
                }
                () = &mut timeout => {
                    let is_sending = |id: &&NodeId| length == AnswerLength::Long && read_time() < transfer_deadline && self.is_receiving_from(**id);
                    let probe_count = missing_count.saturating_sub(awaited_nodes.iter().filter(is_sending).count());
                    let has_budget = |id: &NodeId| self.cluster().health().try_take_retry(*id, read_time());
                    for node_id in std::iter::from_fn(|| candidates.next_if(has_budget)).take(probe_count) {
                        awaited_nodes.insert(node_id);
                        requests.push(ask_node(node_id));
                    }
                }
            }
            timeout.set(tokio::time::sleep(CONFIRMATION_TIMEOUT));
        }
        // The next confirmation does not ask these nodes, so each probe would leave an idle connection.
        awaited_nodes
            .into_iter()
            .for_each(|node_id| self.0.connections.discard_connection(node_id));
        self.0.confirmation.lock().responsive_nodes.clone_from(&agreeing_nodes);
        Ok(agreeing_nodes)
    }

    /// The voting nodes other than `origin`: the responsive ones, then those from `origin` or the client's
    /// default node on. Slow ones, and those in which any client of the process has found a fault, come last.
    /// Apart from those, a lower result of `get_delay` takes precedence.
    pub(super) fn list_confirming_nodes(
        &self,
        origin: Option<NodeId>,
        get_delay: impl Fn(NodeId) -> Duration,
    ) -> Vec<NodeId> {
        let (committee, health, now) =
            (self.cluster().get_committee(), self.cluster().health(), read_time());
        let voters = &committee.configuration().nodes;
        let default_index = self.0.router.get_default_index(self.get_client_id(), voters.len());
        let first_id = origin.unwrap_or(voters[default_index].id);
        let mut node_ids = Vec::from_iter(voters.iter().map(|node| node.id));
        node_ids.retain(|&node_id| Some(node_id) != origin);
        let slow_nodes = self.0.router.list_slow_nodes(now);
        let responsive_nodes = &self.0.confirmation.lock().responsive_nodes;
        node_ids.sort_by_cached_key(|id| {
            let is_avoided = (health.has_fault(*id, now), slow_nodes.contains(id));
            (is_avoided, get_delay(*id), !responsive_nodes.contains(id), *id < first_id)
        });
        node_ids
    }
}

/// How many voting nodes must answer besides `origin`. `max_faulty` bounds the faults of the voting nodes alone.
fn count_required_answers(committee: &Committee, origin: Option<NodeId>) -> usize {
    let has_voter_answered = origin.is_some_and(|origin| committee.get_voter(origin).is_ok());
    committee.quorums().max_faulty + usize::from(!has_voter_answered)
}

/// Returns `later`, unless that would replace a node's stated cause with a lack of responses.
fn select_error(earlier: Error, later: Error) -> Error {
    let (Error::Timeout { cause: earlier_cause, .. }, Error::Timeout { cause, .. }) =
        (&earlier, &later)
    else {
        return later;
    };
    match (&**earlier_cause, &**cause) {
        (NodeError::Unavailable(_), NodeError::Connection(_) | NodeError::Timeout) => earlier,
        _ => later,
    }
}
