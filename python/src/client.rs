//! One identity's requests.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use futures::TryFutureExt;
use nuvale_client::{ClientOptions, ExportOptions, StreamOptions, TimeRange, read_key_file};
use nuvale_types::{MemberId, NodeId, Position, StreamId, StreamKey};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

use crate::checkpoint::CheckpointTuple;
use crate::cluster::Cluster;
use crate::cutoff::Cutoff;
use crate::errors::{convert_error, convert_file_error};
use crate::executor::ProcessLocal;
use crate::export::ExportReader;
use crate::operation::Operation;
use crate::reader::{Reader, ReceiptQuery, ReceiptReader};
use crate::receipt::{Receipt, format_line};
use crate::writer::OpenedWriter;

#[pyclass(frozen, module = "nuvale._native")]
pub struct Client {
    client: ProcessLocal<nuvale_client::Client>,
}

#[pymethods]
impl Client {
    #[new]
    fn new(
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
        let key = read_key_file(key_file).map_err(convert_file_error)?;
        let client = nuvale_client::Client::new(cluster.inner.get()?.clone(), key, options);
        Ok(Self { client: ProcessLocal::new(client)? })
    }

    fn open_stream(&self, stream_id: u32, first_sequence: Option<u64>) -> PyResult<Operation> {
        self.start_request(move |client| async move {
            let options = StreamOptions { first_sequence, ..StreamOptions::default() };
            let writer = client.open_stream(StreamId(stream_id), options).await?;
            Ok(OpenedWriter { cluster: client.cluster().clone(), writer })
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

impl Client {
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
