//! `max_entry_bytes` limits new entries. A repeat of a committed entry may exceed a limit that was lowered since.

use nuvale_flow::limits::CATCH_UP_WAIT;
use nuvale_types::StreamKey;

use crate::read::CertificateChoice;
use crate::{Client, Cluster, Error};

/// The length limits for consecutive entries of a stream.
#[derive(Clone, Copy, Debug)]
pub struct EntryLimits {
    /// How many of the first entries have a committed sequence number, and so cannot commit again.
    pub(crate) repeat_count: u64,
    max_repeat_bytes: usize,
    max_entry_bytes: usize,
}

impl EntryLimits {
    /// The limits for the payloads of entries whose envelopes have `envelope_bytes`.
    #[must_use]
    pub fn reserve_bytes(self, envelope_bytes: usize) -> Self {
        let [max_repeat_bytes, max_entry_bytes] = [self.max_repeat_bytes, self.max_entry_bytes]
            .map(|it| it.saturating_sub(envelope_bytes));
        Self { max_repeat_bytes, max_entry_bytes, ..self }
    }

    /// The limit for the entry at `index`. It does not increase with `index`.
    pub fn get_max_bytes(&self, index: usize) -> usize {
        if (index as u64) < self.repeat_count {
            self.max_repeat_bytes
        } else {
            self.max_entry_bytes
        }
    }
}

impl Cluster {
    /// The first `repeat_count` entries get the highest limit of all verified epochs.
    pub fn get_entry_limits(&self, repeat_count: u64) -> EntryLimits {
        let max_entry_bytes = self.get_max_entry_bytes();
        let mut max_repeat_bytes = max_entry_bytes;
        if repeat_count > 0 {
            let epochs = self.get_epochs();
            let committees = epochs.iter_committees();
            let limits = committees.map(|it| it.configuration().limits.max_entry_bytes as usize);
            max_repeat_bytes = limits.fold(max_entry_bytes, usize::max);
        }
        EntryLimits { repeat_count, max_repeat_bytes, max_entry_bytes }
    }
}

impl Client {
    /// Fetches the current `max_entry_bytes` from a quorum, `max_faulty + 1` ready voters or the pinned node,
    /// for an input that ends at `last_sequence` and must not commit in part.
    /// If that entry is committed, a proof of it suffices.
    pub async fn confirm_entry_limit(
        &self,
        stream: StreamKey,
        last_sequence: u64,
    ) -> Result<(), Error> {
        let find_last_entry = async {
            tokio::time::sleep(CATCH_UP_WAIT.min(self.0.options.timeout / 4)).await;
            let search = self.find_entries(stream, last_sequence, 1, CertificateChoice::Newest);
            Box::pin(search).await.ok()?.pop()
        };
        tokio::select! {
            result = Box::pin(self.confirm_epochs()) => result,
            Some(_) = find_last_entry => Ok(()),
        }
    }

    /// The limits for the entries of `stream` from `first_sequence` on. Sends a request only if a verified
    /// epoch has lowered `max_entry_bytes`.
    pub async fn fetch_entry_limits(
        &self,
        stream: StreamKey,
        first_sequence: u64,
    ) -> Result<EntryLimits, Error> {
        let limits = self.cluster().get_entry_limits(1);
        let length = match limits.max_repeat_bytes > limits.max_entry_bytes {
            true => Box::pin(self.find_min_stream_length(stream)).await?,
            false => 0,
        };
        Ok(self.cluster().get_entry_limits(length.saturating_sub(first_sequence)))
    }
}
