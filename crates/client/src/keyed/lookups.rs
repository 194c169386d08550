//! Asks the voters of one epoch for the last uses of idempotency keys.
//!
//! The epoch need not be current. A submission names it and is otherwise invalid, and a use comes with its entry.

use bytes::Bytes;
use nuvale_api::{encode_hashes, proto};
use nuvale_flow::limits::{CATCH_UP_WAIT, LOOKUP_RETRY_DELAY};
use nuvale_flow::{KeyAnswer, KeyTally, LookupKind, get_min_read_size};
use nuvale_types::envelope::{KeyDigest, MAX_LOOKUP_KEYS};
use nuvale_types::{Committee, Position};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::shared::SharedQueue;
use crate::admission::AdmissionVerdict;
use crate::client::Node;
use crate::clock::read_time;
use crate::quorum::{CONFIRMATION_TIMEOUT, QuorumAccess};
use crate::{Client, Error, NodeError};

/// Performs a `KeyAction::LookUp`.
pub(super) async fn run_lookup(
    queue: &SharedQueue,
    lookup_id: u64,
    kind: LookupKind,
    digests: Vec<KeyDigest>,
) {
    let client = &queue.client;
    let record_failure = |error| *queue.failure.lock() = Some(error);
    let handle_answer = |tally: &KeyTally| {
        let is_finished = queue.record_progress(|queue| queue.handle_answer(lookup_id, tally));
        is_finished.unwrap_or(true)
    };
    let lookup = async {
        let min_size = match kind {
            LookupKind::Confirmed => Box::pin(client.confirm_ledger_size()).await?,
            LookupKind::Minimal | LookupKind::Exhaustive => 0,
        };
        client.collect_key_answers(&digests, min_size, handle_answer, record_failure).await
    };
    match lookup.await {
        Ok(tally) => {
            if tally.find_verdict(0).is_some() {
                *queue.failure.lock() = None;
            }
        }
        Err(error) => {
            let is_permanent = !matches!(
                error,
                Error::Timeout { .. } | Error::NoAgreement | Error::UnknownNode(_)
            );
            let end_lookup = |it: &mut nuvale_flow::KeyQueue<_, _>| {
                it.handle_lookup_end(lookup_id, is_permanent, read_time())
            };
            queue.update_queue(&mut || error.clone(), end_lookup);
            if matches!(error, Error::Timeout { .. }) {
                record_failure(error);
            }
        }
    }
}

impl Client {
    /// Whether this member has committed each of `keys`. That is true for every key that was acknowledged before
    /// the call, within the retention period.
    pub async fn find_committed_keys(
        &self,
        keys: impl IntoIterator<Item = String>,
    ) -> Result<Vec<bool>, Error> {
        let member_id = self.get_member_id().await?;
        let digests =
            Vec::from_iter(keys.into_iter().map(|key| KeyDigest::compute(member_id, &key)));
        Ok(self.find_repeated_keys(&digests).await?.iter().map(Option::is_some).collect())
    }

    /// Returns the result of `check`, which an input needs only if it has a new key. If that is slow, as without a
    /// quorum, it returns `None` once `max_faulty + 1` nodes have found each of the input's keys.
    pub async fn check_unless_repeated<T, Keys: Iterator<Item = String>>(
        &self,
        list_keys: impl FnOnce() -> Keys,
        check: impl Future<Output = T>,
    ) -> Option<T> {
        let find_all_keys = async {
            sleep(CONFIRMATION_TIMEOUT).await;
            self.cluster().get_committee().find_keyed_streams()?;
            let member_id = self.get_member_id().await.ok()?;
            let mut digests = list_keys().map(move |key| KeyDigest::compute(member_id, &key));
            loop {
                let digests = Vec::from_iter(digests.by_ref().take(MAX_LOOKUP_KEYS));
                if digests.is_empty() {
                    return Some(());
                }
                let tally = self.decide_keys(&digests, 0).await.ok()?;
                (0..digests.len() as u32).all(|index| tally.is_used(index)).then_some(())?;
            }
        };
        tokio::select! {
            biased;
            result = Box::pin(check) => Some(result),
            Some(()) = Box::pin(find_all_keys) => None,
        }
    }

    /// Like [`Client::find_committed_keys`], with a verdict for each committed key.
    pub(crate) async fn find_repeated_keys(
        &self,
        digests: &[KeyDigest],
    ) -> Result<Vec<Option<AdmissionVerdict>>, Error> {
        let has_key_conflicts = || self.cluster().get_committee().find_keyed_streams().is_some();
        if !has_key_conflicts() {
            let sequences = Box::pin(self.find_key_sequences(digests)).await;
            if !has_key_conflicts() {
                let convert =
                    |sequence: Option<u64>| Some(AdmissionVerdict::Repeat { sequence: sequence? });
                return Ok(sequences?.into_iter().map(convert).collect());
            }
        }
        let (min_size, mut verdicts) = (Box::pin(self.confirm_ledger_size()).await?, Vec::new());
        for digests in digests.chunks(MAX_LOOKUP_KEYS) {
            let key_indexes = 0..digests.len() as u32;
            let tally = self.decide_keys(digests, min_size).await?;
            verdicts.extend(
                key_indexes.map(|it| tally.is_used(it).then_some(AdmissionVerdict::RepeatedKey)),
            );
        }
        Ok(verdicts)
    }

