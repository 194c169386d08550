//! Status, blocks and fault injection.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use nuvale_api::proto;
pub use nuvale_api::proto::NodeState;
use nuvale_api::resolver::resolve_address;
pub use nuvale_operator_rules::ChallengeAnswer;
use nuvale_types::encoding::decode;
use nuvale_types::{
    Block, Epoch, FormatVersion, Height, NodeId, NodeIdentity, StreamId, VerifiedCertificate,
    VerifyError, View,
};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout};

use crate::client::Node;
use crate::{Client, Error, NodeError};

/// Once an honest node has answered, [`Client::get_status`] gives the others this multiple of that node's response time...
const RESPONSE_TIME_FACTOR: u32 = 3;
/// ...or, if that is longer, a tenth of the client's timeout within these limits.
const MIN_STATUS_WAIT: Duration = Duration::from_secs(1);
const MAX_STATUS_WAIT: Duration = Duration::from_secs(5);

/// One node's answer to [`Client::get_status`].
#[derive(Clone, Debug)]
pub struct NodeReport {
    pub node_id: NodeId,
    pub status: Result<NodeStatus, NodeError>,
}

/// The status with the highest epoch and view, which names the current leader.
pub fn find_newest_status(reports: &[NodeReport]) -> Option<&NodeStatus> {
    let statuses = reports.iter().filter_map(|report| report.status.as_ref().ok());
    statuses.filter(|status| !status.is_starting()).max_by_key(|status| (status.epoch, status.view))
}

/// A node's own claims, without proof.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct NodeStatus {
    pub state: NodeState,
    pub epoch: Epoch,
    pub view: View,
    pub leader_id: NodeId,
    pub committed_size: u64,
    pub uncommitted_entry_count: u64,
    pub evidence_count: u32,
    pub connected_node_ids: Vec<NodeId>,
    pub version: String,
    /// The highest format version that the node can run.
    pub max_format_version: FormatVersion,
    /// Why the node is not ready, or `None` if it is. Other nodes can overrule a claim to be ready.
    pub cause: Option<String>,
    /// In words: whether appends commit, how many more failures they survive, and the runbook.
    pub summary: String,
    /// `None` if the node cannot tell.
    pub tolerated_failure_count: Option<u32>,
    /// Reachable nodes that have the whole ledger, or `None` if the node cannot tell.
    pub complete_node_count: Option<u32>,
    /// The same, with the nodes that share an archive counted once.
    pub complete_copy_count: Option<u32>,
    /// A node lacks part of the history, and at most `max_faulty + 1` nodes have all of it.
    pub is_history_at_risk: bool,
    /// Nodes that are disconnected, that report a fault, or whose votes are not counted.
    pub unavailable_node_ids: Vec<NodeId>,
    /// Set while a node that has joined from a snapshot fetches the history that precedes it.
    pub missing_entry_count: Option<u64>,
    /// The entries that it lacks after an accepted loss, apart from `missing_entry_count`.
    pub lost_entry_count: u64,
    /// The positions that are missing or lost. `None` during a start.
    pub history_gaps: Option<Vec<Range<u64>>>,
    /// Set only for [`Client::find_free_keyed_streams`].
    pub free_keyed_stream_id: Option<StreamId>,
}

impl NodeStatus {
    pub(crate) fn has_rejoined(&self) -> bool {
        matches!(self.state, NodeState::Active | NodeState::Standby)
    }

    /// Whether the node is still opening its data. It then reports only its version and its progress.
    pub fn is_starting(&self) -> bool {
        self.state == NodeState::Recovering && self.view == View(0)
    }
}

/// Gives a cause to each node that claims to be ready, and that more than `max_faulty` others list as
/// unavailable.
fn overrule_readiness(reports: &mut [NodeReport], max_faulty: usize) {
    for index in 0..reports.len() {
        let statuses = reports.iter().filter_map(|report| report.status.as_ref().ok());
        let node_id = reports[index].node_id;
        let count =
            statuses.filter(|status| status.unavailable_node_ids.contains(&node_id)).count();
        if let Ok(status) = &mut reports[index].status
            && count > max_faulty
        {
            status.cause.get_or_insert_with(|| format!("{count} nodes report it as unavailable"));
        }
    }
}

