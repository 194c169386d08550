//! `nuvale._native`: converts between Python and the Rust SDK, which does all verification and retries.
//!
//! A method that waits returns an `Operation`. The Python package resolves it, either by blocking
//! or on an event loop. No Rust thread ever runs Python code, so the interpreter can exit at any time.

#![cfg(feature = "extension")]

mod checkpoint;
mod client;
mod cluster;
mod cutoff;
mod envelopes;
mod errors;
mod executor;
mod export;
mod iteration;
mod operation;
mod pickling;
mod reader;
mod receipt;
mod receipt_file;
mod warnings;
mod writer;

#[pyo3::pymodule(name = "_native")]
mod native {
    #[pymodule_export]
    use crate::client::{Client, has_range_ended};
    #[pymodule_export]
    use crate::cluster::Cluster;
    #[pymodule_export]
    use crate::cutoff::Cutoff;
    #[pymodule_export]
    use crate::envelopes::{SelectedReceipts, Statement};
    #[pymodule_export]
    use crate::export::{DatedEntry, ExportReader};
    #[pymodule_export]
    use crate::iteration::{AsyncioIterator, BlockingIterator};
    #[pymodule_export]
    use crate::operation::{Operation, WakeQueue};
    #[pymodule_export]
    use crate::pickling::load_receipt;
    #[pymodule_export]
    use crate::reader::{Leaf, Reader, ReceiptReader};
    #[pymodule_export]
    use crate::receipt::Receipt;
    #[pymodule_export]
    use crate::receipt_file::write_receipts;
    #[pymodule_export]
    use crate::writer::Writer;

    #[pymodule_export]
    const VERSION: &str = env!("CARGO_PKG_VERSION");

    #[pymodule_init]
    fn initialize_module(module: &pyo3::Bound<'_, pyo3::types::PyModule>) -> pyo3::PyResult<()> {
        // This precedes every handler of C's `exit`, even of a PKCS #11 library that is still being loaded.
        // SAFETY: The function calls no Python API. If the table is full, its own exit handler remains.
        #[expect(unsafe_code)]
        unsafe {
            pyo3::ffi::Py_AtExit(Some(nuvale_signer::stop_token_calls))
        };
        crate::warnings::enable_warnings(module.py())
    }
}
