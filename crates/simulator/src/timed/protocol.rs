//! What travels on connections. Each message is sent with the length of its real encoding.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use nuvale_consensus::Envelope;
use nuvale_flow::{Failure, ProvedEntry, StreamQuery};
use nuvale_types::{
    Batch, Certificate, MemberId, NodeId, StreamKey, Submission, VerifiedCertificate,
};

/// The framing of a client's request or response, and its small fields.
pub const MESSAGE_OVERHEAD_BYTES: usize = 32;
const FRAME_HEADER_BYTES: usize = 5;
const ORIGIN_TAG_BYTES: usize = 40;

#[derive(Clone)]
pub enum Hop {
    /// From the batch's sender, with the nodes to which the recipient forwards it.
    First { forward_to: Vec<NodeId> },
    /// From a relay, with a tag that `origin` has created.
    Second { origin: NodeId },
}

#[derive(Clone)]
pub enum Frame {
    Ping,
    Message { envelope: Rc<Envelope>, encoded_bytes: usize },
    Batch { hop: Hop, batch: Arc<Batch> },
}

impl Frame {
    pub fn get_encoded_bytes(&self) -> usize {
        FRAME_HEADER_BYTES
            + match self {
                Self::Ping => 0,
                Self::Message { encoded_bytes, .. } => *encoded_bytes,
                Self::Batch { hop: Hop::First { forward_to }, batch } => {
                    ORIGIN_TAG_BYTES * forward_to.len() + batch.encoded().len()
                }
                Self::Batch { batch, .. } => ORIGIN_TAG_BYTES + batch.encoded().len(),
            }
    }
}

/// Whose key a client has.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Caller {
    Member(MemberId),
    Auditor,
}

/// A connection carries either one `Append` call or any number of reads.
pub enum ClientRequest {
    StartAppend { known_size: u64 },
    Submit(Arc<Submission>),
    Call { call_index: u64, freshness: Freshness, method: Method },
    Cancel { call_index: u64 },
}

pub enum NodeResponse {
    AppendStarted,
    Answers { answers: nuvale_stages::Reply, proof_hash_count: u64 },
    AppendFailed(Failure),
    Reply { call_index: u64, result: Result<Reply, Failure> },
}

/// The node waits up to `wait` until it has `min_size` entries.
#[derive(Clone, Copy)]
pub struct Freshness {
    pub min_size: u64,
    pub wait: Duration,
}

#[derive(Clone)]
pub enum Method {
    Read { from_position: u64, max_count: u64 },
    ReadStream { stream: StreamKey, query: StreamQuery },
}

#[derive(Default)]
pub struct Reply {
    pub certificate: Option<VerifiedCertificate>,
    pub page: PageSize,
    /// Only for [`Method::ReadStream`].
    pub entries: Vec<ProvedEntry<()>>,
    pub proof_hash_count: u64,
}

#[derive(Clone, Copy, Default)]
pub struct PageSize {
    pub leaf_count: u64,
    /// The leaves that the caller may see, and their bytes.
    pub entry_count: u64,
    pub entry_bytes: u64,
    /// Whether any of those entries has left the node's memory.
    pub needs_disk: bool,
}

pub fn get_encoded_length<T: borsh::BorshSerialize>(value: &T) -> usize {
    borsh::object_length(value).expect("counting bytes cannot fail")
}

/// Of a response with a certificate and a proof.
pub fn get_response_bytes(certificate: Option<&VerifiedCertificate>, hash_count: u64) -> usize {
    let certificate_bytes = certificate.map_or(0, |known| get_encoded_length::<Certificate>(known));
    MESSAGE_OVERHEAD_BYTES + certificate_bytes + 32 * hash_count as usize
}

/// About how many hashes prove `run_count` runs of leaves among `leaf_count` leaves.
pub fn estimate_proof_length(leaf_count: u64, run_count: u64) -> u64 {
    (run_count + 1) * u64::from((leaf_count / (run_count + 1)).max(2).ilog2())
}
