//! The trust anchor, and offline verification.

use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use nuvale_client::{
    CutoffTracker, FileVerifier, Gap, InvalidLine, Line, Verdict, VerdictTally,
    read_document_group, verify_cutoff, verify_receipt,
};
use nuvale_types::EpochChain;
use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;
use pyo3::pybacked::{PyBackedBytes, PyBackedStr};
use pyo3::types::{PyBytes, PyString};

use crate::cutoff::Cutoff;
use crate::errors::{VerificationError, convert_file_error};
use crate::executor::ProcessLocal;
use crate::receipt::Receipt;

/// A ledger, as its `cluster.toml` defines it. Share one among all clients of a process.
#[pyclass(frozen, module = "nuvale")]
pub struct Cluster {
    pub inner: ProcessLocal<nuvale_client::Cluster>,
    ledger_id: String,
    /// Includes the epochs of documents, which omit members and so cannot serve a client. Locked only with the GIL.
    proved_epochs: Mutex<Option<Arc<EpochChain>>>,
}

#[pymethods]
impl Cluster {
    #[new]
    fn new(cluster_file: PathBuf) -> PyResult<Self> {
        let inner = nuvale_client::Cluster::open(cluster_file).map_err(convert_file_error)?;
        Ok(Self {
            ledger_id: inner.ledger_id().to_string(),
            inner: ProcessLocal::new(inner)?,
            proved_epochs: Mutex::default(),
        })
    }

    /// The digest of the genesis configuration, in hexadecimal.
    #[getter]
    fn ledger_id(&self) -> &str {
        &self.ledger_id
    }

    /// Verifies one receipt offline and returns its content. Raises `VerificationError`.
    fn verify_receipt(&self, py: Python, line: Text) -> PyResult<Receipt> {
        let (receipt, epochs) =
            self.verify_with_epochs(py, |epochs| verify_receipt(epochs, line.as_ref()))?;
        let receipt = receipt.map_err(|error| VerificationError::new_err(format!("{error:#}")))?;
        Ok(Receipt::from_verified(receipt, epochs))
    }

    /// Verifies one cutoff proof offline and returns its content. Raises `VerificationError`.
    fn verify_cutoff(&self, py: Python, line: Text) -> PyResult<Cutoff> {
        let (proof, epochs) =
            self.verify_with_epochs(py, |epochs| verify_cutoff(epochs, line.as_ref()))?;
        let proof = proof.map_err(|error| VerificationError::new_err(format!("{error:#}")))?;
        Ok(Cutoff { proof, epochs })
    }

    /// Verifies lines of receipts, evidence and proofs offline, as `nuvale verify` does, and returns
    /// their count with what they do not prove. Raises `VerificationError` at the first invalid line, or if there is none.
    fn verify_lines<'py>(
        &self,
        py: Python<'py>,
        lines: &Bound<PyAny>,
    ) -> PyResult<Bound<'py, PyAny>> {
        if lines.is_instance_of::<PyString>() || lines.is_instance_of::<PyBytes>() {
            return Err(PyTypeError::new_err("expected an iterable of lines, such as a file"));
        }
        let mut lines = (1..).zip(lines.try_iter()?).map(|(number, line)| {
            PyResult::Ok(Line { number, content: Bytes::from_owner(line?.extract::<Text>()?) })
        });
        let (mut verifier, mut tally) = (FileVerifier::with_list_checks(), VerdictTally::default());
        let mut cutoffs = CutoffTracker::default();
        while let Some(group) = read_document_group(&mut lines)? {
            let verify_group = |epochs: &mut EpochChain| {
                let mut verdicts = verifier.verify_group(epochs, &group);
                verdicts.iter_mut().for_each(|verdict| _ = cutoffs.record_verdict(verdict, epochs));
                verdicts
            };
            record_verdicts(&mut tally, self.verify_with_epochs(py, verify_group)?.0)?;
            py.check_signals()?;
        }
        record_verdicts(&mut tally, verifier.finish_lists())?;
        if tally.line_count == 0 {
            return Err(VerificationError::new_err("the input has no receipt, evidence or proof"));
        }
        build_verified_lines(py, &tally)
    }

    fn __repr__(&self) -> String {
        format!("Cluster(ledger_id='{}')", self.ledger_id)
    }
}

impl Cluster {
    /// Runs `verify` on the thread pool, and keeps the epochs that it adds.
    fn verify_with_epochs<T: Send>(
        &self,
        py: Python,
        verify: impl FnOnce(&mut EpochChain) -> T + Send,
    ) -> PyResult<(T, Arc<EpochChain>)> {
        let (cluster, pool) = (self.inner.get()?, self.inner.executor.get_thread_pool()?);
        let lock_proved = || self.proved_epochs.lock().expect("no holder of the lock panics");
        let proved = lock_proved().clone();
        let (result, epochs) = py.detach(|| {
            cluster.try_reload_epoch_file().map_err(convert_file_error)?;
            let mut epochs = EpochChain::clone(&cluster.get_epochs());
            let known_epoch = epochs.current().epoch();
            // What the nodes have proved since then takes precedence.
            proved.and_then(|proved| epochs.merge(&proved).ok());
            let result = pool.install(|| verify(&mut epochs));
            (epochs.list_stored_proofs().into_iter())
                .filter(|proof| proof.record.change.epoch > known_epoch)
                .try_for_each(|proof| cluster.add_epoch_proof(proof))
                .map_err(|error| VerificationError::new_err(error.to_string()))?;
            PyResult::Ok((result, Arc::new(epochs)))
        })?;
        *lock_proved() = Some(epochs.clone());
        Ok((result, epochs))
    }
}

/// Fails at the first invalid line.
fn record_verdicts(tally: &mut VerdictTally, verdicts: Vec<Verdict>) -> PyResult<()> {
    match verdicts.into_iter().find_map(|verdict| tally.record_verdict(verdict)) {
        Some(InvalidLine { line_number, message }) => {
            Err(VerificationError::new_err(format!("line {line_number}: {message}")))
        }
        None => Ok(()),
    }
}

/// Returns a `nuvale.VerifiedLines`.
fn build_verified_lines<'py>(py: Python<'py>, tally: &VerdictTally) -> PyResult<Bound<'py, PyAny>> {
    let (module, omissions) = (py.import("nuvale._verification")?, tally.find_omissions());
    let convert_gap = |Gap { member_id, stream_id, first, last }| {
        module
            .call_method1("Gap", (member_id.map(|id| id.0), stream_id.map(|id| id.0), first, last))
    };
    let gaps = omissions.gaps.into_iter().map(convert_gap).collect::<PyResult<Vec<_>>>()?;
    let result = module.call_method1("VerifiedLines", (tally.line_count,))?;
    result.setattr("statement_count", tally.statement_count)?;
    result.setattr("hash_only_count", omissions.hash_only_count)?;
    result.setattr("gap_count", omissions.gap_count)?;
    result.setattr("gaps", gaps)?;
    Ok(result)
}

/// JSON that is borrowed from Python.
#[derive(FromPyObject)]
enum Text {
    #[pyo3(annotation = "bytes")]
    Binary(PyBackedBytes),
    #[pyo3(annotation = "str")]
    Unicode(PyBackedStr),
}

impl AsRef<[u8]> for Text {
    fn as_ref(&self) -> &[u8] {
        match self {
            Self::Binary(bytes) => bytes,
            Self::Unicode(text) => text.as_bytes(),
        }
    }
}
