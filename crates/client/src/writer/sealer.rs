//! Salts and signs the submissions of one stream.

use bytes::Bytes;
use nuvale_flow::Sealer;
use nuvale_types::{
    LedgerId, Salt, SigningKey, StreamHead, StreamKey, Submission, SubmissionHeader,
};

use crate::Client;

pub(super) struct Signer {
    ledger_id: LedgerId,
    stream: StreamKey,
    key: SigningKey,
    /// Secret and random. Each submission's salt is derived from it.
    salt_seed: Salt,
    submission_count: u64,
}

impl Signer {
    pub fn new(client: &Client, stream: StreamKey) -> Self {
        Self {
            ledger_id: client.cluster().ledger_id(),
            stream,
            key: client.0.key.clone(),
            salt_seed: Salt(nuvale_types::generate_random_bytes()),
            submission_count: 0,
        }
    }
}

impl Sealer for Signer {
    fn seal_submission(&mut self, previous: StreamHead, payloads: &[&Bytes]) -> Submission {
        let salt = self.salt_seed.derive_entry_salt(self.submission_count);
        self.submission_count += 1;
        let header = SubmissionHeader { stream: self.stream, previous, salt };
        Submission::sign(self.ledger_id, header, payloads, &self.key)
            .expect("the group is within the limits")
    }
}
