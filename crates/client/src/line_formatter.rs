//! Formats the lines that [`crate::verify_lines`] checks: receipts, evidence and Merkle proofs.

use std::sync::Arc;

use nuvale_types::{BlockTime, EpochChain, EpochProof, Evidence, Receipt};
use serde::Serialize;
use serde_json::value::to_raw_value;

use crate::Cluster;
use crate::display_controls::write_json;
use crate::parallel::map_in_parallel;

/// The lines that one thread formats at a time.
const LINES_PER_JOB: usize = 64;

#[derive(Serialize)]
struct SelfContainedLine<'line, T> {
    #[serde(flatten)]
    content: T,
    #[serde(skip_serializing_if = "<[_]>::is_empty")]
    epoch_proofs: &'line [Arc<EpochProof>],
}

/// Appends `content` to `buffer` as one line of JSON.
pub fn format_line(buffer: &mut Vec<u8>, content: &impl Serialize) -> serde_json::Result<()> {
    write_json(buffer, content)?;
    buffer.push(b'\n');
    Ok(())
}

/// Like [`format_line`], with the proofs of `epochs` (C4). The line then verifies with the genesis
/// alone, and grows with every change of nodes, operators or limits.
pub fn format_self_contained_line(
    buffer: &mut Vec<u8>,
    content: &impl Serialize,
    epochs: &EpochChain,
) -> serde_json::Result<()> {
    let epoch_proofs = &epochs.list_document_proofs(epochs.current().epoch(), None);
    format_line(buffer, &SelfContainedLine { content, epoch_proofs })
}

impl Cluster {
    /// Like [`format_self_contained_line`], and also proves the name of the entry's member.
    pub fn format_self_contained_receipt(
        &self,
        buffer: &mut Vec<u8>,
        receipt: &Receipt,
    ) -> serde_json::Result<()> {
        let epochs = self.get_epochs();
        let member_id =
            Some(receipt.entry.member_id).filter(|id| epochs.find_member_name(*id).is_some());
        let epoch_proofs = &epochs.list_document_proofs(epochs.current().epoch(), member_id);
        format_line(buffer, &SelfContainedLine { content: receipt, epoch_proofs })
    }
}

/// Like [`format_self_contained_line`], with only the proofs that lead to the epoch of `evidence`. The
/// sides of a fork can end that epoch differently, and each must accept the line.
pub fn format_evidence_line(
    buffer: &mut Vec<u8>,
    evidence: &Evidence,
    epochs: &EpochChain,
) -> serde_json::Result<()> {
    let epoch_proofs = &epochs.list_document_proofs(evidence.epoch, None);
    format_line(buffer, &SelfContainedLine { content: evidence, epoch_proofs })
}

/// Appends one line per receipt to `buffer`. Neighboring receipts mostly share their certificate,
/// which is then serialized once.
pub fn format_receipts(
    buffer: &mut Vec<u8>,
    receipts: impl IntoIterator<Item = Receipt>,
) -> serde_json::Result<()> {
    format_prefixed_receipts(buffer, b"", receipts)
}

/// Each line starts with `prefix`.
pub(crate) fn format_prefixed_receipts(
    buffer: &mut Vec<u8>,
    prefix: &[u8],
    receipts: impl IntoIterator<Item = Receipt>,
) -> serde_json::Result<()> {
    let mut receipts = receipts.into_iter().peekable();
    while let Some(first) = receipts.peek() {
        let shared = first.certificate.clone();
        let certificate = &to_raw_value(&shared)?;
        while let Some(receipt) = receipts.next_if(|next| Arc::ptr_eq(&next.certificate, &shared)) {
            buffer.extend(prefix);
            format_line(buffer, &receipt.with_serialized_certificate(certificate))?;
        }
    }
    Ok(())
}

/// Appends one line per receipt, with its entry's block time. No receipt proves that time, so it stands
/// beside the receipt.
pub fn format_dated_receipts(
    buffer: &mut Vec<u8>,
    receipts: &[(BlockTime, Receipt)],
) -> serde_json::Result<()> {
    #[derive(Serialize)]
    struct DatedReceipt<'line> {
        block_time: &'line BlockTime,
        receipt: &'line Receipt,
    }
    (receipts.iter()).try_for_each(|(block_time, receipt)| {
        format_line(buffer, &DatedReceipt { block_time, receipt })
    })
}

/// Formats one receipt per item, on all cores. Returns the text in parts.
pub fn format_receipts_in_parallel<T: Sync>(
    items: &[T],
    build_receipt: impl Fn(&T) -> Receipt + Sync,
) -> serde_json::Result<Vec<Vec<u8>>> {
    format_prefixed_receipts_in_parallel(b"", items, build_receipt)
}

pub(crate) fn format_prefixed_receipts_in_parallel<T: Sync>(
    prefix: &[u8],
    items: &[T],
    build_receipt: impl Fn(&T) -> Receipt + Sync,
) -> serde_json::Result<Vec<Vec<u8>>> {
    let format_job = |job: &[T]| {
        let mut text = Vec::new();
        format_prefixed_receipts(&mut text, prefix, job.iter().map(&build_receipt)).map(|()| text)
    };
    map_in_parallel(items.chunks(LINES_PER_JOB), format_job).into_iter().collect()
}