    /// Repeats the lookup until each key has a verdict. A node cannot tell for some seconds after its start.
    pub(super) async fn decide_keys(
        &self,
        digests: &[KeyDigest],
        min_size: u64,
    ) -> Result<KeyTally, Error> {
        let is_finished =
            |tally: &KeyTally| (0..digests.len() as u32).all(|it| tally.find_verdict(it).is_some());
        let stated_error = Mutex::new(Error::NoAgreement);
        let repeat_lookup = async {
            loop {
                let record_failure = |error| *stated_error.lock() = error;
                match self.collect_key_answers(digests, min_size, is_finished, record_failure).await
                {
                    Err(Error::NoAgreement) => sleep(LOOKUP_RETRY_DELAY).await,
                    result => return result,
                }
            }
        };
        let result = timeout(self.0.options.timeout, repeat_lookup).await;
        result.unwrap_or_else(|_| Err(stated_error.into_inner()))
    }

    /// Returns a size that includes every entry that was acknowledged before the call. The client then knows its epoch.
    pub(super) async fn confirm_ledger_size(&self) -> Result<u64, Error> {
        match self.acquire_quorum_access().await? {
            QuorumAccess::SharedSize(size) => Ok(size),
            QuorumAccess::Direct(_guard) => {
                Ok(self.fetch_highest_certificate(u64::MAX).await?.checkpoint().size)
            }
        }
    }

    /// Asks voters until `handle_answer` returns true, and starts again in each later epoch that the client learns.
    /// `record_failure` receives the causes that nodes state for a missing answer.
    async fn collect_key_answers(
        &self,
        digests: &[KeyDigest],
        min_size: u64,
        handle_answer: impl Fn(&KeyTally) -> bool,
        record_failure: impl Fn(Error),
    ) -> Result<KeyTally, Error> {
        let key_digests =
            Bytes::from(Vec::from_iter(digests.iter().map(|it| it.0)).into_flattened());
        loop {
            let committee = self.cluster().get_committee();
            let known_size = self.get_highest_checkpoint().size;
            let request = proto::LookUpKeysRequest {
                genesis_digest: encode_hashes(&[committee.genesis_block().digest]),
                key_digests: key_digests.clone(),
                min_size: min_size.max(get_min_read_size(&committee, known_size)),
                wait_ms: CATCH_UP_WAIT.as_millis() as u32,
            };
            let (tally, mut node_ids) = (Mutex::new(KeyTally::new(committee.clone())), Vec::new());
            let fetch_answer = |node: Node| async {
                let node_id = node.id;
                let cause = match node.fetch_last_uses(&committee, request.clone()).await {
                    Err(error @ NodeError::Unavailable(_)) => error,
                    // It counts for the other keys. The node is asked again, because it may be loading its index.
                    Ok(answer) if !answer.unknown_key_indexes.is_empty() => {
                        let cause = NodeError::Unavailable(
                            "its index does not cover the key's retention period".into(),
                        );
                        record_failure(self.build_timeout_error(node_id, cause.clone()));
                        let mut tally = tally.lock();
                        tally.record_answer(node_id, answer.clone());
                        return if handle_answer(&tally) { Ok(answer) } else { Err(cause) };
                    }
                    result => return result,
                };
                record_failure(self.build_timeout_error(node_id, cause.clone()));
                Err(cause)
            };
            let max_faulty = committee.quorums().max_faulty;
            let record_answer = |node_id, answer| {
                let mut tally = tally.lock();
                tally.record_answer(node_id, answer);
                node_ids.push(node_id);
                if !handle_answer(&tally) {
                    return node_ids[..node_ids.len().min(max_faulty)].to_vec();
                }
                // The next lookup asks these nodes first, and not one that has disagreed.
                let agreeing = Some(tally.list_agreeing_nodes(0)).filter(|it| !it.is_empty());
                agreeing
                    .as_ref()
                    .unwrap_or(&node_ids)
                    .iter()
                    .copied()
                    .cycle()
                    .take(max_faulty + 1)
                    .collect()
            };
            let answers = self.collect_lookup_answers(max_faulty + 1, fetch_answer, record_answer);
            match self.run_in_epoch(committee.epoch(), answers).await {
                Some(Ok(())) => return Ok(tally.into_inner()),
                Some(Err(error)) if self.cluster().get_newest_epoch() == committee.epoch() => {
                    return Err(error);
                }
                _ => self.check_fork()?,
            }
        }
    }
}

impl Node {
    async fn fetch_last_uses(
        mut self,
        committee: &Committee,
        request: proto::LookUpKeysRequest,
    ) -> Result<KeyAnswer, NodeError> {
        let (min_size, node_id) = (request.min_size, self.id);
        // A later epoch may give the ID to another host key.
        let is_current = |node: &Self| !node.client.has_replaced_host_key(committee, node_id);
        let proto::LookUpKeysResponse { size, last_uses, unknown_key_indexes, other_epoch } =
            self.send_look_up_keys(request).await?;
        if other_epoch.is_some() || !is_current(&self) {
            Box::pin(self.fetch_epochs()).await?;
            return Err(NodeError::Unavailable(format!(
                "it is not in epoch {}",
                committee.epoch()
            )));
        }
        if size < min_size
            || !last_uses.is_sorted_by_key(|it| it.key_index)
            || !unknown_key_indexes.is_sorted()
            || last_uses.iter().any(|it| it.position >= size)
        {
            return Err(NodeError::from_violation(format!(
                "the lookup has size {size}, expected at least {min_size} and ascending uses below it"
            )));
        }
        let last_uses = last_uses.iter().map(|it| (it.key_index, Position(it.position))).collect();
        Ok(KeyAnswer { size, last_uses, unknown_key_indexes })
    }
}
