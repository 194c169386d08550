//! J5: shows an operator, or the host of a node that is to be wiped, that this node has a complete copy.

use std::collections::HashMap;
use std::sync::Arc;

use nuvale_api::{encode_hashes, proto};
use nuvale_consensus::NodeState;
use nuvale_storage::{CopyVerifier, Ledger};
use nuvale_types::encoding::{decode, encode};
use nuvale_types::{ClientRole, Committee, NodeId, PublicKey};
use parking_lot::Mutex;
use tonic::Status;

use super::call::{Call, CallerRole, ServedLedger};

const MAX_OPERATOR_PASSES: usize = 8;
/// One more than a wipe needs, because the pass of an interrupted wipe runs for a while.
const MAX_HOST_PASSES: usize = 2;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Challenger {
    Operator,
    Host(NodeId),
    OtherClient,
}

impl CallerRole for Challenger {
    fn find_role(committee: &Committee, key: &PublicKey) -> Option<Self> {
        let mut nodes = committee.configuration().iter_all_nodes();
        match committee.find_role(key) {
            Some(ClientRole::Operator(_)) => Some(Self::Operator),
            Some(_) => Some(Self::OtherClient),
            None => nodes.find(|node| node.host_key == *key).map(|node| Self::Host(node.id)),
        }
    }
}

/// Each host has a verifier of its own, so that a faulty one cannot block the check of its removal.
#[derive(Default)]
pub struct CopyVerifiers(Mutex<HashMap<Challenger, Arc<CopyVerifier>>>);

impl CopyVerifiers {
    fn get_verifier(&self, challenger: Challenger, ledger: &Arc<Ledger>) -> Arc<CopyVerifier> {
        let is_operator = challenger == Challenger::Operator;
        let max_pass_count = if is_operator { MAX_OPERATOR_PASSES } else { MAX_HOST_PASSES };
        let name = match challenger {
            Challenger::Host(node_id) => format!("node-{node_id}"),
            _ => "operator".into(),
        };
        let build = || Arc::new(CopyVerifier::with_name(ledger.clone(), name, max_pass_count));
        self.0.lock().entry(challenger).or_insert_with(build).clone()
    }

    pub async fn answer_challenge(
        &self,
        call: Call<Challenger>,
        request: proto::ChallengeHistoryRequest,
    ) -> Result<proto::ChallengeHistoryResponse, Status> {
        let is_allowed = call.role != Challenger::OtherClient;
        call.require(is_allowed, "only an operator or a node's host may challenge")?;
        call.record_event(crate::security::Event::from_action("challenge_history", ""));
        if request.reports_only_state {
            return Ok(describe_state(&call.served));
        }
        let proto::ChallengeHistoryRequest { size, verifies_copy, .. } = request;
        let nonce = decode(&request.nonce).map_err(super::admin::convert_invalid)?;
        call.wait_for_size(proto::Freshness { min_size: size, ..Default::default() }).await?;
        let verifier = self.get_verifier(call.role, &call.served.ledger);
        // The status comes second, so that it has all the damage that a finished pass has found.
        let progress = verifies_copy.then(|| verifier.poll_challenge(nonce, size)).transpose();
        let progress = progress.map_err(|error| Status::unavailable(error.to_string()))?;
        let status = call.served.ledger.get_status();
        if status.has_damage() {
            return Err(Status::unavailable("the node has damage that is not yet repaired"));
        }
        // Keyed appends need `max_faulty + 1` key indexes, so a wipe or a removal counts no copy without one.
        if let count @ 1.. = status.unindexed_entry_count
            && progress.is_some_and(|progress| progress.is_finished)
        {
            return Err(Status::unavailable(format!("its key index lacks {count} entries")));
        }
        // A pass reads the samples, and a client uses no digest before its end. Size 0 still checks the archive.
        let pass_answer = verifier.find_answer(nonce, size);
        let size = if progress.is_some_and(|it| !it.is_finished) { 0 } else { size };
        let (digest, archive_id) = (call.read_ledger(0, move |reader| {
            let digest = match &pass_answer {
                Some(answer) => reader.repeat_challenge(answer)?,
                None => reader.answer_challenge(nonce, size)?,
            };
            Ok((digest, reader.ledger().find_archive_id()?))
        }))
        .await?;
        Ok(proto::ChallengeHistoryResponse {
            digest: encode_hashes(&[digest]),
            archive_id: archive_id.map(|id| encode(&id)).unwrap_or_default().into(),
            verified_bytes: progress.map(|progress| progress.verified_bytes),
            is_copy_verified: progress.is_some_and(|progress| progress.is_finished),
            ..describe_state(&call.served)
        })
    }
}

fn describe_state(served: &ServedLedger) -> proto::ChallengeHistoryResponse {
    let (ledger, history) = (&served.ledger, served.ledger.find_history_status());
    // Until then, the node may hold more than it can show, as while its archive is unreachable.
    let gaps = history.is_none_or(|it| it.is_complete).then(|| encode(&ledger.list_history_gaps()));
    proto::ChallengeHistoryResponse {
        is_voting: served.status.get_status().state == NodeState::Active,
        certificate: ledger.get_certificate().map(|it| encode(&*it)).unwrap_or_default().into(),
        lost_entry_count: history.map_or(0, |it| it.lost_entry_count + it.missing_entry_count),
        history_gaps: gaps.unwrap_or_default().into(),
        unindexed_entry_count: ledger.get_status().unindexed_entry_count,
        ..Default::default()
    }
}
