//! The blocks that a recovery plan carries (C5). The plan's header authenticates them through their
//! digests, so operators do not sign them, and copies of one plan may carry different numbers.

use std::sync::Arc;

use nuvale_execution::FullBlock;
use nuvale_types::{EpochChain, RecoveryPlan, VerifyError};
use serde::{Deserialize, Serialize};

/// Lowest first. In JSON it is the Base64 text of the list's binary encoding.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct CarriedBlocks(#[serde(with = "super::base64_field")] pub Vec<Arc<FullBlock>>);

impl CarriedBlocks {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Checks that each epoch's blocks end its chain, and that a node will accept their signatures.
    pub fn verify(&self, plan: &RecoveryPlan, epochs: &EpochChain) -> Result<(), VerifyError> {
        let get_epoch = |block: &FullBlock| block.block.header.epoch;
        for chain in self.0.chunk_by(|left, right| get_epoch(left) == get_epoch(right)) {
            let epoch = get_epoch(&chain[0]);
            let top = match epoch == plan.header.epoch {
                true => Some(plan.header.prepared),
                false => epochs.find_last_proposed_block(epoch),
            };
            let mut expected_digest = top.ok_or(VerifyError::UnknownEpoch(epoch))?.digest;
            for block in chain.iter().rev() {
                if block.id.digest != expected_digest {
                    return Err(VerifyError::InvalidBlock("it is not on the plan's chain"));
                }
                block.verify_signatures(epochs.get_committee(epoch)?)?;
                expected_digest = block.block.header.parent;
            }
        }
        Ok(())
    }
}