/// Consecutive blocks with their encoded batches. Only their replay verifies them.
#[derive(Clone, Debug)]
pub struct BlockPage {
    /// The node that sent the page.
    pub node_id: NodeId,
    pub blocks: Vec<(Arc<Block>, Vec<Bytes>)>,
    /// Set if the page reaches the node's last committed block of the epoch.
    pub certificate: Option<VerifiedCertificate>,
    /// Commits the last of `blocks`, after which the node may lack blocks. It is not verified.
    pub certificate_before_loss: Option<Arc<nuvale_types::Certificate>>,
}

impl Client {
    /// Asks all voting and standby nodes of the newest epoch in parallel, once each. It waits for the client's
    /// timeout only while at most `max_faulty` nodes have answered.
    pub async fn get_status(&self) -> Vec<NodeReport> {
        // Without retries, a reload in the background would come too late.
        timeout(MIN_STATUS_WAIT, self.cluster().start_epoch_file_reload()).await.ok();
        let (known_epoch, started_at) = (self.cluster().get_committee().epoch(), Instant::now());
        let reports = self.get_status_of_known_nodes().await;
        let fetch_timeout = started_at.elapsed().max(self.get_min_status_wait());
        let is_ahead = |report: &&NodeReport| {
            report.status.as_ref().is_ok_and(|status| status.epoch > known_epoch)
        };
        let nodes_ahead = reports.iter().filter(is_ahead);
        for node in nodes_ahead.filter_map(|report| self.get_node(report.node_id).ok()) {
            let result = timeout(fetch_timeout, node.fetch_epochs()).await;
            if matches!(result, Ok(Ok(()))) && self.cluster().get_committee().epoch() > known_epoch
            {
                return self.get_status_of_known_nodes().await;
            }
        }
        reports
    }

    fn get_min_status_wait(&self) -> Duration {
        (self.0.options.timeout / 10).clamp(MIN_STATUS_WAIT, MAX_STATUS_WAIT)
    }

    async fn get_status_of_known_nodes(&self) -> Vec<NodeReport> {
        let committee = self.cluster().get_committee();
        let identities = committee.configuration().iter_all_nodes();
        let find_node =
            |node: &NodeIdentity| Some((self.get_node(node.id).ok()?, node.client_address.clone()));
        let nodes: Vec<_> = identities.filter_map(find_node).collect();
        let max_faulty = committee.quorums().max_faulty;
        let response_times = &watch::Sender::new(Vec::<Duration>::new());
        let requests = nodes.into_iter().map(|(node, address)| async move {
            let node_id = node.id;
            // A slow name server says nothing about the node. The request reports a failed lookup.
            let _ = timeout(self.0.options.timeout, resolve_address(&address)).await;
            let (started_at, mut receiver) = (Instant::now(), response_times.subscribe());
            let wait_until_overdue = async {
                let times = receiver.wait_for(|times| times.len() > max_faulty).await;
                let honest_time = times.map(|it| it[max_faulty]).expect("the sender outlives it");
                let wait = self.get_min_status_wait().max(RESPONSE_TIME_FACTOR * honest_time);
                sleep_until(started_at + wait).await;
            };
            let request = timeout(self.0.options.timeout, node.get_status(Default::default()));
            let status = tokio::select! {
                biased;
                result = request => result.unwrap_or(Err(NodeError::Timeout)),
                () = wait_until_overdue => Err(NodeError::Timeout),
            };
            match &status {
                Ok(_) => response_times.send_modify(|times| times.push(started_at.elapsed())),
                Err(error) => self.record_failure(node_id, error),
            }
            NodeReport { node_id, status }
        });
        let mut reports = join_all(requests).await;
        overrule_readiness(&mut reports, max_faulty);
        reports
    }

    /// Auditors only. Reads one page of an epoch's committed blocks. A `max_block_count` of 0 leaves
    /// the limit to the node.
    pub async fn read_blocks(
        &self,
        epoch: Epoch,
        from_height: Height,
        max_block_count: u32,
    ) -> Result<BlockPage, Error> {
        let request = proto::ReadBlocksRequest {
            epoch: epoch.0,
            from_height: from_height.0,
            max_block_count,
            max_format_version: FormatVersion::LATEST.0.into(),
        };
        self.retry(|node| node.read_blocks(request)).await
    }

