//! The recovery plans that a host has (C5).

use std::sync::Arc;

use nuvale_consensus::{Output, Replica};
use nuvale_enclave::Request;
use nuvale_execution::{FullBlock, SnapshotId};
use nuvale_types::{Epoch, EpochChain};

use super::Host;
use crate::Violation;

/// What `nuvale recovery install` saves, or what the node stores when a peer sends it a proof.
#[derive(Clone, Debug)]
pub(crate) struct InstalledPlans {
    pub epochs: EpochChain,
    pub blocks: Vec<Arc<FullBlock>>,
    pub snapshot_id: Option<SnapshotId>,
}

impl Host {
    pub fn install_plans(&mut self, plans: InstalledPlans) {
        self.saved_committee = plans.epochs.current().clone();
        self.plans = Some(plans);
    }

    pub fn find_installed_epochs(&self) -> Option<&EpochChain> {
        self.plans.as_ref().map(|plans| &plans.epochs)
    }

    pub(super) fn load_plans(&self, replica: &mut Replica) {
        if let Some(InstalledPlans { epochs, blocks, .. }) = &self.plans {
            replica.install_recovery_plans(epochs, blocks.clone());
        }
    }

    pub(super) fn store_epochs(&mut self, epochs: EpochChain) {
        let blocks = self.plans.take().map(|plans| plans.blocks).unwrap_or_default();
        self.plans = Some(InstalledPlans { epochs, blocks, snapshot_id: None });
    }

    /// C5: an honest node asks for no signature in an epoch whose recovery proof it has.
    pub(super) fn check_epoch_is_open(&self, output: &Output) -> Result<(), Violation> {
        let Output::CallEnclave(_, request) = output else { return Ok(()) };
        let has_proof = |epoch: &Epoch| {
            self.plans
                .as_ref()
                .is_some_and(|plans| plans.epochs.find_recovery_proof(*epoch).is_some())
        };
        match find_signed_epoch(request).filter(has_proof) {
            Some(epoch) => {
                Err(Violation::SignedInTerminatedEpoch { node_id: self.identity.node_id(), epoch })
            }
            None => Ok(()),
        }
    }
}

fn find_signed_epoch(request: &Request) -> Option<Epoch> {
    match request {
        Request::Propose(header) => Some(header.epoch),
        Request::Echo { headers, .. } | Request::Vote { headers, .. } => {
            headers.last().map(|header| header.epoch)
        }
        Request::Report { epoch, .. } | Request::StartView { epoch, .. } => Some(*epoch),
        _ => None,
    }
}
