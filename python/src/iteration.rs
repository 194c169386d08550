//! Hands the items of a reader to Python.
//!
//! A signal handler can raise between any two bytecodes. None runs here between the removal of an item
//! and its return, so an exception never loses one. A `reader` has `take_item` and `fetch_page`.

use parking_lot::Mutex;
use pyo3::exceptions::{PyStopAsyncIteration, PyStopIteration};
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::PyTuple;

fn take_item<'py>(reader: &Bound<'py, PyAny>) -> PyResult<Option<Bound<'py, PyAny>>> {
    let item = reader.call_method0(intern!(reader.py(), "take_item"))?;
    Ok((!item.is_none()).then_some(item))
}

/// Holds `None` after `drop_reader`, which ends the iteration.
struct ClosableReader(Mutex<Option<Py<PyAny>>>);

impl ClosableReader {
    fn get_reader(&self, py: Python) -> Option<Py<PyAny>> {
        self.0.lock().as_ref().map(|reader| reader.clone_ref(py))
    }

    fn drop_reader(&self) {
        // The destructor runs after the lock is released.
        let _reader = self.0.lock().take();
    }
}

#[pyclass(frozen, generic, subclass, module = "nuvale._native")]
pub struct BlockingIterator {
    reader: ClosableReader,
}

#[pymethods]
impl BlockingIterator {
    #[new]
    fn new(reader: Py<PyAny>) -> Self {
        Self { reader: ClosableReader(Mutex::new(Some(reader))) }
    }

    fn __iter__(this: Py<Self>) -> Py<Self> {
        this
    }

    fn close(&self) {
        self.reader.drop_reader();
    }

    fn __next__<'py>(&self, py: Python<'py>) -> PyResult<Option<Bound<'py, PyAny>>> {
        let Some(reader) = self.reader.get_reader(py) else { return Ok(None) };
        let reader = reader.bind(py);
        loop {
            let item = take_item(reader)?;
            if item.is_some()
                || !reader.call_method0("fetch_page")?.call_method0("wait")?.is_truthy()?
            {
                return Ok(item);
            }
        }
    }
}

/// Its `__anext__` cannot raise, which would crash `anext(iterator, default)` in CPython 3.11.
#[pyclass(frozen, generic, subclass, module = "nuvale._native")]
pub struct AsyncioIterator {
    reader: ClosableReader,
}

#[pymethods]
impl AsyncioIterator {
    #[new]
    fn new(reader: Py<PyAny>) -> Self {
        Self { reader: ClosableReader(Mutex::new(Some(reader))) }
    }

    fn __aiter__(this: Py<Self>) -> Py<Self> {
        this
    }

    fn __anext__(&self, py: Python) -> NextItem {
        NextItem { reader: self.reader.get_reader(py), page_wait: Mutex::default() }
    }

    fn aclose<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        self.reader.drop_reader();
        py.import("asyncio")?.call_method1("sleep", (0,))
    }
}

/// The coroutine of `__anext__`.
#[pyclass(frozen, module = "nuvale._native")]
struct NextItem {
    /// `None` if the iterator was closed.
    reader: Option<Py<PyAny>>,
    /// The coroutine that waits for a page.
    page_wait: Mutex<Option<Py<PyAny>>>,
}

#[pymethods]
impl NextItem {
    fn __await__(this: Py<Self>) -> Py<Self> {
        this
    }

    fn __iter__(this: Py<Self>) -> Py<Self> {
        this
    }

    fn __next__(&self, py: Python) -> PyResult<Py<PyAny>> {
        loop {
            let started_wait = self.page_wait.lock().take();
            if started_wait.is_none()
                && let Some(item) = take_item(self.get_reader()?.bind(py))?
            {
                return Err(PyStopIteration::new_err((item.unbind(),)));
            }
            let page_wait = started_wait.map_or_else(|| self.start_page_wait(py), Ok)?;
            match page_wait.call_method1(py, "send", (py.None(),)) {
                Ok(future) => {
                    *self.page_wait.lock() = Some(page_wait);
                    return Ok(future);
                }
                Err(error) if !error.is_instance_of::<PyStopIteration>(py) => return Err(error),
                Err(result) if result.value(py).getattr("value")?.is_truthy()? => {}
                Err(_) => return Err(PyStopAsyncIteration::new_err(())),
            }
        }
    }

    #[pyo3(signature = (_value, /))]
    fn send(&self, py: Python, _value: Py<PyAny>) -> PyResult<Py<PyAny>> {
        self.__next__(py)
    }

    #[pyo3(signature = (*exception))]
    fn throw(&self, py: Python, exception: &Bound<PyTuple>) -> PyResult<Py<PyAny>> {
        let started_wait = self.page_wait.lock().take();
        started_wait
            .map_or_else(|| self.start_page_wait(py), Ok)?
            .call_method1(py, "throw", exception)
    }

    fn close(&self, py: Python) -> PyResult<()> {
        let started_wait = self.page_wait.lock().take();
        started_wait.map_or(Ok(()), |wait| wait.call_method0(py, "close").map(drop))
    }
}

impl NextItem {
    fn get_reader(&self) -> PyResult<&Py<PyAny>> {
        self.reader.as_ref().ok_or_else(|| PyStopAsyncIteration::new_err(()))
    }

    fn start_page_wait(&self, py: Python) -> PyResult<Py<PyAny>> {
        let operation = self.get_reader()?.call_method0(py, "fetch_page")?;
        Ok(py.import("nuvale._event_loop")?.call_method1("wait_for_result", (operation,))?.unbind())
    }
}
