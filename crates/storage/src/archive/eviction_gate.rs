//! Keeps files local while the URL may name an outdated copy of the archive, which has the owner object too.
//!
//! After a start, an outage or a missing object, eviction waits for a listing of the prefix of every part of
//! the log, and for the restoration of each file that this has not found.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use super::{Archive, FileSet, Manifest, PendingRequest};
use crate::StorageError;
use crate::file_id::FileId;
use crate::layout::LogPart;

/// The listing of a large archive takes an hour, so it continues between the archiver's rounds.
const MAX_LISTING_WAIT: Duration = Duration::from_millis(500);
/// Only another listing shows that the archiver of another part has restored its files.
const REPEAT_INTERVAL: Duration = Duration::from_secs(10);

pub(crate) enum EvictionPermission {
    Granted,
    AwaitingListing,
    AwaitingRestoration,
}

struct Listing {
    /// That of the gate's own part comes first.
    requests: Vec<PendingRequest<FileSet>>,
    /// The results of the first requests.
    missing_files: Vec<FileSet>,
    /// At the start.
    failed_owner_check_count: u64,
    last_result_time: Instant,
}

pub(crate) struct EvictionGate {
    archive: Arc<Archive>,
    data_directory: PathBuf,
    listing: Option<Listing>,
}

impl EvictionGate {
    pub fn new(archive: Arc<Archive>, data_directory: &Path) -> Self {
        Self { archive, data_directory: data_directory.into(), listing: None }
    }

    pub fn check_eviction(&mut self, file: FileId) -> Result<EvictionPermission, StorageError> {
        let count = self.archive.get_failed_owner_check_count();
        let mut listing = match self.listing.take() {
            Some(listing) if listing.failed_owner_check_count == count => listing,
            _ => self.start_listing(count)?,
        };
        while let Some(request) = listing.requests.get(listing.missing_files.len()) {
            let Some(result) = request.poll_result(MAX_LISTING_WAIT) else {
                self.listing = Some(listing);
                return Ok(EvictionPermission::AwaitingListing);
            };
            let missing = result?;
            if !missing.is_empty() {
                tracing::warn!(archive = ?self.archive, "files stay local until the missing objects are restored: is this an outdated copy?");
            }
            listing.missing_files.push(missing);
            listing.last_result_time = Instant::now();
        }
        let (own, others) = listing.missing_files.split_first_mut().expect("it lists its own part");
        if !self.archive.damaged_files.lock().keys().any(|file| own.contains(*file)) {
            *own = FileSet::default();
        }
        let are_others_complete = others.iter().all(FileSet::is_empty);
        // A restored file is in the current archive too, if that is another, and must make room for the next.
        let permission = match own.contains(file) || own.is_empty() && are_others_complete {
            true => EvictionPermission::Granted,
            false => EvictionPermission::AwaitingRestoration,
        };
        let awaits_only_others = own.is_empty() && !are_others_complete;
        if !awaits_only_others || listing.last_result_time.elapsed() < REPEAT_INTERVAL {
            self.listing = Some(listing);
        }
        Ok(permission)
    }

    /// Starts another listing, unless the last one still runs or has found that.
    pub fn report_missing_file(&mut self, file: FileId) {
        self.listing.take_if(|it| it.missing_files.first().is_some_and(|own| !own.contains(file)));
    }

    /// The manifests also cover a part that has another archiver, or whose replay is deferred.
    fn start_listing(&self, failed_owner_check_count: u64) -> Result<Listing, StorageError> {
        let mut requests = vec![self.archive.start_listing()];
        for manifest in Manifest::read_all(&self.data_directory)? {
            if manifest.copy_name != self.archive.copy_name {
                let archive = Archive::from_manifest(self.archive.bucket.clone(), &manifest);
                requests.push(archive.start_listing());
            }
        }
        let (missing_files, last_result_time) = (Vec::new(), Instant::now());
        Ok(Listing { requests, missing_files, failed_owner_check_count, last_result_time })
    }
}

impl Manifest {
    /// Those of all parts that have archived a segment.
    pub(super) fn read_all(data_directory: &Path) -> Result<Vec<Self>, StorageError> {
        let mut manifests = Vec::new();
        for part in [LogPart::First].into_iter().chain(LogPart::list_joined(data_directory)?) {
            let manifest = Self::read(data_directory, part)?;
            manifests.extend(manifest.filter(|it| it.files.get_segment_end() > 0));
        }
        Ok(manifests)
    }
}
