//! The Rust SDK. It trusts the genesis configuration and verifies everything that a node says.
//!
//! ```no_run
//! use nuvale_client::{Client, ClientOptions, Cluster, Signer, StreamId, StreamOptions};
//!
//! # async fn run() -> anyhow::Result<()> {
//! let cluster = Cluster::open("cluster.toml")?;
//! let client = Client::new(cluster, Signer::load("members/0.key")?, ClientOptions::default());
//! let writer = client.open_stream(StreamId(0), StreamOptions::default()).await?;
//! let committed = writer.append("an instruction".into()).await?;
//! let page = client.read(committed.position, 1, 0).await?;
//! assert_eq!(page.leaves[0].leaf_hash, committed.leaf_hash);
//! # Ok(())
//! # }
//! ```
//!
//! Every `async` function needs a Tokio runtime with I/O and timers. A writer also needs the
//! runtime that opened its stream to keep running. After its shutdown, entries can fail with
//! [`Error::Shutdown`].

mod administration;
mod admission;
mod checkpoints;
mod client;
mod clock;
mod cluster;
mod committed;
mod configuration_change;
mod configuration_checks;
mod confirmation_state;
mod conflicting_epochs;
mod connection;
mod copy_check;
mod copy_verification;
mod display_controls;
mod documents;
mod entry_limits;
mod envelopes;
mod error;
mod evidence;
mod input_check;
mod key_index_check;
mod keyed;
mod line_formatter;
mod line_reader;
mod lookup_delays;
mod lost_entries;
mod parallel;
mod proof_documents;
mod proofs;
mod quorum;
mod read;
mod read_lanes;
mod request;
mod writer;

pub use self::administration::{
    BlockPage, ChallengeAnswer, NodeReport, NodeState, NodeStatus, find_newest_status,
};
pub use self::admission::EntryIdentity;
pub use self::checkpoints::{Fork, TrustedCheckpoint};
pub use self::client::{Client, ClientOptions};
pub use self::cluster::Cluster;
pub use self::committed::CommittedEntry;
pub use self::copy_check::WipeCheck;
pub use self::display_controls::{format_json, is_display_control};
pub use self::documents::{
    CertifiedLine, CutoffRelation, CutoffTracker, FileVerifier, Gap, InvalidLine, Line, LineResult,
    ListPart, ListWriter, MAX_DOCUMENT_BYTES, Omissions, ProvedFact, Verdict, VerdictTally,
    format_statement_line, read_document_group, verify_cutoff, verify_lines, verify_receipt,
};
pub use self::error::{AppendError, Error, NodeError, Rejection};
pub use self::evidence::EvidenceReader;
pub use self::input_check::{InputCheck, InputError};
pub use self::keyed::{KeyComparison, KeyedEntry, KeyedRecord, KeyedWriter, PendingKeyedAppend};
pub use self::line_formatter::{
    format_dated_receipts, format_evidence_line, format_line, format_receipts,
    format_receipts_in_parallel, format_self_contained_line,
};
pub use self::line_reader::{LineError, LineReader};
#[doc(hidden)]
pub use self::parallel::{has_thread_pool, run_on_new_thread};
pub use self::proof_documents::ProofDocument;
pub use self::proofs::InclusionProof;
pub use self::read::{
    CSV_HEADER, CheckpointLine, DatedEntry, ExportOptions, ExportReader, Leaf, MemberReader, Page,
    Reader, ReceiptReader, RowFormat, SelectionReader, StatementReader, TimeBound, TimeRange,
    format_leaves, format_rows,
};
pub use self::writer::{
    AppendChain, Completion, CompletionCallback, PendingAppend, StreamOptions, StreamWriter,
};
pub use bytes::Bytes;
pub use nuvale_api::files::FileError;
pub use nuvale_api::files::read_key_file;
pub use nuvale_signer::{ExternalKey, KeySource, Signer, SignerError, report_readable_secret};
pub use nuvale_types::{
    self as types, BlockTime, Checkpoint, Cutoff, CutoffProof, Envelope, EnvelopeError, EpochChain,
    MemberId, NodeId, Position, Receipt, StreamId, StreamKey,
};
