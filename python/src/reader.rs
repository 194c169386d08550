//! Verified reads by position and by stream.

use std::collections::VecDeque;
use std::sync::Arc;

use nuvale_client::TimeRange;
use nuvale_types::VerifiedCertificate;
use nuvale_types::envelope::EnvelopeFields;
use parking_lot::Mutex;
use pyo3::prelude::*;

use crate::checkpoint::CheckpointTuple;
use crate::client::resolve_stream;
use crate::errors::convert_error;
use crate::executor::ProcessLocal;
use crate::operation::Operation;
use crate::receipt::Receipt;

/// One verified position. The entry's fields are `None` unless the client's key may see them.
#[pyclass(frozen, module = "nuvale")]
pub struct Leaf(nuvale_client::Leaf);

impl Leaf {
    fn get_envelope(&self) -> Option<EnvelopeFields<'_>> {
        self.0.entry.as_ref()?.get_envelope()
    }
}

#[pymethods]
impl Leaf {
    #[getter]
    fn position(&self) -> u64 {
        self.0.position.0
    }

    #[getter]
    fn leaf_hash(&self) -> String {
        self.0.leaf_hash.to_string()
    }

    #[getter]
    fn kind(&self) -> &'static str {
        match (&self.0.entry, &self.0.configuration_record) {
            (Some(_), _) => "entry",
            (None, Some(_)) => "configuration",
            (None, None) => "hidden",
        }
    }

    #[getter]
    fn member_id(&self) -> Option<u32> {
        self.0.entry.as_ref().map(|entry| entry.member_id.0)
    }

    #[getter]
    fn stream_id(&self) -> Option<u32> {
        self.0.entry.as_ref().map(|entry| entry.stream_id.0)
    }

    #[getter]
    fn sequence(&self) -> Option<u64> {
        self.0.entry.as_ref().map(|entry| entry.sequence)
    }

    #[getter]
    fn payload(&self) -> Option<&[u8]> {
        self.0.entry.as_ref().map(|entry| &*entry.payload)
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

    fn __repr__(&self) -> String {
        format!("Leaf(position={}, leaf_hash='{}')", self.0.position, self.0.leaf_hash)
    }
}

/// Keeps each page until Python has taken its leaves, so a cancelled wait skips none.
#[pyclass(frozen, module = "nuvale._native")]
pub struct Reader {
    pages: ProcessLocal<Arc<tokio::sync::Mutex<nuvale_client::Reader>>>,
    buffer: Arc<Mutex<Buffer>>,
}

#[derive(Default)]
struct Buffer {
    leaves: VecDeque<nuvale_client::Leaf>,
    certificate: Option<VerifiedCertificate>,
}

impl Reader {
    pub fn new(pages: nuvale_client::Reader) -> PyResult<Self> {
        Ok(Self { pages: ProcessLocal::new(Arc::new(pages.into()))?, buffer: Arc::default() })
    }
}

#[pymethods]
impl Reader {
    fn take_item(&self) -> Option<Leaf> {
        self.buffer.lock().leaves.pop_front().map(Leaf)
    }

    /// Resolves to false after the last page.
    fn fetch_page(&self) -> PyResult<Operation> {
        let (pages, buffer) = (self.pages.get()?.clone(), self.buffer.clone());
        Operation::new(async move {
            let mut pages = pages.lock().await;
            // Another caller may have fetched a page while this one waited for the lock.
            if buffer.lock().leaves.is_empty() {
                let Some(page) = pages.next_page().await.map_err(convert_error)? else {
                    return Ok(false);
                };
                *buffer.lock() =
                    Buffer { leaves: page.leaves.into(), certificate: Some(page.certificate) };
            }
            Ok(true)
        })
    }

    fn get_checkpoint(&self) -> Option<CheckpointTuple> {
        let buffer = self.buffer.lock();
        buffer.certificate.as_ref().map(|certificate| CheckpointTuple(certificate.checkpoint()))
    }

    fn format_certificate(&self) -> Option<String> {
        let certificate = self.buffer.lock().certificate.clone()?;
        Some(serde_json::to_string(certificate.as_shared()).expect("a certificate is valid JSON"))
    }
}

#[derive(Clone, Copy)]
pub struct ReceiptQuery {
    pub member_id: Option<u32>,
    pub stream_id: u32,
    pub from_sequence: u64,
    pub times: TimeRange,
}

/// Like [`Reader`], for the receipts of a stream.
#[pyclass(frozen, module = "nuvale._native")]
pub struct ReceiptReader(ProcessLocal<Arc<ReceiptPages>>);

struct ReceiptPages {
    client: nuvale_client::Client,
    query: ReceiptQuery,
    /// Absent until the member is known.
    reader: tokio::sync::Mutex<Option<nuvale_client::ReceiptReader>>,
    buffer: Mutex<VecDeque<Receipt>>,
}

impl ReceiptReader {
    pub fn new(client: nuvale_client::Client, query: ReceiptQuery) -> PyResult<Self> {
        let (reader, buffer) = Default::default();
        ProcessLocal::new(Arc::new(ReceiptPages { client, query, reader, buffer })).map(Self)
    }
}

#[pymethods]
impl ReceiptReader {
    fn take_item(&self) -> PyResult<Option<Receipt>> {
        Ok(self.0.get()?.buffer.lock().pop_front())
    }

    /// Resolves to false after the last page.
    fn fetch_page(&self) -> PyResult<Operation> {
        let pages = self.0.get()?.clone();
        Operation::new(async move { pages.fill_buffer().await.map_err(convert_error) })
    }
}

impl ReceiptPages {
    async fn fill_buffer(&self) -> Result<bool, nuvale_client::Error> {
        let ReceiptQuery { member_id, stream_id, from_sequence, times } = self.query;
        let stream = resolve_stream(&self.client, member_id, stream_id).await?;
        let mut reader = self.reader.lock().await;
        if !self.buffer.lock().is_empty() {
            return Ok(true);
        }
        let start_reader = || self.client.list_receipts(stream, from_sequence, times);
        let page = reader.get_or_insert_with(start_reader).next_page(u64::MAX).await?;
        let (has_receipts, epochs) = (!page.is_empty(), self.client.cluster().get_epochs());
        let convert_receipt = |receipt| Receipt::from_verified(receipt, epochs.clone());
        self.buffer.lock().extend(page.into_iter().map(convert_receipt));
        Ok(has_receipts)
    }
}
