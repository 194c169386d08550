//! Checks a request's entries against the current `max_entry_bytes`, before any of them is sent.

use std::time::Duration;

use bytes::Bytes;
use nuvale_client::Client;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::error::{ApiError, ErrorCode};

/// How long a request waits to learn of a lower limit.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(1);
/// For how long a request with one entry, which cannot commit in part, relies on an earlier refresh.
const MAX_REFRESH_AGE: Duration = Duration::from_secs(1);

/// The operators may have changed the limit since the last response of a node.
pub struct EntryLimit {
    client: Client,
    timeout: Duration,
    next_refresh_time: Mutex<Instant>,
}

impl EntryLimit {
    pub fn new(client: Client, timeout: Duration) -> Self {
        Self { client, timeout, next_refresh_time: Mutex::new(Instant::now()) }
    }

    pub async fn check_payloads(&self, payloads: &[Bytes]) -> Result<(), ApiError> {
        let is_valid = || self.check_known_limit(payloads).is_ok();
        let refresh = async {
            let now = Instant::now();
            if is_valid() && (payloads.len() > 1 || now >= *self.next_refresh_time.lock()) {
                timeout(REFRESH_TIMEOUT.min(self.timeout / 2), self.client.refresh_epochs())
                    .await
                    .ok();
                *self.next_refresh_time.lock() = now + MAX_REFRESH_AGE;
            }
            self.client.fetch_epochs_until(is_valid).await
        };
        timeout(self.timeout, refresh).await.map_err(|_| {
            ErrorCode::Unavailable.with_message(format_args!(
                "no quorum has confirmed max_entry_bytes within {:?}",
                self.timeout
            ))
        })??;
        self.check_known_limit(payloads)
    }

    fn check_known_limit(&self, payloads: &[Bytes]) -> Result<(), ApiError> {
        let limit = self.client.cluster().get_max_entry_bytes();
        match payloads.iter().position(|payload| payload.len() > limit) {
            Some(index) => Err(ErrorCode::TooLarge.with_message(format_args!(
                "the entry at index {index} has {} bytes, above max_entry_bytes = {limit}",
                payloads[index].len()
            ))),
            None => Ok(()),
        }
    }
}
