//! Appends.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use futures::{FutureExt, TryFutureExt};
use nuvale_client::{
    AppendChain, AppendError, Client, CommittedEntry, Envelope, KeyedEntry, Rejection, StreamWriter,
};
use nuvale_types::EpochChain;
use pyo3::exceptions::{PyRuntimeError, PyTypeError};
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use pyo3::types::PyList;

use crate::envelopes::build_envelope;
use crate::errors::{IncompleteAppendError, convert_append_error, convert_error};
use crate::executor::ProcessLocal;
use crate::operation::Operation;
use crate::receipt::Receipt;

pub type Outcome = Result<KeyedEntry, AppendError>;

#[pyclass(frozen, module = "nuvale._native")]
pub struct Writer {
    first_sequence: Result<u64, nuvale_client::Error>,
    state: ProcessLocal<WriterState>,
}

struct WriterState {
    client: Client,
    writer: StreamWriter,
}

#[pymethods]
impl Writer {
    #[getter]
    fn get_first_sequence(&self) -> PyResult<u64> {
        self.first_sequence.clone().map_err(convert_error)
    }

    fn append(
        &self,
        payload: &Bound<PyAny>,
        to: Vec<u32>,
        reference: Option<String>,
    ) -> PyResult<Operation> {
        let (payload, envelope) = (copy_payload(payload)?, build_envelope(None, to, reference));
        let append = |client: Client, chain: AppendChain| async move {
            let (stored, rejection) = encode_entry(&client, &envelope, payload).await;
            vec![build_outcome(chain.append_within_timeout(stored).await, rejection)]
        };
        self.start_append(append, SingleOutcome)
    }

    /// Queues nothing unless the whole iterable is valid.
    fn append_many(
        &self,
        payloads: &Bound<PyAny>,
        to: Vec<u32>,
        reference: Option<String>,
    ) -> PyResult<Operation> {
        let envelope = build_envelope(None, to, reference);
        let payloads = payloads.try_iter()?.map(|payload| copy_payload(&payload?));
        let payloads = payloads.collect::<PyResult<_>>()?;
        self.start_append(
            |client, chain| append_payloads(client, chain, envelope, payloads),
            |outcomes| outcomes,
        )
    }
}

/// Converts to a [`Writer`].
pub struct OpenedWriter {
    pub client: Client,
    pub writer: StreamWriter,
}

impl<'py> IntoPyObject<'py> for OpenedWriter {
    type Target = Writer;
    type Output = Bound<'py, Writer>;
    type Error = PyErr;

    fn into_pyobject(self, py: Python<'py>) -> PyResult<Self::Output> {
        let first_sequence = self.writer.first_sequence();
        let state = WriterState { client: self.client, writer: self.writer };
        Bound::new(py, Writer { first_sequence, state: ProcessLocal::new(state)? })
    }
}

impl Writer {
    /// The entries are appended by a task that outlives the operation. Stopping halfway would leave
    /// a gap that shifts the sequence numbers of later entries.
    fn start_append<T, Append>(
        &self,
        append: impl FnOnce(Client, AppendChain) -> Append,
        wrap_outcomes: fn(Outcomes) -> T,
    ) -> PyResult<Operation>
    where
        T: for<'py> IntoPyObject<'py> + Send + 'static,
        Append: Future<Output = Vec<Outcome>> + Send + 'static,
    {
        let state = self.state.get()?;
        // Starting the chain on the caller's thread keeps entries in the order of the calls.
        let outcomes = append(state.client.clone(), state.writer.start_chain());
        let cluster = state.client.cluster().clone();
        let task = self.state.executor.runtime.spawn(async move {
            let outcomes = outcomes.await;
            wrap_outcomes(Outcomes { outcomes, epochs: cluster.get_epochs() })
        });
        Operation::new(task.map_err(|panic| PyRuntimeError::new_err(panic.to_string())))
    }
}

pub fn copy_payload(payload: &Bound<PyAny>) -> PyResult<Bytes> {
    match payload.extract::<PyBackedBytes>() {
        Ok(bytes) => Ok(Bytes::copy_from_slice(&bytes)),
        Err(_) => Err(PyTypeError::new_err(format!(
            "a payload must be bytes or bytearray, not {}",
            payload.get_type().name()?
        ))),
    }
}

