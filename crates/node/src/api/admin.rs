//! The methods for status, evidence, epochs and test faults.

use std::sync::Arc;

use nuvale_api::proto;
use nuvale_consensus::{Input, NodeState};
use nuvale_execution::check_batch_vote_rules;
use nuvale_health::VERSION;
use nuvale_storage::LedgerReader;
use nuvale_types::encoding::{decode, encode};
use nuvale_types::{
    ClientRole, ConfigurationRecord, ControlRecord, Evidence, FormatVersion, KeyedStreams, NodeId,
    StreamId, VerifiedBatch, VerifyError,
};
use tonic::Status;

use super::call::{Call, ServedLedger};
use super::challenge::CopyVerifiers;
use crate::clock::Clock;
use crate::events::{Event, EventSender};
use crate::health::SharedHealth;
use crate::peer::Peers;
use crate::progress::SharedEvidence;
use crate::security;

/// Keeps a response with the largest configurations within the message limit.
const MAX_EPOCH_PROOFS_PER_RESPONSE: usize = 16;

pub fn convert_invalid(error: VerifyError) -> Status {
    Status::invalid_argument(error.to_string())
}

/// The part of the status that exists during a start too.
pub fn build_health_status(node_id: NodeId, health: &SharedHealth) -> proto::GetStatusResponse {
    let health = health.get_health();
    let cluster = health.cluster.as_ref();
    let unavailable_ids = cluster.iter().flat_map(|cluster| cluster.unavailable_nodes.keys());
    proto::GetStatusResponse {
        node_id: node_id.0.into(),
        state: proto::NodeState::Recovering.into(),
        version: VERSION.to_owned(),
        max_format_version: FormatVersion::LATEST.0.into(),
        is_ready: health.cause.is_none(),
        cause: health.cause.as_ref().map(|cause| cause.message.clone()).unwrap_or_default(),
        summary: health.format_summary(),
        tolerated_failure_count: cluster.map(|cluster| cluster.tolerated_failure_count as u32),
        complete_node_count: cluster.map(|cluster| cluster.complete_node_count as u32),
        complete_copy_count: cluster.map(|cluster| cluster.complete_copy_count as u32),
        is_history_at_risk: cluster.is_some_and(|cluster| cluster.is_history_at_risk),
        unavailable_node_ids: unavailable_ids.map(|node_id| node_id.0.into()).collect(),
        ..Default::default()
    }
}

pub struct Admin {
    pub clock: Clock,
    pub copy_verifiers: CopyVerifiers,
    pub evidence: SharedEvidence,
    pub health: SharedHealth,
    pub peers: Arc<Peers>,
    pub events: EventSender,
}

impl Admin {
    /// C8: operators decide on a change by this status, so for them it includes a check of the enclave.
    pub async fn get_status(&self, call: &Call) -> proto::GetStatusResponse {
        let mut status = self.build_status(call);
        if matches!(call.role, ClientRole::Operator(_))
            && !status.unavailable_node_ids.contains(&status.node_id)
            && !self.health.check_enclave().await
        {
            status.unavailable_node_ids.push(status.node_id);
        }
        status
    }

    fn build_status(&self, call: &Call) -> proto::GetStatusResponse {
        let status = call.served.status.get_status();
        let state = match status.state {
            NodeState::CatchingUp | NodeState::Rejoining => proto::NodeState::Recovering,
            NodeState::Active => proto::NodeState::Active,
            NodeState::Standby => proto::NodeState::Standby,
        };
        let ledger = &call.served.ledger;
        let history = ledger.find_history_status();
        proto::GetStatusResponse {
            state: state.into(),
            epoch: status.epoch.0,
            view: status.view.0,
            leader_id: status.leader_id.0.into(),
            committed_size: call.served.committed_size.get_size(),
            uncommitted_entry_count: status.uncommitted_entry_count,
            evidence_count: self.evidence.list_evidence().len() as u32,
            connected_node_ids: self
                .peers
                .list_connected()
                .into_iter()
                .map(|node_id| node_id.0.into())
                .collect(),
            lost_entry_count: history.map_or(0, |history| history.lost_entry_count),
            history_gaps: encode(&ledger.list_history_gaps()).into(),
            missing_entry_count: history
                .filter(|history| !history.is_complete)
                .map(|history| history.missing_entry_count),
            ..build_health_status(call.served.membership.node_id, &self.health)
        }
    }

    pub fn get_evidence(
        &self,
        request: &proto::GetEvidenceRequest,
    ) -> Result<proto::GetEvidenceResponse, Status> {
        let stored = self.evidence.list_evidence();
        if !request.accepts_omitted_headers && stored.iter().any(|it| it.has_omitted_headers()) {
            return Err(Status::failed_precondition(
                "the node has evidence that needs accepts_omitted_headers: upgrade the client",
            ));
        }
        let evidence = stored.iter().map(|evidence| encode(&**evidence).into()).collect();
        Ok(proto::GetEvidenceResponse { evidence })
    }

