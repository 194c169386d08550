//! One identity's requests.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::TryFutureExt;
use nuvale_client::{
    ClientOptions, Envelope, ExportOptions, KeyedWriter, Signer, StreamOptions, TimeRange,
};
use nuvale_types::{MemberId, NodeId, Position, StreamId, StreamKey};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use tokio::sync::OnceCell;

use crate::checkpoint::CheckpointTuple;
use crate::cluster::Cluster;
use crate::cutoff::Cutoff;
use crate::envelopes::{
    PageSource, SelectedReceipts, Statement, append_keyed_entries, build_envelope,
};
use crate::errors::{convert_error, convert_signer_error};
use crate::executor::ProcessLocal;
use crate::export::ExportReader;
use crate::operation::Operation;
use crate::reader::{Reader, ReceiptQuery, ReceiptReader};
use crate::receipt::{Receipt, format_line};
use crate::writer::{OpenedWriter, Outcomes, SingleOutcome, copy_payload};

#[pyclass(frozen, module = "nuvale._native")]
pub struct Client {
    client: ProcessLocal<nuvale_client::Client>,
    keyed_writer: ProcessLocal<Arc<OnceCell<KeyedWriter>>>,
}

#[pymethods]
impl Client {
    #[new]
    fn new(
        py: Python,
        cluster: &Cluster,
        key_file: PathBuf,
        timeout: f64,
        preferred_node: Option<u16>,
        pinned_node: Option<u16>,
        known_checkpoint: Option<CheckpointTuple>,
    ) -> PyResult<Self> {
        let options = ClientOptions {
            pinned_node: pinned_node.map(NodeId),
            preferred_node: preferred_node.map(NodeId),
            timeout: convert_timeout(timeout)?,
            known_checkpoint: known_checkpoint.map(|checkpoint| checkpoint.0),
        };
        let key = py.detach(|| Signer::load(key_file)).map_err(convert_signer_error)?;
        let client = nuvale_client::Client::new(cluster.inner.get()?.clone(), key, options);
        Ok(Self {
            client: ProcessLocal::new(client)?,
            keyed_writer: ProcessLocal::new(Arc::default())?,
        })
    }

    fn open_stream(&self, stream_id: u32, first_sequence: Option<u64>) -> PyResult<Operation> {
        self.start_request(move |client| async move {
            let options = StreamOptions {
                first_sequence,
                accepts_envelopes: true,
                ..StreamOptions::default()
            };
            let writer = client.open_stream(StreamId(stream_id), options).await?;
            Ok(OpenedWriter { client, writer })
        })
    }

    fn append_once(&self, entry: KeyedTuple) -> PyResult<Operation> {
        self.start_keyed_append(vec![convert_keyed_entry(entry)?], SingleOutcome)
    }

    /// Queues nothing unless every item has the right types.
    fn append_many_once(&self, entries: &Bound<PyAny>) -> PyResult<Operation> {
        let entries = entries.try_iter()?.map(|entry| convert_keyed_entry(entry?.extract()?));
        self.start_keyed_append(entries.collect::<PyResult<_>>()?, |outcomes| outcomes)
    }

    fn read_inbox(
        &self,
        from_position: u64,
        member_id: Option<u32>,
        follow: bool,
        since: Option<SystemTime>,
        until: Option<SystemTime>,
    ) -> PyResult<SelectedReceipts> {
        let (client, from) = (self.client.get()?.clone(), Position(from_position));
        let build_reader = move |member_id| match follow {
            true => client.follow_inbox(member_id, from, TimeRange { since, until }),
            false => client.read_inbox(member_id, from, TimeRange { since, until }),
        };
        let source = match member_id {
            Some(member_id) => PageSource::Selection(build_reader(MemberId(member_id)).into()),
            None => PageSource::Unresolved(Box::new(build_reader)),
        };
        SelectedReceipts::new(self.client.get()?.clone(), source)
    }

    fn find_by_reference(
        &self,
        reference: &str,
        since: Option<SystemTime>,
        until: Option<SystemTime>,
    ) -> PyResult<SelectedReceipts> {
        let client = self.client.get()?;
        let reader = client.find_by_reference(reference, TimeRange { since, until });
        SelectedReceipts::new(client.clone(), PageSource::Selection(reader.into()))
    }

    fn read_statement(
        &self,
        member_id: Option<u32>,
        since: Option<SystemTime>,
        until: SystemTime,
    ) -> PyResult<Operation> {
        if since > Some(until) {
            return Err(PyValueError::new_err("since is after until"));
        }
        let client = self.client.get()?.clone();
        Operation::new(async move {
            let member_id = resolve_member(&client, member_id).await.map_err(convert_error)?;
            let reader =
                client.read_statement(member_id, since, until).await.map_err(convert_error)?;
            let statement = Statement {
                statement: reader.statement().clone(),
                epochs: client.cluster().get_epochs(),
            };
            Ok((statement, SelectedReceipts::new(client, PageSource::Statement(reader.into()))?))
        })
    }

    fn get_receipt(
        &self,
        stream_id: u32,
        sequence: u64,
        member_id: Option<u32>,
    ) -> PyResult<Operation> {
        self.start_request(move |client| async move {
            let stream = resolve_stream(&client, member_id, stream_id).await?;
            let receipt = client.read_stream(stream, sequence, 1).await?.pop();
            Ok(receipt
                .map(|receipt| Receipt::from_verified(receipt, client.cluster().get_epochs())))
        })
    }

    fn list_streams(&self, member_id: Option<u32>) -> PyResult<Operation> {
        self.start_request(move |client| async move {
            let stream_ids = client.list_streams(resolve_member(&client, member_id).await?).await?;
            Ok(Vec::from_iter(stream_ids.into_iter().map(|stream_id| stream_id.0)))
        })
    }

