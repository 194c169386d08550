//! Keeps files local while the URL may name an outdated copy of the archive, which has the owner object too.
//!
//! After a start, an outage or a missing object, eviction waits for a listing of every part's prefix, and
//! for the restoration of each file that this has not found.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use crate::ArchiveError;
use crate::archive::{Archive, FileSet, PendingRequest};
use crate::file_id::FileId;

/// The listing of a large archive takes an hour, so it continues between the archiver's rounds.
const MAX_LISTING_WAIT: Duration = Duration::from_millis(500);

enum ListingState {
    Due,
    Running(PendingRequest<FileSet>),
    /// With the missing files, until all of them are restored.
    Finished(FileSet),
}

struct PartListing {
    archive: Arc<Archive>,
    /// Of `archive`, at the start of the listing.
    failed_owner_check_count: u64,
    state: ListingState,
}

impl PartListing {
    /// Returns the missing files, or `None` while the listing runs.
    fn poll_missing_files(&mut self) -> Result<Option<&FileSet>, ArchiveError> {
        let count = self.archive.get_failed_owner_check_count();
        if count != self.failed_owner_check_count || matches!(self.state, ListingState::Due) {
            self.failed_owner_check_count = count;
            self.state = ListingState::Running(self.archive.start_listing());
        }
        if let ListingState::Running(request) = &self.state
            && let Some(result) = request.poll_result(MAX_LISTING_WAIT)
        {
            self.state = ListingState::Due;
            let missing = result?;
            if !missing.is_empty() {
                tracing::warn!(archive = ?self.archive, "evicting no further file until the missing ones are restored: is this an outdated copy?");
            }
            self.state = ListingState::Finished(missing);
        }
        let ListingState::Finished(missing) = &mut self.state else { return Ok(None) };
        if !self.archive.damaged_files.lock().keys().any(|file| missing.contains(*file)) {
            *missing = FileSet::default();
        }
        Ok(Some(missing))
    }
}

pub(super) enum Permission {
    Granted,
    AwaitingListing,
    AwaitingRestoration,
}

pub(super) struct EvictionGate(Mutex<Vec<PartListing>>);

impl EvictionGate {
    pub fn new(archives: impl Iterator<Item = Arc<Archive>>) -> Self {
        let build_listing = |archive| PartListing {
            archive,
            failed_owner_check_count: 0,
            state: ListingState::Due,
        };
        Self(Mutex::new(archives.map(build_listing).collect()))
    }

    /// A restored file may be evicted meanwhile, because the current archive, if there is another, has it.
    pub fn check_eviction(
        &self,
        archive: &Arc<Archive>,
        file: FileId,
    ) -> Result<Permission, ArchiveError> {
        let (mut is_complete, mut was_missing) = (true, false);
        for listing in self.0.lock().iter_mut() {
            let is_own = Arc::ptr_eq(&listing.archive, archive);
            let Some(missing) = listing.poll_missing_files()? else {
                return Ok(Permission::AwaitingListing);
            };
            is_complete &= missing.is_empty();
            was_missing |= is_own && missing.contains(file);
        }
        Ok(if is_complete || was_missing {
            Permission::Granted
        } else {
            Permission::AwaitingRestoration
        })
    }

    pub fn report_missing_file(&self, archive: &Arc<Archive>, file: FileId) {
        for listing in self.0.lock().iter_mut().filter(|it| Arc::ptr_eq(&it.archive, archive)) {
            if matches!(&listing.state, ListingState::Finished(missing) if !missing.contains(file))
            {
                listing.state = ListingState::Due;
            }
        }
    }
}
