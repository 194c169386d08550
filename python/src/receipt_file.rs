//! Saves many receipts, formatted on all cores.

use nuvale_client::{StatementReader, format_receipts_in_parallel};
use pyo3::exceptions::{PyOSError, PyValueError};
use pyo3::prelude::*;
use pyo3::types::PyBytes;

use crate::executor::Executor;
use crate::receipt::Receipt;

/// Bounds the text that waits to be written, and the delay of Ctrl-C.
const LINES_PER_GROUP: usize = 2048;

/// Writes one line of JSON per receipt to a binary file. All must be of one ledger.
#[pyfunction]
pub fn write_receipts(py: Python, receipts: Vec<Py<Receipt>>, file: &Bound<PyAny>) -> PyResult<()> {
    let receipts: Vec<_> = receipts.iter().map(Py::get).collect();
    let get_ledger_id = |receipt: &Receipt| receipt.get_epochs().ledger_id();
    if receipts.array_windows().any(|[left, right]| get_ledger_id(left) != get_ledger_id(right)) {
        return Err(PyValueError::new_err("the receipts are of different ledgers"));
    }
    let pool = Executor::get_current()?.get_thread_pool()?;
    let parts = receipts.chunk_by(|left, right| left.is_of_statement == right.is_of_statement);
    for group in parts.flat_map(|part| part.chunks(LINES_PER_GROUP)) {
        let format_group = || match group[0].is_of_statement {
            true => {
                StatementReader::format_marked_receipts_in_parallel(group, |it| it.build_receipt())
            }
            false => format_receipts_in_parallel(group, |it| it.build_receipt()),
        };
        let texts = py.detach(|| pool.install(format_group));
        for text in texts.map_err(|error| PyValueError::new_err(error.to_string()))? {
            write_all(file, &text)?;
        }
        py.check_signals()?;
    }
    Ok(())
}

/// A raw file may take only a part of `text` in one call, and returns `None` if it would block.
/// Any other object that returns no count has taken everything.
fn write_all(file: &Bound<PyAny>, mut text: &[u8]) -> PyResult<()> {
    let py = file.py();
    while !text.is_empty() {
        let length = text.len();
        match file.call_method1("write", (PyBytes::new(py, text),))?.extract::<Option<usize>>()? {
            None if !file.is_instance(&py.import("io")?.getattr("RawIOBase")?)? => break,
            Some(count) if (1..=length).contains(&count) => text = &text[count..],
            count => {
                return Err(PyOSError::new_err(format!(
                    "file.write() took {} of {length} bytes, so the receipts are incomplete",
                    count.unwrap_or(0)
                )));
            }
        }
    }
    Ok(())
}