    fn get_block_times(&self, positions: Vec<u64>) -> PyResult<Operation> {
        self.start_request(move |client| async move {
            let positions = Vec::from_iter(positions.into_iter().map(Position));
            let times = client.get_block_times(&positions).await?;
            Ok(Vec::from_iter(times.into_iter().map(SystemTime::from)))
        })
    }

    fn prove_cutoff(&self, time: SystemTime) -> PyResult<Operation> {
        self.start_request(move |client| async move {
            let proof = client.prove_cutoff(time).await?;
            Ok(Cutoff { proof, epochs: client.cluster().get_epochs() })
        })
    }

    fn prove_inclusion(&self, position: u64) -> PyResult<Operation> {
        self.start_request(move |client| async move {
            let proof = client.prove_inclusion(Position(position)).await?;
            Ok(format_line(&proof, &client.cluster().get_epochs()))
        })
    }

    fn prove_consistency(&self, old_checkpoint: CheckpointTuple) -> PyResult<Operation> {
        if old_checkpoint.0.size == 0 {
            return Err(PyValueError::new_err("old_checkpoint has size 0, expected at least 1"));
        }
        self.start_request(move |client| async move {
            let proof = client.prove_consistency(old_checkpoint.0).await?;
            Ok(format_line(&proof, &client.cluster().get_epochs()))
        })
    }

    fn get_next_sequence(&self, stream_id: u32, member_id: Option<u32>) -> PyResult<Operation> {
        self.start_request(move |client| async move {
            client.get_next_sequence(resolve_stream(&client, member_id, stream_id).await?).await
        })
    }

    fn get_checkpoint(&self) -> PyResult<Operation> {
        self.start_request(
            |client| async move { client.link_checkpoints().await.map(CheckpointTuple) },
        )
    }

    fn read(
        &self,
        from_position: u64,
        count: Option<u64>,
        min_size: u64,
        follow: bool,
        since: Option<SystemTime>,
        until: Option<SystemTime>,
    ) -> PyResult<Reader> {
        let (from, count) = (Position(from_position), count.unwrap_or(u64::MAX));
        let client = self.client.get()?;
        let reader = match follow {
            true => client.follow(from, count, min_size),
            false => client.read_range(from, count, min_size),
        };
        Reader::new(reader.restrict_to_times(TimeRange { since, until }))
    }

    fn export(
        &self,
        from_position: u64,
        member_id: Option<u32>,
        follow: bool,
        since: Option<SystemTime>,
        until: Option<SystemTime>,
    ) -> PyResult<ExportReader> {
        let (from, times) = (Position(from_position), TimeRange { since, until });
        let options = ExportOptions { member_id: member_id.map(MemberId), from, times, follow };
        ExportReader::new(self.client.get()?.export(options))
    }

    fn list_receipts(
        &self,
        stream_id: u32,
        from_sequence: u64,
        member_id: Option<u32>,
        since: Option<SystemTime>,
        until: Option<SystemTime>,
    ) -> PyResult<ReceiptReader> {
        let times = TimeRange { since, until };
        let query = ReceiptQuery { member_id, stream_id, from_sequence, times };
        ReceiptReader::new(self.client.get()?.clone(), query)
    }
}

/// A `nuvale.KeyedEntry`: the payload, the idempotency key, the recipients and the reference.
type KeyedTuple<'py> = (Bound<'py, PyAny>, String, Vec<u32>, Option<String>);

fn convert_keyed_entry((payload, key, to, reference): KeyedTuple) -> PyResult<(Envelope, Bytes)> {
    Ok((build_envelope(Some(key), to, reference), copy_payload(&payload)?))
}

impl Client {
    fn start_keyed_append<T>(
        &self,
        entries: Vec<(Envelope, Bytes)>,
        wrap_outcomes: fn(Outcomes) -> T,
    ) -> PyResult<Operation>
    where
        T: for<'py> IntoPyObject<'py> + Send + 'static,
    {
        let writer = self.keyed_writer.get()?.clone();
        self.start_request(move |client| async move {
            let outcomes = append_keyed_entries(&client, &writer, entries).await;
            Ok(wrap_outcomes(Outcomes { outcomes, epochs: client.cluster().get_epochs() }))
        })
    }

    fn start_request<T, F>(
        &self,
        request: impl FnOnce(nuvale_client::Client) -> F,
    ) -> PyResult<Operation>
    where
        T: for<'py> IntoPyObject<'py> + Send + 'static,
        F: Future<Output = Result<T, nuvale_client::Error>> + Send + 'static,
    {
        Operation::new(request(self.client.get()?.clone()).map_err(convert_error))
    }
}

#[pyfunction]
pub fn has_range_ended(until: SystemTime) -> bool {
    TimeRange { since: None, until: Some(until) }.has_ended()
}

fn convert_timeout(seconds: f64) -> PyResult<Duration> {
    let timeout = Duration::try_from_secs_f64(seconds).ok().filter(|timeout| !timeout.is_zero());
    timeout.ok_or_else(|| {
        PyValueError::new_err(format!(
            "timeout is {seconds}, expected a positive number of seconds"
        ))
    })
}

pub async fn resolve_stream(
    client: &nuvale_client::Client,
    member_id: Option<u32>,
    stream_id: u32,
) -> Result<StreamKey, nuvale_client::Error> {
    let member_id = resolve_member(client, member_id).await?;
    Ok(StreamKey { member_id, stream_id: StreamId(stream_id) })
}

async fn resolve_member(
    client: &nuvale_client::Client,
    member_id: Option<u32>,
) -> Result<MemberId, nuvale_client::Error> {
    match member_id {
        Some(member_id) => Ok(MemberId(member_id)),
        None => client.get_member_id().await,
    }
}
