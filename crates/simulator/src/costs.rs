//! The CPU time of each operation, in nanoseconds.

use nuvale_types::Submission;
use nuvale_types::meter::Work;
use serde::Deserialize;

/// What the hashes of an entry cover besides its payload: the input of its salt, its leaf's
/// prefix, and its part of the submission's digest.
const HASHED_BYTES_PER_ENTRY: u64 = 24 + 35 + 32;

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Costs {
    pub hash_ns: f64,
    pub hash_byte_ns: f64,
    pub copy_byte_ns: f64,
    pub signing_ns: f64,
    /// A verification costs the sum of this, its signatures and its distinct keys.
    pub verification_ns: f64,
    pub verified_signature_ns: f64,
    pub verified_key_ns: f64,
    /// Waking a thread, and putting it to sleep again.
    pub wakeup_ns: f64,
    /// One write or read of a TLS connection, in the process and in the kernel.
    pub socket_write_ns: f64,
    pub socket_write_byte_ns: f64,
    pub socket_read_ns: f64,
    pub socket_read_byte_ns: f64,
    /// Opening and closing a connection with mutual TLS.
    pub client_handshake_ns: f64,
    pub server_handshake_ns: f64,
    /// Forming a batch, besides its signatures and bytes.
    pub batch_ns: f64,
    /// What a block costs the consensus thread, besides hashes, signatures and sockets.
    pub block_ns: f64,
    /// Starting one direct write or read.
    pub disk_access_ns: f64,
    pub disk_byte_ns: f64,
    /// Adding an entry to the ledger's indexes.
    pub index_entry_ns: f64,
    /// Taking one submission from a client, and building its response with the proof. The append
    /// thread and the committer are charged half each, which is an assumption.
    pub response_ns: f64,
    /// Charges all of `response_ns` to the committer, which is the worst case of that assumption.
    #[serde(skip)]
    pub charges_committer_only: bool,
    /// Serving one read with its proofs, besides the socket and the hashes of its entries.
    pub page_ns: f64,
    /// Generating an entry, queueing it and recording its outcome.
    pub client_entry_ns: f64,
    /// What a submission costs its client besides entries, cryptography and the socket.
    pub client_submission_ns: f64,
    /// What a read costs its client, besides the same.
    pub client_read_ns: f64,
}

impl Costs {
    pub fn get_work_ns(&self, work: Work) -> f64 {
        self.get_hashing_ns(work.hash_count, work.hashed_bytes)
            + self.signing_ns * work.signing_count as f64
            + self.verification_ns * work.verification_count as f64
            + self.verified_signature_ns * work.verified_signature_count as f64
            + self.verified_key_ns * work.verified_key_count as f64
    }

    /// The part of `response_ns` that the committer is charged.
    pub fn get_committer_response_ns(&self) -> f64 {
        if self.charges_committer_only { self.response_ns } else { self.response_ns / 2.0 }
    }

    pub fn get_hashing_ns(&self, hash_count: u64, hashed_bytes: u64) -> f64 {
        self.hash_ns * hash_count as f64 + self.hash_byte_ns * hashed_bytes as f64
    }

    /// Computing the salts and leaf hashes of entries.
    pub fn get_entries_ns(&self, entry_count: u64, payload_bytes: u64) -> f64 {
        self.get_hashing_ns(2 * entry_count, payload_bytes + HASHED_BYTES_PER_ENTRY * entry_count)
    }

    /// Of `Submission::decode`, which the simulation skips.
    pub fn get_decoding_ns(&self, submission: &Submission) -> f64 {
        let encoded_bytes = submission.encoded().len() as u64;
        self.hash_ns + self.get_entries_ns(submission.entry_count(), encoded_bytes)
    }

    /// Verifying a Merkle proof of `hash_count` hashes for `leaf_count` leaves.
    pub fn get_proof_check_ns(&self, leaf_count: u64, hash_count: u64) -> f64 {
        let node_count = leaf_count + 2 * hash_count;
        self.get_hashing_ns(node_count, 65 * node_count)
    }

    pub fn get_write_ns(&self, bytes: usize) -> f64 {
        self.socket_write_ns + self.socket_write_byte_ns * bytes as f64
    }

    pub fn get_read_ns(&self, bytes: usize) -> f64 {
        self.socket_read_ns + self.socket_read_byte_ns * bytes as f64
    }

    pub fn get_disk_ns(&self, bytes: usize) -> f64 {
        self.disk_access_ns + self.disk_byte_ns * bytes as f64
    }
}
