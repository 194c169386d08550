//! Salts and signs the submissions of one stream.
//!
//! A local key signs within the writer's turn. An external one signs one submission at a time in the background,
//! while the next group collects. Entries count as sent only once they are signed, so a failed signer rejects them.

use std::time::Duration;

use bytes::Bytes;
use nuvale_flow::Sealer;
use nuvale_types::{
    LedgerId, ReadVersion, Salt, StreamHead, StreamKey, Submission, SubmissionHeader,
    UnsignedSubmission,
};

use super::background::Operation;
use super::event_loop::TaskHandle;
use crate::{Client, Signer, SignerError};

/// The delay before a failed signature is reported and repeated.
const RETRY_DELAY: Duration = Duration::from_millis(100);

pub(super) struct StreamSealer {
    ledger_id: LedgerId,
    pub stream: StreamKey,
    read_version: Option<ReadVersion>,
    signer: Signer,
    /// Secret and random. Each submission's salt is derived from it.
    salt_seed: Salt,
    submission_count: u64,
    task: TaskHandle,
    operation: Option<Operation<Result<Submission, SignerError>>>,
    /// From an external key. Its entries may have expired since, and the stream's head may have moved.
    signed: Option<Submission>,
    has_failed: bool,
}

impl StreamSealer {
    pub fn new(client: &Client, stream: StreamKey, task: TaskHandle) -> Self {
        Self {
            ledger_id: client.cluster().ledger_id(),
            stream,
            read_version: None,
            signer: client.0.key.clone(),
            salt_seed: Salt(nuvale_types::generate_random_bytes()),
            submission_count: 0,
            task,
            operation: None,
            signed: None,
            has_failed: false,
        }
    }

    /// Returns whether the external key has answered since the last call.
    pub fn poll_signature(&mut self) -> bool {
        let Some(result) = Operation::take_result(&mut self.operation) else { return false };
        (self.has_failed, self.signed) = (result.is_err(), result.ok());
        true
    }

    pub fn has_cancelled_operation(&self) -> bool {
        Operation::is_cancelled(&self.operation)
    }

    /// Why entries remain unsigned, if the signer is the cause.
    pub fn find_failure(&self) -> Option<SignerError> {
        self.signer.find_failure().filter(|_| self.has_failed || self.operation.is_some())
    }

    fn build_submission(
        &mut self,
        previous: StreamHead,
        payloads: &[&Bytes],
    ) -> UnsignedSubmission {
        let salt = self.salt_seed.derive_entry_salt(self.submission_count);
        self.submission_count += 1;
        let header = SubmissionHeader { stream: self.stream, previous, salt };
        UnsignedSubmission::with_read_version(header, self.read_version, payloads)
            .expect("the group is within the limits")
    }

    fn start_signature(&mut self, previous: StreamHead, payloads: &[&Bytes]) {
        let (unsigned, signer) = (self.build_submission(previous, payloads), self.signer.clone());
        let message = unsigned.encode_signed_bytes(self.ledger_id);
        self.operation = Some(Operation::start(&self.task, async move {
            let result = signer.sign_message(message).await;
            if result.is_err() {
                tokio::time::sleep(RETRY_DELAY).await;
            }
            result.map(|signature| unsigned.attach_signature(signature))
        }));
    }
}

impl Sealer for StreamSealer {
    fn set_read_version(&mut self, read_version: Option<ReadVersion>) {
        self.read_version = read_version;
    }

    fn prepare_submission(&mut self, previous: StreamHead, payloads: &[&Bytes]) -> usize {
        if self.signer.find_local_key().is_some() {
            return payloads.len();
        }
        if let Some(signed) = &self.signed
            && (signed.stream(), signed.header().previous) == (self.stream, previous)
            && signed.read_version().zip(self.read_version).is_none_or(|(signed, current)| {
                signed.genesis_digest == current.genesis_digest && signed.size <= current.size
            })
            && let Some(first_payloads) = payloads.get(..signed.entry_count() as usize)
            && signed.iter_payloads().eq(first_payloads.iter().map(|payload| &payload[..]))
        {
            return first_payloads.len();
        }
        self.signed = None;
        if self.operation.is_none() {
            self.start_signature(previous, payloads);
        }
        0
    }

    fn seal_submission(&mut self, previous: StreamHead, payloads: &[&Bytes]) -> Submission {
        self.signed.take().unwrap_or_else(|| {
            let unsigned = self.build_submission(previous, payloads);
            let key = self.signer.find_local_key().expect("an external key has signed before");
            let signature = key.sign(&unsigned.encode_signed_bytes(self.ledger_id));
            unsigned.attach_signature(signature)
        })
    }
}
