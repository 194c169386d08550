//! Flow control as state machines without I/O, a clock, threads or ambient randomness.
//!
//! `handle_*` functions take inputs, `poll_*` functions return outputs, and time is a parameter.
//! Signing, hashing and verifying are the driver's work.
//!
//! | Type | Job | One per |
//! |---|---|---|
//! | [`Writer`] | Groups, sends and resolves the entries of one stream | Stream |
//! | [`KeyQueue`] | Looks up idempotency keys, and feeds a [`Writer`] | Keyed writer |
//! | [`Request`] | Retries one read | Request |
//! | [`Router`] | Orders the nodes for both | Client |
//! | [`ClusterHealth`] | Remembers which nodes are faulty or slow | Process |
//! | [`Ingress`] | Admits submissions, batches them and reports their outcomes | Node |
//! | [`peer::Routes`] | Chooses the links that carry a broadcast | Node |
//! | [`peer::Outbox`] | Bounds and coalesces the frames for a peer | Peer connection |

mod average;
mod backoff;
mod health;
mod ingress;
pub mod limits;
pub mod peer;
mod proximity;
mod refusal;
mod request;
mod router;
mod timeouts;
mod writer;

pub use average::MovingAverage;
pub use backoff::Backoff;
pub use health::{ClusterHealth, Failure};
pub use ingress::{
    Answers, DiscardedBatch, Ingress, MAX_ORIGIN_CREDIT_BYTES, Outcome, find_batch_time,
};
pub use refusal::{Refusal, RefusalReason};
pub use request::{Request, RequestAction, RequestError, RequestOptions, Target};
pub use router::Router;
pub use timeouts::{MIN_PROBE_TIMEOUT, SLOW_LATENCY, get_max_transfer_duration};
pub use writer::{
    Backlog, EntryError, HeadRequest, InadmissibleEntry, KeyAction, KeyAnswer, KeyError, KeyQueue,
    KeyTally, KeyUse, KeyVerdict, KeyedCommit, LookupKind, OriginalAge, ProvedEntry, QueueLimit,
    QueuedEntry, Response, SaltSource, Sealer, StreamQuery, Transmission, WithdrawalCause, Writer,
    WriterAction, WriterOptions, get_min_read_size, get_queue_cost,
};

/// The time since an origin that the driver chooses.
pub type Timestamp = std::time::Duration;

/// Names one `Append` call within one [`Writer`] or one [`Ingress`]. It is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallId(pub u64);

/// The generator is named, so that a seed means the same on every platform.
type Random = rand::rngs::Xoshiro256PlusPlus;
