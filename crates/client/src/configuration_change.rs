//! Submits a configuration change, and confirms that its epoch has taken over.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::select_ok;
use futures::stream::FuturesUnordered;
use nuvale_api::proto;
use nuvale_types::encoding::encode;
use nuvale_types::{
    Committee, Configuration, ConfigurationChange, ConfigurationRecord, Epoch, NodeId,
};
use tokio::time::{Instant, sleep};

use crate::client::Node;
use crate::cluster::MAX_EPOCH_LEASE_DURATION;
use crate::{Client, Error, NodeError};

/// How long one node gets to commit a configuration record, and how often it is asked.
const EPOCH_WAIT: Duration = Duration::from_secs(1);
const EPOCH_POLL_INTERVAL: Duration = Duration::from_millis(20);

impl Client {
    /// Operators only. Submits the record, and waits for the proof of its epoch (C3) and for a commit in
    /// that epoch, after which the removed nodes may stop (C9). After a change that raises `max_faulty` or retires a
    /// voter's host key, it waits for the previous voters and 4 s more, until no client relies on the previous epoch (C13). Returns [`Error::Refused`] if another
    /// record started that epoch, [`Error::UnsafeChange`] if the new voting nodes could not commit (C8)
    /// or too few would hold the history (J5), and
    /// [`Error::UnconfirmedChange`] if no such commit is seen.
    pub async fn change_configuration(&self, record: &ConfigurationRecord) -> Result<(), Error> {
        self.change_configuration_with(record, None).await
    }

    /// Like [`Client::change_configuration`]. A removal needs `min_history_copies` copies, and is refused if
    /// that is below the default of `max_faulty + 1`.
    pub async fn change_configuration_with(
        &self,
        record: &ConfigurationRecord,
        min_history_copies: Option<usize>,
    ) -> Result<(), Error> {
        let change = &record.change;
        let retires_own_key =
            change.configuration.iter_clients().all(|(_, key)| *key != self.0.public_key);
        match self.commit_record(record, min_history_copies).await {
            Ok(()) => {
                self.wait_for_first_commit(record).await?;
                self.wait_for_epoch_leases(change).await
            }
            // The refusal may be of the key, and so the result of the commit.
            Err(Error::Refused { .. })
                if retires_own_key && self.retry(Node::fetch_epochs).await.is_err() =>
            {
                Err(Error::UnconfirmedChange(format!(
                    "the nodes no longer accept this key, which epoch {} retires, so the change may \
                     have committed; submit it again with an operator key of that epoch",
                    change.epoch
                )))
            }
            Err(error) => Err(error),
        }
    }

    /// Like [`Client::change_configuration`] without its checks, so it can stop the ledger for good.
    /// It waits only for the epoch proof.
    pub async fn change_configuration_unchecked(
        &self,
        record: &ConfigurationRecord,
    ) -> Result<(), Error> {
        self.retry_with_wait(EPOCH_WAIT, |node| node.change_configuration(record)).await
    }

    async fn commit_record(
        &self,
        record: &ConfigurationRecord,
        min_history_copies: Option<usize>,
    ) -> Result<(), Error> {
        let ConfigurationChange { epoch, configuration, .. } = &record.change;
        let has_committed = || {
            let epochs = self.cluster().get_epochs();
            epochs.get_committee(*epoch).is_ok_and(|known| known.configuration() == configuration)
        };
        if has_committed() {
            return Ok(());
        }
        let result = self.check_and_submit_record(record, min_history_copies).await;
        // Another operator's commit can fail the checks, and can remove the pinned node.
        if matches!(result, Err(Error::UnsafeChange(_))) {
            self.fetch_epochs_from_any_node().await.ok();
        }
        match result {
            Err(error) if !matches!(error, Error::Fork(_)) && has_committed() => Ok(()),
            result => result,
        }
    }

