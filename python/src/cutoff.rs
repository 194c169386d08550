//! Verified cutoff proofs.

use std::sync::Arc;
use std::time::SystemTime;

use nuvale_types::{CutoffProof, EpochChain};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

use crate::checkpoint::CheckpointTuple;
use crate::errors::VerificationError;
use crate::receipt::{Receipt, format_line};

/// Proof of the ledger's size at a time. Every instance has passed verification.
#[pyclass(frozen, module = "nuvale")]
pub struct Cutoff {
    pub proof: CutoffProof,
    pub epochs: Arc<EpochChain>,
}

#[pymethods]
impl Cutoff {
    #[getter]
    fn time(&self) -> SystemTime {
        self.proof.cutoff.time.into()
    }

    #[getter]
    fn checkpoint(&self) -> CheckpointTuple {
        CheckpointTuple(self.proof.cutoff.checkpoint)
    }

    /// Whether the entry of `receipt` is before the cutoff. Raises `VerificationError` if either
    /// proves a recovery that has dropped the entries of the other.
    fn includes(&self, receipt: &Receipt) -> PyResult<bool> {
        if receipt.get_epochs().ledger_id() != self.epochs.ledger_id() {
            return Err(PyValueError::new_err(
                "the receipt and the cutoff are of different ledgers",
            ));
        }
        let (receipt, chains) = (receipt.build_receipt(), [receipt.get_epochs(), &self.epochs]);
        let [left, right] = chains.map(|epochs| epochs.current().genesis_block());
        if left == right {
            return Ok(self.proof.cutoff.includes(receipt.position));
        }
        let newest = std::cmp::max_by_key(chains[0], chains[1], |it| it.current().epoch());
        (self.proof.includes(&receipt, newest))
            .map_err(|error| VerificationError::new_err(error.to_string()))
    }

    /// One line that verifies with the genesis alone.
    fn to_json(&self) -> String {
        format_line(&self.proof, &self.epochs)
    }

    fn __repr__(&self) -> String {
        let nuvale_types::Cutoff { time, checkpoint } = self.proof.cutoff;
        format!("Cutoff(time='{time}', size={})", checkpoint.size)
    }
}
