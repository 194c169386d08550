//! C13: commits the nonces of clients that reach no quorum, and proves that to them.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use nuvale_consensus::Input;
use nuvale_storage::LedgerReader;
use nuvale_types::encoding::encode;
use nuvale_types::{
    Block, CommitProof, ControlRecord, Digest, Header, Height, MAX_COMMIT_NONCES, SigningKey,
    VerifiedBatch,
};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep, sleep_until};
use tonic::Status;

use super::call::Call;
use crate::events::EventSender;

/// B6, T1 and C13.
pub(super) const BLOCK_REQUEST_INTERVAL: Duration = Duration::from_millis(200);
pub(super) const NEXT_COMMIT_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_PAGE_BYTES: usize = 4 << 20;

/// The calls that share one record.
#[derive(Default)]
struct Round {
    nonces: Mutex<Vec<Digest>>,
    encoded_proof: OnceCell<Result<Bytes, Status>>,
}

/// When the last record was sent, and the header that was then the newest.
type LastRecord = Option<(Instant, Header)>;

#[derive(Default)]
pub(super) struct CommitProver {
    next_round: Mutex<Arc<Round>>,
    /// Locked during a round.
    last_record: tokio::sync::Mutex<LastRecord>,
}

impl CommitProver {
    /// Returns an encoded [`CommitProof`] that covers `nonce`.
    pub async fn prove_commit(
        &self,
        call: &Call,
        events: &EventSender,
        host_key: &SigningKey,
        nonce: &[u8],
    ) -> Result<Bytes, Status> {
        let build_error = |_| Status::invalid_argument("commit_nonce must have 32 bytes");
        let round = self.join_round(Digest(nonce.try_into().map_err(build_error)?));
        let run_round = async || {
            let mut last_record = self.last_record.lock().await;
            if let Some((sent_at, _)) = *last_record {
                sleep_until(sent_at + BLOCK_REQUEST_INTERVAL).await;
            }
            let nonces = self.close_round(&round);
            commit_nonces(call, events, host_key, nonces, &mut last_record).await
        };
        round.encoded_proof.get_or_init(run_round).await.clone()
    }

    fn join_round(&self, nonce: Digest) -> Arc<Round> {
        let mut round = self.next_round.lock();
        if round.nonces.lock().len() == MAX_COMMIT_NONCES {
            *round = Arc::default();
        }
        round.nonces.lock().push(nonce);
        round.clone()
    }

    fn close_round(&self, round: &Arc<Round>) -> Vec<Digest> {
        let mut next_round = self.next_round.lock();
        if Arc::ptr_eq(&next_round, round) {
            *next_round = Arc::default();
        }
        round.nonces.lock().clone()
    }
}

async fn commit_nonces(
    call: &Call,
    events: &EventSender,
    host_key: &SigningKey,
    nonces: Vec<Digest>,
    last_record: &mut LastRecord,
) -> Result<Bytes, Status> {
    let build_error = || Status::unavailable("the node has committed no block with commit_nonce");
    let get_header = || call.served.ledger.get_certificate().map(|it| it.header);
    // In an outage, each record would stay in the pools.
    let is_new = |header: &Header| last_record.is_none_or(|(_, last)| last != *header);
    let initial_header = get_header().filter(is_new).ok_or_else(build_error)?;
    let (committee, node_id) =
        (call.served.membership.get_committee(), call.served.membership.node_id);
    let (epoch, record) =
        (committee.epoch(), CommitProof::sign_record(&committee, node_id, &nonces, host_key));
    let batch =
        VerifiedBatch::from_control_record(&committee, node_id, 0, ControlRecord::Rejoin(record));
    let batch = batch.map_err(|error| Status::unavailable(error.to_string()))?;
    let (digest, sent_at) = (batch.digest(), Instant::now());
    *last_record = Some((sent_at, initial_header));
    events.send_input(Input::Batch { sender: node_id, batch });

    let mut height = if initial_header.epoch == epoch { initial_header.height } else { Height(0) };
    let (mut record_block, mut later_headers) = (None::<Block>, Vec::new());
    while sent_at.elapsed() < NEXT_COMMIT_TIMEOUT {
        let header = get_header().ok_or_else(build_error)?;
        if header.epoch > epoch {
            break;
        } else if header.epoch < epoch || header.height <= height {
            sleep(POLL_INTERVAL).await;
            continue;
        }
        let read = move |reader: LedgerReader<'_>| {
            reader.ledger().read_blocks(epoch, height.next(), MAX_PAGE_BYTES)
        };
        let page = call.read_ledger(0, read).await?;
        for block in page.blocks.iter().map(|it| &it.block) {
            height = block.header.height;
            match record_block {
                None => {
                    record_block =
                        block.batch_digests.contains(&digest).then(|| Block::clone(block))
                }
                Some(_) => later_headers.push(block.header),
            }
        }
        if let Some(certificate) = page.certificate.filter(|it| it.header.height == height)
            && let Some(block) = record_block
        {
            let proof = CommitProof { nonces, record, block, later_headers, certificate };
            return Ok(encode(&proof).into());
        }
    }
    Err(build_error())
}
