//! Tells an outage of the archive from the loss of single objects.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::Receiver;
use futures::TryStreamExt;

use super::{Archive, ArchiveError, ArchiveFault, Branch};
use crate::file_id::FileId;

/// A round of the archiver can take hours, so an older check of the owner is repeated outside it.
const MAX_OWNER_CHECK_AGE: Duration = Duration::from_secs(10);

impl Archive {
    /// Records an outage while neither the owner object nor a segment is readable. A timeout is no outage
    /// while a transfer advances, because that transfer may fill the link.
    pub fn check_during_round(&self, stop: &Receiver<Infallible>) {
        let is_due = self.owner_check_time.lock().elapsed() >= MAX_OWNER_CHECK_AGE;
        if !is_due || !self.has_segments() || self.status.lock().unreachable_since.is_some() {
            return;
        }
        let start = Instant::now();
        let request =
            async { Ok(self.check_owner_or_segment().await.err().map(|error| error.fault)) };
        let is_unreachable = match self.run_cancellable_request(stop, request) {
            Err(_) => return,
            Ok(Some(ArchiveFault::Slow)) => !self.bucket.has_transfer_progress_since(start),
            Ok(fault) => fault.is_some(),
        };
        let mut status = self.status.lock();
        let previous_start = status.round_outage_start;
        status.round_outage_start = is_unreachable.then(|| previous_start.unwrap_or(start));
        drop(status);
        if (is_unreachable || previous_start.is_some())
            && let Err(error) = self.save_status()
        {
            tracing::warn!(%error, "cannot save the archive's status");
        }
    }

    /// Fails unless the URL now serves the oldest and the newest segment. It uses no cache and no owner object.
    pub fn check_readable(self: &Arc<Self>) -> Result<(), ArchiveError> {
        let Some(last) = self.get_files().get_segment_end().checked_sub(1) else { return Ok(()) };
        [0, last]
            .into_iter()
            .try_for_each(|index| self.read_chunks(FileId::Segment(index), 0..1).map(drop))
    }

    /// Reads one byte of the oldest segment, or else of the newest, because one lost object is no outage.
    pub(super) async fn check_any_segment_readable(&self) -> Result<(), ArchiveError> {
        let files = self.get_files();
        let read_first_byte = async |index| {
            let file = FileId::Segment(index);
            let [name, _] =
                self.get_object_names(file, files.find_branch(file).unwrap_or(Branch::ROOT));
            self.bucket.read_range(&name, 0..1).await.map(drop)
        };
        let result = match read_first_byte(0).await {
            Err(error) if error.fault != ArchiveFault::Slow => {
                read_first_byte(files.get_segment_end().saturating_sub(1)).await
            }
            result => result,
        };
        if result.as_ref().is_err_and(|error| error.fault == ArchiveFault::Missing) {
            self.check_prefix_exists().await?;
        }
        result
    }

    pub(super) async fn check_owner_or_segment(&self) -> Result<(), ArchiveError> {
        match self.fetch_archive_id().await {
            Err(error) if error.fault != ArchiveFault::Slow => {
                self.check_any_segment_readable().await
            }
            result => result.map(drop),
        }
    }

    /// An object can be missing only from a prefix that exists.
    pub(super) async fn check_prefix_exists(&self) -> Result<(), ArchiveError> {
        self.find_empty_prefix_error().await?.map_or(Ok(()), Err)
    }

    /// Returns the error for a prefix without objects. Fails only if the listing does.
    pub(super) async fn find_empty_prefix_error(
        &self,
    ) -> Result<Option<ArchiveError>, ArchiveError> {
        let (bucket, name) = (&self.bucket, &self.copy_name);
        let is_empty = match bucket.find_directory() {
            // A move of the files can leave their empty directories.
            Some(_) => {
                let mut objects = bucket.get_store()?.list(Some(&bucket.get_path(name)));
                bucket.run_request(name, objects.try_next()).await?.is_none()
            }
            None => bucket.list_children(name, Duration::ZERO).await?.is_empty(),
        };
        let detail = "it has no object: is the archive mounted, and still at this URL?";
        Ok(is_empty.then(|| bucket.build_error(ArchiveFault::Unavailable, name, detail)))
    }
}
