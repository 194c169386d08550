//! The methods for status, evidence, epochs and test faults.

use std::sync::Arc;

use nuvale_api::proto;
use nuvale_consensus::{Input, NodeState};
use nuvale_execution::check_batch_vote_rules;
use nuvale_storage::EvidenceStore;
use nuvale_types::encoding::{decode, encode};
use nuvale_types::{ClientRole, ControlRecord, Evidence, VerifiedBatch, VerifyError};
use parking_lot::Mutex;
use tonic::Status;

use super::call::{Call, ServedLedger};
use crate::clock::Clock;
use crate::events::{Event, EventSender};
use crate::peer::Peers;

/// Keeps a response with the largest configurations within the message limit.
const MAX_EPOCH_PROOFS_PER_RESPONSE: usize = 16;

fn convert_invalid(error: VerifyError) -> Status {
    Status::invalid_argument(error.to_string())
}

pub struct Admin {
    pub clock: Clock,
    pub evidence: Arc<Mutex<EvidenceStore>>,
    pub peers: Arc<Peers>,
    pub events: EventSender,
}

impl Admin {
    pub fn get_status(&self, call: &Call) -> proto::GetStatusResponse {
        let status = call.served.status.get_status();
        let state = match status.state {
            NodeState::CatchingUp | NodeState::Rejoining => proto::NodeState::Recovering,
            NodeState::Active => proto::NodeState::Active,
            NodeState::Standby => proto::NodeState::Standby,
        };
        proto::GetStatusResponse {
            node_id: call.served.membership.node_id.0.into(),
            state: state.into(),
            epoch: status.epoch.0,
            view: status.view.0,
            leader_id: status.leader_id.0.into(),
            committed_size: call.served.committed_size.get_size(),
            uncommitted_entry_count: status.uncommitted_entry_count,
            evidence_count: self.evidence.lock().list().len() as u32,
            connected_node_ids: self
                .peers
                .list_connected()
                .into_iter()
                .map(|node_id| node_id.0.into())
                .collect(),
        }
    }

    pub fn get_evidence(&self) -> proto::GetEvidenceResponse {
        let store = self.evidence.lock();
        proto::GetEvidenceResponse {
            evidence: store.list().iter().map(|evidence| encode(&**evidence).into()).collect(),
        }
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
        let record = ControlRecord::Configuration(Arc::new(
            decode(&request.record).map_err(convert_invalid)?,
        ));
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
        let (sender, receiver) = tokio::sync::oneshot::channel();
        self.events.send_event(Event::SetBehavior(request.behavior, sender));
        receiver
            .await
            .map_err(|_| Status::unavailable("the node is stopping"))?
            .map_err(Status::failed_precondition)?;
        Ok(proto::SetFaultResponse {})
    }
}

pub fn get_epoch_proofs(
    served: &ServedLedger,
    request: proto::GetEpochProofsRequest,
) -> proto::GetEpochProofsResponse {
    let epochs = served.ledger.get_epochs();
    let proofs = epochs
        .proofs()
        .iter()
        .skip(request.known_epoch as usize)
        .take(MAX_EPOCH_PROOFS_PER_RESPONSE);
    proto::GetEpochProofsResponse { proofs: proofs.map(|proof| encode(proof).into()).collect() }
}
