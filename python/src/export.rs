//! Pages of entries with their block times.

use std::sync::Arc;
use std::time::SystemTime;

use nuvale_types::envelope::EnvelopeFields;
use parking_lot::Mutex;
use pyo3::prelude::*;

use crate::errors::convert_error;
use crate::executor::ProcessLocal;
use crate::operation::Operation;

/// A verified entry with the time of the block that appended it.
#[pyclass(frozen, module = "nuvale")]
pub struct DatedEntry(nuvale_client::DatedEntry);

impl DatedEntry {
    fn get_envelope(&self) -> Option<EnvelopeFields<'_>> {
        self.0.entry.get_envelope()
    }
}

#[pymethods]
impl DatedEntry {
    #[getter]
    fn position(&self) -> u64 {
        self.0.position.0
    }

    #[getter]
    fn block_time(&self) -> SystemTime {
        self.0.block_time.into()
    }

    #[getter]
    fn member_id(&self) -> u32 {
        self.0.entry.member_id.0
    }

    #[getter]
    fn stream_id(&self) -> u32 {
        self.0.entry.stream_id.0
    }

    #[getter]
    fn sequence(&self) -> u64 {
        self.0.entry.sequence
    }

    #[getter]
    fn payload(&self) -> &[u8] {
        &self.0.entry.payload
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
        format!("DatedEntry(position={}, block_time='{}')", self.0.position, self.0.block_time)
    }
}

/// Each item is a page. It stays here until Python has taken it, so a cancelled wait skips none.
#[pyclass(frozen, module = "nuvale._native")]
pub struct ExportReader {
    reader: ProcessLocal<Arc<tokio::sync::Mutex<nuvale_client::ExportReader>>>,
    page: Arc<Mutex<Option<Vec<nuvale_client::DatedEntry>>>>,
}

impl ExportReader {
    pub fn new(reader: nuvale_client::ExportReader) -> PyResult<Self> {
        Ok(Self { reader: ProcessLocal::new(Arc::new(reader.into()))?, page: Arc::default() })
    }
}

#[pymethods]
impl ExportReader {
    fn take_item(&self) -> Option<Vec<DatedEntry>> {
        self.page.lock().take().map(|page| page.into_iter().map(DatedEntry).collect())
    }

    /// Resolves to false after the last page.
    fn fetch_page(&self) -> PyResult<Operation> {
        let (reader, page) = (self.reader.get()?.clone(), self.page.clone());
        Operation::new(async move {
            let mut reader = reader.lock().await;
            // Another caller may have fetched a page while this one waited for the lock.
            if page.lock().is_none() {
                let Some(entries) = reader.next_page().await.map_err(convert_error)? else {
                    return Ok(false);
                };
                *page.lock() = Some(entries);
            }
            Ok(true)
        })
    }
}
