//! Keeps a faulty node from slowing a read with pages that are valid and short.
//!
//! An honest node also ends a page early at times, as at the edge of its archive. A short page is
//! therefore accepted, and only makes the next request start at another node.

use nuvale_types::NodeId;

use super::entry_query::CertificateChoice;
use super::page_length::is_short_page;
use super::receipt_times::CertifiedEntry;
use crate::Client;
use crate::clock::read_time;

/// A node ends a page of receipts after this many certificates...
const MAX_CERTIFICATE_COUNT: usize = 32;
/// ...which are at least 250 ms apart.
const MIN_CERTIFICATE_SPAN_MS: u64 = 4000;

/// The node chooses the certificates, so the client must also compare them with another node's.
fn is_at_certificate_limit(entries: &[impl CertifiedEntry]) -> bool {
    let [first_ms, last_ms] = [entries.first(), entries.last()]
        .map(|entry| entry.map_or(0, |entry| entry.get_certificate().header.timestamp_ms));
    let groups = entries.chunk_by(CertifiedEntry::shares_proof);
    last_ms.saturating_sub(first_ms) >= MIN_CERTIFICATE_SPAN_MS
        && groups.count() >= MAX_CERTIFICATE_COUNT
}

impl Client {
    /// The ledger has `expected_count` of the requested entries.
    pub(crate) fn inspect_stream_page(
        &self,
        node_id: NodeId,
        entries: &[impl CertifiedEntry],
        expected_count: u64,
        choice: CertificateChoice,
    ) {
        if (entries.len() as u64) < expected_count
            && !(choice == CertificateChoice::Earliest && is_at_certificate_limit(entries))
            && is_short_page(
                entries.len(),
                entries.iter().map(|entry| entry.get_payload().len()).sum(),
            )
        {
            self.0.router.record_slow_node(node_id, read_time());
        }
    }
}
