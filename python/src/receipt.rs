//! Verified receipts.

use std::sync::Arc;
use std::time::SystemTime;

use nuvale_client::format_json;
use nuvale_client::{CommittedEntry, format_self_contained_line};
use nuvale_types::envelope::EnvelopeFields;
use nuvale_types::{EpochChain, StreamKey};
use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use serde::Serialize;

use crate::pickling::encode_epochs;

/// Proof that an entry is committed at a position. Every instance has passed verification.
#[pyclass(frozen, module = "nuvale")]
pub struct Receipt {
    content: Content,
    /// Whether the append that returned it found its idempotency key committed.
    #[pyo3(get)]
    pub is_repeat: bool,
    /// Whether `write_receipts` marks its line as a part of a statement.
    pub is_of_statement: bool,
    /// Include the certificate's epoch. They need no lock, so a forked child may use the receipt.
    epochs: Arc<EpochChain>,
}

enum Content {
    /// Shares its proof with the other entries of its response, until `build_receipt` extracts it.
    Shared(CommittedEntry),
    Complete(Box<nuvale_types::Receipt>),
}

impl Receipt {
    pub fn from_committed(entry: CommittedEntry, epochs: Arc<EpochChain>) -> Self {
        Self { content: Content::Shared(entry), is_repeat: false, is_of_statement: false, epochs }
    }

    pub fn from_verified(receipt: nuvale_types::Receipt, epochs: Arc<EpochChain>) -> Self {
        Self {
            content: Content::Complete(Box::new(receipt)),
            is_repeat: false,
            is_of_statement: false,
            epochs,
        }
    }

    pub fn build_receipt(&self) -> nuvale_types::Receipt {
        match &self.content {
            Content::Shared(entry) => entry.build_receipt(),
            Content::Complete(receipt) => (**receipt).clone(),
        }
    }

    pub fn get_epochs(&self) -> &EpochChain {
        &self.epochs
    }

    fn get_envelope(&self) -> Option<EnvelopeFields<'_>> {
        match &self.content {
            Content::Shared(entry) => entry.split_payload().0,
            Content::Complete(receipt) => receipt.entry.get_envelope(),
        }
    }

    fn get_stream(&self) -> StreamKey {
        match &self.content {
            Content::Shared(entry) => entry.stream(),
            Content::Complete(receipt) => {
                StreamKey { member_id: receipt.entry.member_id, stream_id: receipt.entry.stream_id }
            }
        }
    }
}

#[pymethods]
impl Receipt {
    #[getter]
    fn position(&self) -> u64 {
        match &self.content {
            Content::Shared(entry) => entry.position.0,
            Content::Complete(receipt) => receipt.position.0,
        }
    }

    #[getter]
    fn recorded_at(&self) -> Option<SystemTime> {
        let time = match &self.content {
            Content::Shared(entry) => entry.certificate().get_time(),
            Content::Complete(receipt) => receipt.recorded_at(),
        };
        time.map(SystemTime::from)
    }

    #[getter]
    fn member_id(&self) -> u32 {
        self.get_stream().member_id.0
    }

    #[getter]
    fn stream_id(&self) -> u32 {
        self.get_stream().stream_id.0
    }

    #[getter]
    fn sequence(&self) -> u64 {
        match &self.content {
            Content::Shared(entry) => entry.sequence,
            Content::Complete(receipt) => receipt.entry.sequence,
        }
    }

    #[getter]
    fn payload(&self) -> &[u8] {
        match &self.content {
            Content::Shared(entry) => entry.split_payload().1,
            Content::Complete(receipt) => &receipt.entry.payload,
        }
    }

    #[getter]
    fn recipients(&self) -> Vec<u32> {
        self.get_envelope()
            .iter()
            .flat_map(EnvelopeFields::iter_recipients)
            .map(|id| id.0)
            .collect()
    }

    #[getter]
    fn idempotency_key(&self) -> Option<&str> {
        self.get_envelope()?.idempotency_key
    }

    #[getter]
    fn reference(&self) -> Option<&str> {
        self.get_envelope()?.reference
    }

    /// Returns one line of JSON that `Cluster.verify_receipt` and `nuvale verify` accept.
    fn to_json(&self) -> String {
        format_json(&self.build_receipt()).expect("a receipt is valid JSON")
    }

    fn __reduce__<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        let load = py.import("nuvale._native")?.getattr("load_receipt")?;
        (load, (encode_epochs(py, &self.epochs), self.to_json())).into_bound_py_any(py)
    }

    fn __repr__(&self) -> String {
        let StreamKey { member_id, stream_id } = self.get_stream();
        let (position, sequence) = (self.position(), self.sequence());
        format!(
            "Receipt(position={position}, member_id={member_id}, stream_id={stream_id}, sequence={sequence})"
        )
    }
}

/// Returns one line of JSON, without its line end, that verifies by itself.
pub fn format_line(content: &impl Serialize, epochs: &EpochChain) -> String {
    let mut line = Vec::new();
    let result = format_self_contained_line(&mut line, content, epochs);
    result.expect("a proof is valid JSON");
    line.pop();
    String::from_utf8(line).expect("JSON is UTF-8")
}