    async fn check_and_submit_record(
        &self,
        record: &ConfigurationRecord,
        min_history_copies: Option<usize>,
    ) -> Result<(), Error> {
        let ConfigurationChange { epoch, configuration, .. } = &record.change;
        self.retry(|node| node.fetch_epochs_including(*epoch)).await?;
        let current = self.cluster().get_committee();
        let run_checks = self.check_configuration(&current, configuration, min_history_copies);
        // Another operator may commit the record during the checks.
        if current.epoch() < *epoch
            && let Err(error) = run_checks.await
            && self.cluster().get_committee().epoch() < *epoch
        {
            return Err(error);
        }
        let submit = |node: Node| node.change_configuration(record);
        self.retry_with_wait(EPOCH_WAIT, submit).await
    }

    /// C13: until then, a client that has missed `change` may believe `max_faulty + 1` voters of the previous epoch.
    async fn wait_for_epoch_leases(&self, change: &ConfigurationChange) -> Result<(), Error> {
        let (epochs, epoch, next) =
            (self.cluster().get_epochs(), change.epoch, &change.configuration);
        // C12: a skipped epoch has the voters of the last known one before it.
        let earlier = Vec::from_iter(
            epochs
                .iter_committees()
                .map(AsRef::as_ref)
                .filter(|it: &&Committee| it.epoch() < epoch),
        );
        let Some(mut requirements) = list_report_requirements(&earlier, next) else {
            return Ok(());
        };
        let check_epoch = |node: Node| async move {
            let reported_epoch = node.get_status(Default::default()).await?.epoch;
            let error = || NodeError::Unavailable(format!("it is in epoch {reported_epoch}"));
            (reported_epoch >= epoch).then_some(()).ok_or_else(error)
        };
        let ask_node = |id| async move { self.retry_on_node(id, check_epoch).await.map(|()| id) };
        let node_ids =
            BTreeSet::from_iter(requirements.iter().flat_map(|it| it.lagging_ids.clone()));
        let mut requests: FuturesUnordered<_> = node_ids.into_iter().map(ask_node).collect();
        while let Some(index) =
            requirements.iter().position(|it| it.lagging_ids.len() > it.max_lagging_count)
        {
            match requests.next().await {
                Some(Ok(node_id)) => {
                    requirements.iter_mut().for_each(|it| _ = it.lagging_ids.remove(&node_id))
                }
                Some(Err(error @ Error::Fork(_))) => return Err(error),
                Some(Err(_)) => {}
                None => return Err(build_lag_error(epoch, &requirements[index])),
            }
        }
        sleep(MAX_EPOCH_LEASE_DURATION).await;
        Ok(())
    }

    /// C9: a certificate of the epoch shows that a quorum of its voters has logged the previous one.
    async fn wait_for_first_commit(&self, record: &ConfigurationRecord) -> Result<(), Error> {
        let (committee, epoch) = (self.cluster().get_committee(), record.change.epoch);
        let requests = committee.configuration().nodes.iter().map(|voter| {
            Box::pin(self.retry_on_node(voter.id, move |node| node.check_first_commit(record)))
        });
        match select_ok(requests).await {
            Ok(_) => Ok(()),
            Err(error @ Error::Fork(_)) => Err(error),
            Err(error) => Err(Error::UnconfirmedChange(format!(
                "it has committed, but no node has shown a commit in epoch {epoch} ({error}); keep \
                 the removed nodes running, and submit it again with an operator key of that epoch"
            ))),
        }
    }
}

/// Which voters of an ended epoch must report the new one, so that each of its quorums has an honest one of those.
#[derive(Debug, PartialEq, Eq)]
struct ReportRequirement {
    /// The retained voters that have not reported.
    lagging_ids: BTreeSet<NodeId>,
    max_lagging_count: usize,
    /// Of the ended epoch.
    max_faulty: usize,
}

