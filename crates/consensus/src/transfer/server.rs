//! What a transfer knows of one peer: how it last responded, and how much to request from it.

use std::time::Duration;

use nuvale_flow::MovingAverage;
use nuvale_flow::limits::MAX_PAGE_REQUESTS_PER_PEER;

use super::MAX_PAGE_BYTES;
use crate::Timestamp;

pub(super) const MIN_PAGE_BYTES: usize = 16 << 10;
/// The window grows until a response takes this much longer than the peer's fastest one. Every page
/// is therefore short on any link, and so is the queue that the transfer builds on it.
pub(super) const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(250);
/// Shorter differences between peers are noise. A peer that has refused is asked again after this.
pub(super) const MIN_RESPONSE_TIME: Duration = Duration::from_millis(50);
/// A peer is suspended for this multiple of the time that it has held an item without delivering it.
const SUSPENSION_FACTOR: u32 = 8;
/// A peer that has sent invalid data may be repaired, and may hold the only copy.
const MIN_BAN_DURATION: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum ServerState {
    /// Its last response had data, or it has not been asked.
    #[default]
    Serving,
    Overdue,
    Refusing {
        retry_at: Timestamp,
    },
    /// It has sent data that no honest node sends.
    Banned,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Server {
    pub state: ServerState,
    pub suspended_until: Timestamp,
    pub banned_at: Timestamp,
    pub last_request_number: u64,
    /// Whether the window has been large enough to show the peer's rate.
    pub is_measured: bool,
    /// The bytes that may be in flight, less `MIN_PAGE_BYTES`.
    extra_window_bytes: usize,
    min_response_time: Option<Duration>,
    response_time: MovingAverage<2>,
    response_bytes: MovingAverage<2>,
}

impl Server {
    pub fn may_have_items(&self) -> bool {
        matches!(self.state, ServerState::Serving | ServerState::Overdue)
    }

    pub fn may_be_asked(&self, now: Timestamp) -> bool {
        self.may_have_items()
            || matches!(self.state, ServerState::Refusing { retry_at } if now >= retry_at)
    }

    /// Call it only while no peer serves, so that a faulty peer disturbs no transfer that makes progress.
    pub fn lift_expired_ban(&mut self, now: Timestamp) {
        if self.state == ServerState::Banned && now >= self.banned_at + MIN_BAN_DURATION {
            self.state = ServerState::Refusing { retry_at: now };
        }
    }

    /// Few servers get several requests each, so that the link stays busy during their round trips.
    pub fn get_max_request_count(&self, server_count: usize) -> usize {
        match self.state {
            ServerState::Serving => {
                self.count_window_pages().max(MAX_PAGE_REQUESTS_PER_PEER / server_count.max(1))
            }
            _ => 1,
        }
    }

    fn count_window_pages(&self) -> usize {
        (1 + self.extra_window_bytes / (MAX_PAGE_BYTES / 2)).min(MAX_PAGE_REQUESTS_PER_PEER)
    }

    pub fn get_page_bytes(&self) -> usize {
        ((MIN_PAGE_BYTES + self.extra_window_bytes) / self.count_window_pages()).min(MAX_PAGE_BYTES)
    }

    /// The time that the peer needs for `bytes`, at one request after the other.
    pub fn estimate_duration(&self, bytes: usize) -> Duration {
        let page_bytes = self.response_bytes.get_value().max(MIN_PAGE_BYTES as u64);
        let request_count = (bytes as f64 / page_bytes as f64).max(1.0);
        self.response_time.get_duration().max(MIN_RESPONSE_TIME).mul_f64(request_count)
    }

    /// The window at most doubles per round trip.
    pub fn record_response(&mut self, bytes: usize, duration: Duration) {
        let min_duration = self.min_response_time.unwrap_or(duration).min(duration);
        let queue_delay = (duration - min_duration).max(TARGET_QUEUE_DELAY / 2);
        let change = bytes as f64 * (TARGET_QUEUE_DELAY.div_duration_f64(queue_delay) - 1.0);
        self.extra_window_bytes = (self.extra_window_bytes.saturating_add_signed(change as isize))
            .min(MAX_PAGE_REQUESTS_PER_PEER * MAX_PAGE_BYTES);
        self.is_measured |= queue_delay > TARGET_QUEUE_DELAY / 2 || bytes >= MAX_PAGE_BYTES / 2;
        (self.state, self.min_response_time) = (ServerState::Serving, Some(min_duration));
        self.response_time.record_duration(duration);
        self.response_bytes.record_value(bytes as u64);
    }

    pub fn record_overdue_request(&mut self, held_duration: Duration, now: Timestamp) {
        self.state = ServerState::Overdue;
        self.extra_window_bytes /= 2;
        self.suspended_until = self.suspended_until.max(now + SUSPENSION_FACTOR * held_duration);
    }
}
