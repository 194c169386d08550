//! Checks a request's entries against the current `max_entry_bytes` and members, before any of them is sent.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use nuvale_client::{Client, EntryIdentity, InputCheck, StreamId, StreamKey};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

use crate::error::{ApiError, ErrorCode};

/// How long a request with one entry waits to learn of a lower limit.
const REFRESH_TIMEOUT: Duration = Duration::from_secs(1);
/// For how long a request with one entry, which cannot commit in part, relies on an earlier refresh.
const MAX_REFRESH_AGE: Duration = Duration::from_secs(1);

/// The operators may have changed the limit since the last response of a node.
pub struct EntryLimit {
    client: Client,
    timeout: Duration,
    next_refresh_time: Mutex<Instant>,
    /// Held by the refresh that continues after its request has stopped waiting.
    background_permit: Arc<Semaphore>,
}

impl EntryLimit {
    pub fn new(client: Client, timeout: Duration) -> Self {
        Self {
            client,
            timeout,
            next_refresh_time: Mutex::new(Instant::now()),
            background_permit: Arc::new(Semaphore::new(1)),
        }
    }

    /// One late refresh continues, because the client replaces a silent connection only while a request waits.
    async fn refresh_limit(&self) {
        let client = self.client.clone();
        let mut refresh = Box::pin(async move { client.refresh_epochs().await });
        if timeout(REFRESH_TIMEOUT.min(self.timeout / 2), &mut refresh).await.is_err()
            && let Ok(permit) = self.background_permit.clone().try_acquire_owned()
        {
            let refresh = timeout(self.timeout, refresh);
            tokio::spawn(async move {
                let _permit = permit;
                refresh.await.ok();
            });
        }
    }

    pub async fn check_payloads(
        &self,
        stream_id: StreamId,
        first_sequence: u64,
        payloads: &[Bytes],
    ) -> Result<(), ApiError> {
        let check = async {
            let now = Instant::now();
            let stream = StreamKey { member_id: self.client.get_member_id().await?, stream_id };
            if payloads.len() > 1 {
                let last_sequence = first_sequence.saturating_add(payloads.len() as u64 - 1);
                self.client.confirm_entry_limit(stream, last_sequence).await?;
            } else if now >= *self.next_refresh_time.lock() {
                self.refresh_limit().await;
                *self.next_refresh_time.lock() = now + MAX_REFRESH_AGE;
            }
            let identity = EntryIdentity::Sequence { stream, first_sequence };
            let mut check = InputCheck::new(&self.client, identity);
            for (index, stored) in (0..).zip(payloads) {
                check.push_stored_entry(index, stored.clone()).await?;
            }
            Ok(check.decide_entries().await?)
        };
        timeout(self.timeout, check).await.map_err(|_| {
            ErrorCode::Unavailable.with_message(format_args!(
                "no quorum has confirmed max_entry_bytes and the members within {:?}",
                self.timeout
            ))
        })?
    }
}