/// One for each of the `earlier` epochs whose bound on faults `next` exceeds, since a client may have missed several
/// changes. Returns `None` if `next` keeps the bound of the last one.
fn list_report_requirements(
    earlier: &[&Committee],
    next: &Configuration,
) -> Option<Vec<ReportRequirement>> {
    // The inner `None` means that the untrusted voters are a quorum by themselves, so no report helps.
    let find_requirement = |ended: &&Committee| {
        let (voters, quorums) = (&ended.configuration().nodes, ended.quorums());
        let retained =
            next.nodes.iter().filter(|it| voters.iter().any(|old| old.host_key == it.host_key));
        let lagging_ids = BTreeSet::from_iter(retained.map(|voter| voter.id));
        let untrusted_count = usize::from(next.max_faulty) + voters.len() - lagging_ids.len();
        let (max_count, max_faulty) =
            (quorums.quorum.checked_sub(untrusted_count + 1), quorums.max_faulty);
        (untrusted_count > max_faulty).then(|| {
            max_count.map(|max_lagging_count| ReportRequirement {
                lagging_ids,
                max_lagging_count,
                max_faulty,
            })
        })
    };
    find_requirement(earlier.last()?)?;
    let mut requirements =
        Vec::from_iter(earlier.iter().rev().filter_map(find_requirement).flatten());
    requirements.dedup();
    Some(requirements)
}

fn build_lag_error(epoch: Epoch, requirement: &ReportRequirement) -> Error {
    let node_ids = &requirement.lagging_ids;
    let names = Vec::from_iter(node_ids.iter().map(|node_id| format!("node {node_id}"))).join(", ");
    Error::UnconfirmedChange(format!(
        "it has committed, but epoch {epoch} was not reported by {names}. While such a node runs without \
         catching up, a client that has missed the change tolerates only {} faulty nodes, retired host \
         keys included; reconnect it and submit the change again, or keep it stopped until it can catch up",
        requirement.max_faulty
    ))
}

impl Node {
    async fn check_first_commit(mut self, record: &ConfigurationRecord) -> Result<(), NodeError> {
        let certified_epoch = self.clone().fetch_newest_certificate().await?.header.epoch;
        if certified_epoch >= record.change.epoch {
            return Ok(());
        }
        // The node refuses the repeated record, and requests a block.
        let request = proto::ChangeConfigurationRequest { record: encode(record).into() };
        self.rpc.change_configuration(request).await.ok();
        Err(NodeError::Unavailable(format!("its last commit is of epoch {certified_epoch}")))
    }

    async fn change_configuration(mut self, record: &ConfigurationRecord) -> Result<(), NodeError> {
        let (change, encoded) = (&record.change, Bytes::from(encode(record)));
        let request = proto::ChangeConfigurationRequest { record: encoded };
        let submission = self.rpc.change_configuration(request).await;
        let deadline = Instant::now() + EPOCH_WAIT;
        while Instant::now() < deadline {
            self.clone().fetch_epochs_including(change.epoch).await?;
            // A refusal is expected if an earlier attempt has already committed the record.
            match self.client.cluster().get_epochs().get_committee(change.epoch) {
                Ok(committee) if *committee.configuration() == change.configuration => {
                    return Ok(());
                }
                Ok(_) => {
                    let detail = format!("epoch {} has another configuration", change.epoch);
                    return Err(NodeError::Refused(detail));
                }
                Err(_) if submission.is_ok() => sleep(EPOCH_POLL_INTERVAL).await,
                Err(_) => break,
            }
        }
        submission?;
        Err(NodeError::Unavailable("the configuration record is not committed".into()))
    }
}

#[cfg(test)]
mod tests {
    use nuvale_types::fixtures::{build_configuration, build_node_identity};

    use super::*;

    /// Seven voters, of which those below `first_id` have been replaced.
    fn build_voters(first_id: u16) -> Committee {
        let nodes = (first_id..first_id + 7).map(|id| build_node_identity(NodeId(id))).collect();
        Committee::from_genesis(Configuration { nodes, ..build_configuration(7, 1) }).unwrap()
    }

    #[test]
    fn a_second_replacement_needs_every_retained_voter_of_the_epoch_before_the_first() {
        let [first, second, third] = [0, 1, 2].map(build_voters);
        let build_requirement = |ids: std::ops::Range<u16>, max_lagging_count| ReportRequirement {
            lagging_ids: ids.map(NodeId).collect(),
            max_lagging_count,
            max_faulty: 2,
        };
        let requirements = list_report_requirements(&[&first, &second], third.configuration());
        assert_eq!(requirements.unwrap(), [build_requirement(2..8, 1), build_requirement(2..7, 0)]);
        assert_eq!(
            list_report_requirements(&[&first, &second, &third], third.configuration()),
            None
        );
    }
}
