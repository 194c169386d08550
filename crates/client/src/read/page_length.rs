//! Whether a page ends far below a node's limits.

use nuvale_types::limits::MAX_READ_LEAVES;

/// A quarter of a node's limit, which also counts the other fields of an entry.
const MIN_PAYLOAD_BYTES: usize = 512 << 10;

pub(crate) fn is_short_page(entry_count: usize, payload_bytes: usize) -> bool {
    (entry_count as u64) < MAX_READ_LEAVES && payload_bytes < MIN_PAYLOAD_BYTES
}