    /// Operators of a test ledger only. Makes a node misbehave.
    pub async fn set_fault(&self, node_id: NodeId, behavior: &str) -> Result<(), Error> {
        let set_fault = |mut node: Node| async move {
            Ok(node.rpc.set_fault(proto::SetFaultRequest { behavior: behavior.into() }).await?)
        };
        self.retry_on_node(node_id, set_fault).await.map(drop)
    }
}

pub(crate) fn decode_history_gaps(bytes: &[u8]) -> Result<Option<Vec<Range<u64>>>, VerifyError> {
    (!bytes.is_empty()).then(|| decode(bytes)).transpose()
}

impl Node {
    pub(crate) async fn get_status(
        mut self,
        request: proto::GetStatusRequest,
    ) -> Result<NodeStatus, NodeError> {
        let status = self.rpc.get_status(request).await?.into_inner();
        let convert_node_id = |id: u32| {
            let error = |_| NodeError::from_violation(format!("node ID {id} is out of range"));
            u16::try_from(id).map(NodeId).map_err(error)
        };
        let convert_node_ids =
            |ids: &[u32]| ids.iter().copied().map(convert_node_id).collect::<Result<_, _>>();
        Ok(NodeStatus {
            state: status.state(),
            max_format_version: FormatVersion(
                status.max_format_version.clamp(1, u8::MAX.into()) as u8
            ),
            epoch: Epoch(status.epoch),
            view: View(status.view),
            leader_id: convert_node_id(status.leader_id)?,
            committed_size: status.committed_size,
            uncommitted_entry_count: status.uncommitted_entry_count,
            evidence_count: status.evidence_count,
            connected_node_ids: convert_node_ids(&status.connected_node_ids)?,
            version: status.version,
            cause: (!status.is_ready).then_some(status.cause),
            tolerated_failure_count: status.tolerated_failure_count,
            complete_node_count: status.complete_node_count,
            complete_copy_count: status.complete_copy_count,
            is_history_at_risk: status.is_history_at_risk,
            unavailable_node_ids: convert_node_ids(&status.unavailable_node_ids)?,
            missing_entry_count: status.missing_entry_count,
            lost_entry_count: status.lost_entry_count,
            history_gaps: decode_history_gaps(&status.history_gaps)?,
            free_keyed_stream_id: status.free_keyed_stream_id.map(StreamId),
            summary: status.summary,
        })
    }

    async fn read_blocks(
        mut self,
        request: proto::ReadBlocksRequest,
    ) -> Result<BlockPage, NodeError> {
        let response = self.rpc.read_blocks(request).await?.into_inner();
        let certificate = match &response.certificate[..] {
            [] => None,
            encoded => Some(self.verify_certificate(encoded).await?),
        };
        let decode_block =
            |block: proto::FullBlock| Ok::<_, VerifyError>((decode(&block.block)?, block.batches));
        let blocks = response.blocks.into_iter().map(decode_block).collect::<Result<_, _>>()?;
        let encoded = &response.certificate_before_loss;
        let certificate_before_loss = (!encoded.is_empty()).then(|| decode(encoded)).transpose()?;
        Ok(BlockPage { node_id: self.id, blocks, certificate, certificate_before_loss })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn more_nodes_than_may_be_faulty_overrule_a_claim_to_be_ready() {
        let build_report = |(node_id, unavailable_ids): (u16, &[u16])| {
            let unavailable_node_ids = unavailable_ids.iter().copied().map(NodeId).collect();
            let status = NodeStatus { unavailable_node_ids, ..Default::default() };
            NodeReport { node_id: NodeId(node_id), status: Ok(status) }
        };
        let mut reports = [(0, &[1][..]), (1, &[0]), (2, &[0])].map(build_report);
        overrule_readiness(&mut reports, 1);
        let causes = reports.map(|report| report.status.unwrap().cause);
        assert_eq!(causes, [Some("2 nodes report it as unavailable".to_owned()), None, None]);
    }
}
