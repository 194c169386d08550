//! An input with several entries must not commit in part because of a limit that the client has not learned.

use nuvale_flow::limits::CATCH_UP_WAIT;
use nuvale_types::StreamKey;

use crate::read::CertificateChoice;
use crate::{Client, Error};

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
}