/// An invalid entry becomes an empty one, which the writer rejects in its turn. So no later entry takes its
/// sequence number.
async fn encode_entry(
    client: &Client,
    envelope: &Envelope,
    payload: Bytes,
) -> (Bytes, Option<Rejection>) {
    match client.encode_entry(envelope, payload).await {
        Ok(stored) => (stored, None),
        Err(rejection) => (Bytes::new(), Some(rejection)),
    }
}

fn build_outcome(
    result: Result<CommittedEntry, AppendError>,
    rejection: Option<Rejection>,
) -> Outcome {
    let result = result.map_err(|error| rejection.map_or(error, AppendError::from_possible_repeat));
    result.map(|entry| KeyedEntry { entry, is_repeat: false })
}

/// Returns one outcome per payload.
async fn append_payloads(
    client: Client,
    mut chain: AppendChain,
    envelope: Envelope,
    payloads: Vec<Bytes>,
) -> Vec<Outcome> {
    let entry_count = payloads.len();
    let (mut outcomes, mut pending) = (Vec::with_capacity(entry_count), VecDeque::new());
    let mut unsent_outcome = None;
    // One refusal, which may have taken a request, applies to all entries.
    let refusal = client.check_envelope(&envelope).await.err();
    for payload in payloads {
        let (stored, rejection) = match refusal {
            Some(_) => (Bytes::new(), refusal.clone()),
            None => encode_entry(&client, &envelope, payload).await,
        };
        let rejection = rejection.map(Box::new);
        let result = chain.append_when_ready(stored).await;
        pending.push_back(result.map(|result| build_outcome(result, rejection.map(|it| *it))));
        while let Some(outcome) = pending.front_mut().and_then(FutureExt::now_or_never) {
            pending.pop_front();
            if matches!(outcome, Err(AppendError::Rejected(Rejection::NotSent(_)))) {
                unsent_outcome = Some(outcome.clone());
            }
            outcomes.push(outcome);
        }
        // The chain now rejects every entry.
        if unsent_outcome.is_some() {
            break;
        }
    }
    drop(chain);
    for entry in pending {
        outcomes.push(entry.await);
    }
    if let Some(outcome) = unsent_outcome {
        outcomes.resize(entry_count, outcome);
    }
    outcomes
}

/// Converts to a list of receipts, or raises `IncompleteAppendError`.
pub struct Outcomes {
    pub outcomes: Vec<Outcome>,
    pub epochs: Arc<EpochChain>,
}

impl<'py> IntoPyObject<'py> for Outcomes {
    type Target = PyList;
    type Output = Bound<'py, PyList>;
    type Error = PyErr;

    fn into_pyobject(self, py: Python<'py>) -> PyResult<Self::Output> {
        let failure = describe_failures(&self.outcomes);
        let list = PyList::empty(py);
        for outcome in self.outcomes {
            match convert_outcome(py, outcome, &self.epochs) {
                Ok(receipt) => list.append(receipt)?,
                Err(exception) => list.append(exception.into_value(py))?,
            }
        }
        match failure {
            Some(message) => Err(IncompleteAppendError::new_err((message, list.unbind()))),
            None => Ok(list),
        }
    }
}

/// Converts to the receipt of the only entry, or raises that entry's exception.
pub struct SingleOutcome(pub Outcomes);

impl<'py> IntoPyObject<'py> for SingleOutcome {
    type Target = Receipt;
    type Output = Bound<'py, Receipt>;
    type Error = PyErr;

    fn into_pyobject(mut self, py: Python<'py>) -> PyResult<Self::Output> {
        Bound::new(py, convert_outcome(py, self.0.outcomes.remove(0), &self.0.epochs)?)
    }
}

fn convert_outcome(py: Python, outcome: Outcome, epochs: &Arc<EpochChain>) -> PyResult<Receipt> {
    let KeyedEntry { entry, is_repeat } =
        outcome.map_err(|error| convert_append_error(py, error))?;
    let mut receipt = Receipt::from_committed(entry, epochs.clone());
    receipt.is_repeat = is_repeat;
    Ok(receipt)
}

fn describe_failures(outcomes: &[Outcome]) -> Option<String> {
    let mut failures = (outcomes.iter().enumerate())
        .filter_map(|(index, outcome)| Some((index, outcome.as_ref().err()?)));
    let (first_index, first_error) = failures.next()?;
    let (failure_count, entry_count) = (failures.count() + 1, outcomes.len());
    Some(format!(
        "{failure_count} of {entry_count} entries have no receipt; index {first_index}: {first_error}"
    ))
}
