//! Verified cutoff proofs.

use std::sync::Arc;
use std::time::SystemTime;

use nuvale_types::{CutoffProof, EpochChain};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

use crate::checkpoint::CheckpointTuple;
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

    /// Whether the entry of `receipt` is before the cutoff.
    fn includes(&self, receipt: &Receipt) -> PyResult<bool> {
        if receipt.get_epochs().ledger_id() != self.epochs.ledger_id() {
            return Err(PyValueError::new_err(
                "the receipt and the cutoff are of different ledgers",
            ));
        }
        Ok(self.proof.cutoff.includes(receipt.build_receipt().position))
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
