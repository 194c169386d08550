//! Appends with idempotency keys, and reads by envelope.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use nuvale_client::{
    AppendError, Client, Envelope, Error, KeyedEntry, KeyedWriter, Rejection, SelectionReader,
    StatementReader, format_statement_line,
};
use nuvale_types::{EpochChain, MemberId, MemberStatement};
use parking_lot::Mutex;
use pyo3::prelude::*;
use tokio::sync::OnceCell;

use crate::cutoff::Cutoff;
use crate::errors::convert_error;
use crate::executor::ProcessLocal;
use crate::operation::Operation;
use crate::receipt::Receipt;

pub fn build_envelope(
    idempotency_key: Option<String>,
    to: Vec<u32>,
    reference: Option<String>,
) -> Envelope {
    Envelope { recipients: to.into_iter().map(MemberId).collect(), idempotency_key, reference }
}

/// Returns one outcome per entry. `writer` is opened by the first call.
pub async fn append_keyed_entries(
    client: &Client,
    writer: &OnceCell<KeyedWriter>,
    entries: Vec<(Envelope, Bytes)>,
) -> Vec<Result<KeyedEntry, AppendError>> {
    let writer = match writer.get_or_try_init(|| client.open_keyed_writer()).await {
        Ok(writer) => writer,
        Err(error) => {
            let error = AppendError::from_possible_repeat(Rejection::NotSent(error));
            return vec![Err(error); entries.len()];
        }
    };
    writer.append_many(entries).await
}

pub enum PageSource {
    /// Builds the reader, given the client's member ID.
    Unresolved(Box<dyn Fn(MemberId) -> SelectionReader + Send>),
    Selection(Box<SelectionReader>),
    Statement(Box<StatementReader>),
}

/// Keeps each page until Python has taken its receipts, so a cancelled wait skips none.
#[pyclass(frozen, module = "nuvale._native")]
pub struct SelectedReceipts(ProcessLocal<Arc<Pages>>);

struct Pages {
    client: Client,
    source: tokio::sync::Mutex<PageSource>,
    buffer: Mutex<VecDeque<Receipt>>,
}

impl SelectedReceipts {
    pub fn new(client: Client, source: PageSource) -> PyResult<Self> {
        ProcessLocal::new(Arc::new(Pages {
            client,
            source: source.into(),
            buffer: Mutex::default(),
        }))
        .map(Self)
    }
}

#[pymethods]
impl SelectedReceipts {
    fn take_item(&self) -> PyResult<Option<Receipt>> {
        Ok(self.0.get()?.buffer.lock().pop_front())
    }

    /// Resolves to false after the last page.
    fn fetch_page(&self) -> PyResult<Operation> {
        let pages = self.0.get()?.clone();
        Operation::new(async move { pages.fill_buffer().await.map_err(convert_error) })
    }
}

impl Pages {
    async fn fill_buffer(&self) -> Result<bool, Error> {
        let mut source = self.source.lock().await;
        while self.buffer.lock().is_empty() {
            let page = match &mut *source {
                PageSource::Unresolved(build_reader) => {
                    let member_id = self.client.get_member_id().await?;
                    *source = PageSource::Selection(build_reader(member_id).into());
                    continue;
                }
                PageSource::Selection(reader) => reader.next_page(u64::MAX).await?,
                PageSource::Statement(reader) => reader.next_page(u64::MAX).await?,
            };
            if page.is_empty() {
                return Ok(false);
            }
            let epochs = self.client.cluster().get_epochs();
            self.buffer.lock().extend(page.into_iter().map(|verified| {
                let mut receipt = Receipt::from_verified(verified, epochs.clone());
                receipt.is_of_statement = matches!(*source, PageSource::Statement(_));
                receipt
            }));
        }
        Ok(true)
    }
}

/// Verified proof of how many entries a member has sent and received between two cutoffs.
#[pyclass(frozen, module = "nuvale")]
pub struct Statement {
    pub statement: MemberStatement,
    pub epochs: Arc<EpochChain>,
}

#[pymethods]
impl Statement {
    #[getter]
    fn member_id(&self) -> u32 {
        self.statement.member_id.0
    }

    #[getter]
    fn sent_count(&self) -> u64 {
        self.statement.sent_count
    }

    #[getter]
    fn received_count(&self) -> u64 {
        self.statement.received_count
    }

    #[getter]
    fn since(&self) -> Option<Cutoff> {
        self.statement.since.clone().map(|proof| Cutoff { proof, epochs: self.epochs.clone() })
    }

    #[getter]
    fn until(&self) -> Cutoff {
        Cutoff { proof: self.statement.until.clone(), epochs: self.epochs.clone() }
    }

    /// The first line of the statement's file. The lines of its receipts must follow.
    fn to_json(&self) -> String {
        let mut line = Vec::new();
        format_statement_line(&mut line, &self.statement, &self.epochs).expect("it is valid JSON");
        line.pop();
        String::from_utf8(line).expect("JSON is UTF-8")
    }

    fn __repr__(&self) -> String {
        let MemberStatement { member_id, sent_count, received_count, .. } = self.statement;
        format!(
            "Statement(member_id={member_id}, sent_count={sent_count}, received_count={received_count})"
        )
    }
}
