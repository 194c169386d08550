//! Limits a page to what the client's link carries well within the timeout.

use std::time::Duration;

use crate::{Client, Error};

/// A page should arrive in one part in this many of the timeout. Copies from other nodes may share the link.
const PAGES_PER_TIMEOUT: u32 = 4;
/// The lowest limit per second of the timeout: what 0.5 Mbit/s carry in an eighth of it.
const MIN_BYTES_PER_TIMEOUT_SECOND: f64 = 8192.0;
const MIN_PAGE_BYTES: usize = 64 << 10;
/// A link may pass a short page in a burst, and later entries may be longer.
const MAX_GROWTH_FACTOR: usize = 4;

impl Client {
    /// Whether a request has timed out while long responses were arriving.
    pub(crate) fn is_transfer_timeout(&self, error: &Error) -> bool {
        matches!(error, Error::Timeout { .. })
            && self.0.connections.has_received_within(self.0.options.timeout / PAGES_PER_TIMEOUT)
    }
}

/// Counts each entry as [`nuvale_flow::get_queue_cost`] does.
pub(crate) struct PageByteLimit {
    target_duration: Duration,
    min_bytes: usize,
    pub max_bytes: usize,
}

impl PageByteLimit {
    pub fn new(client: &Client) -> Self {
        let timeout = client.0.options.timeout;
        let min_bytes =
            MIN_PAGE_BYTES.max((timeout.as_secs_f64() * MIN_BYTES_PER_TIMEOUT_SECOND) as usize);
        // No hedge of a pinned client requests a copy of the page from another node.
        let max_bytes = if client.is_pinned() { MAX_GROWTH_FACTOR * min_bytes } else { min_bytes };
        Self { target_duration: timeout / PAGES_PER_TIMEOUT, min_bytes, max_bytes }
    }

    pub fn record_page(&mut self, page_bytes: usize, duration: Duration) {
        let factor = self.target_duration.div_duration_f64(duration).min(MAX_GROWTH_FACTOR as f64);
        let lower_bound = if factor < 1.0 { self.min_bytes } else { self.max_bytes };
        self.max_bytes = lower_bound.max((page_bytes as f64 * factor) as usize);
    }
}

/// For a reader, which does not know the lengths of its next entries. It applies only after a timeout.
pub(crate) struct PageCountLimit {
    byte_limit: Option<PageByteLimit>,
    pub max_count: u64,
}

impl Default for PageCountLimit {
    fn default() -> Self {
        Self { byte_limit: None, max_count: u64::MAX }
    }
}

impl PageCountLimit {
    /// Returns whether a shorter page may succeed, because data was arriving when a longer one timed out.
    pub fn handle_error(&mut self, client: &Client, error: &Error) -> bool {
        let may_succeed = self.max_count > 1 && client.is_transfer_timeout(error);
        if may_succeed {
            *self = Self { byte_limit: Some(PageByteLimit::new(client)), max_count: 1 };
            client.0.connections.discard_read_channels();
        }
        may_succeed
    }

    pub fn record_page(
        &mut self,
        entry_costs: impl ExactSizeIterator<Item = usize>,
        duration: Duration,
    ) {
        let entry_count = entry_costs.len();
        let Some(byte_limit) = self.byte_limit.as_mut().filter(|_| entry_count > 0) else { return };
        let page_bytes: usize = entry_costs.sum();
        byte_limit.record_page(page_bytes, duration);
        let count = byte_limit.max_bytes / page_bytes.div_ceil(entry_count);
        self.max_count = count.clamp(1, MAX_GROWTH_FACTOR * entry_count) as u64;
    }
}