    pub fn submit_evidence(
        &self,
        call: &Call,
        request: &proto::SubmitEvidenceRequest,
    ) -> Result<proto::SubmitEvidenceResponse, Status> {
        call.require(
            !matches!(call.role, ClientRole::Member(_)),
            "only an auditor or operator may submit evidence",
        )?;
        let evidence: Evidence = decode(&request.evidence).map_err(convert_invalid)?;
        let epochs = call.served.ledger.get_epochs();
        let committee = epochs.get_committee(evidence.epoch).map_err(convert_invalid)?;
        let detail = format!("node {} in epoch {}", evidence.node_id, evidence.epoch);
        call.record_event(security::Event::from_action("submit_evidence", &detail));
        self.events
            .send_input(Input::Evidence(evidence.verify(committee).map_err(convert_invalid)?));
        Ok(proto::SubmitEvidenceResponse {})
    }

    pub fn change_configuration(
        &self,
        call: &Call,
        request: &proto::ChangeConfigurationRequest,
    ) -> Result<proto::ChangeConfigurationResponse, Status> {
        call.require(
            matches!(call.role, ClientRole::Operator(_)),
            "only an operator may change the configuration",
        )?;
        let record: ConfigurationRecord = decode(&request.record).map_err(convert_invalid)?;
        let detail = format!(
            "epoch {}, configuration_digest {}",
            record.change.epoch,
            record.change.configuration.compute_digest()
        );
        call.record_event(security::Event::from_action("submit_change", &detail));
        let record = ControlRecord::Configuration(Arc::new(record));
        let nonce = self.clock.read_time().as_micros() as u64;
        let batch = VerifiedBatch::from_control_record(
            &call.served.membership.get_committee(),
            call.served.membership.node_id,
            nonce,
            record,
        );
        let batch = batch.map_err(|error| Status::failed_precondition(error.to_string()))?;
        let result = check_batch_vote_rules(&call.served.ledger.get_epochs(), &batch);
        result.map_err(|error| Status::failed_precondition(error.to_string()))?;
        self.events.send_input(Input::Batch { sender: call.served.membership.node_id, batch });
        Ok(proto::ChangeConfigurationResponse {})
    }

    pub async fn set_fault(
        &self,
        call: Call,
        request: proto::SetFaultRequest,
    ) -> Result<proto::SetFaultResponse, Status> {
        call.require(
            matches!(call.role, ClientRole::Operator(_)),
            "only an operator may set a fault",
        )?;
        call.record_event(security::Event::from_action("set_fault", &request.behavior));
        let (sender, receiver) = tokio::sync::oneshot::channel();
        self.events.send_event(Event::SetBehavior(request.behavior, sender));
        receiver
            .await
            .map_err(|_| Status::unavailable("the node is stopping"))?
            .map_err(Status::failed_precondition)?;
        Ok(proto::SetFaultResponse {})
    }
}

/// I2: the first ID of the highest unused range of keyed streams that starts at or below `max_stream_id`.
pub async fn find_free_keyed_streams(call: &Call, max_stream_id: u32) -> Result<u32, Status> {
    call.require(
        !matches!(call.role, ClientRole::Member(_)),
        "only an auditor or operator may set max_keyed_stream_id",
    )?;
    let highest = KeyedStreams { first_stream_id: StreamId(max_stream_id), ..Default::default() };
    let read = call.read_ledger(0, move |reader: LedgerReader<'_>| {
        Ok(reader.ledger().find_free_keyed_streams(highest))
    });
    let error = || Status::failed_precondition("no 1,024 consecutive stream IDs are unused");
    Ok(read.await?.ok_or_else(error)?.first_stream_id.0)
}

pub fn get_epoch_proofs(
    served: &ServedLedger,
    request: proto::GetEpochProofsRequest,
) -> Result<proto::GetEpochProofsResponse, Status> {
    let (epochs, known_epoch) =
        (served.ledger.get_epochs(), nuvale_types::Epoch(request.known_epoch));
    let proofs = match request.skips_epochs {
        true => &epochs.list_required_proofs(known_epoch, epochs.current().epoch()),
        false => epochs.get_proofs_after(known_epoch),
    };
    // C11: the caller would report a later version as a malformed encoding.
    let max_version = request.max_format_version.max(1);
    let get_version =
        |proof: &nuvale_types::EpochProof| proof.record.change.configuration.format_version;
    let supported_count = proofs.partition_point(|it| u32::from(get_version(it).0) <= max_version);
    if let (0, Some(first)) = (supported_count, proofs.first()) {
        return Err(Status::unavailable(format!(
            "format_version is {}, and this program supports {max_version}: upgrade it, or set max_format_version",
            get_version(first)
        )));
    }
    let proofs = proofs[..supported_count].iter().take(MAX_EPOCH_PROOFS_PER_RESPONSE);
    let proofs = proofs.map(|proof| encode(proof).into()).collect();
    let time_ms = std::time::UNIX_EPOCH.elapsed().ok().map(|it| it.as_millis() as u64);
    Ok(proto::GetEpochProofsResponse { proofs, time_ms })
}
