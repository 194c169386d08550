//! Tells this log's archive from whatever else a URL can name: another node's archive, an outdated
//! copy, or the mount point of an unmounted directory.
//!
//! The log writes a *marker* below its own prefix, which no upload creates again. The archiver checks
//! it after each transfer, before it records, deletes or restores anything.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::Receiver;
use futures::TryStreamExt;

use super::mount_point::{FSTAB_PATH, find_unmounted_ancestor};
use super::{Archive, ArchiveError, ArchiveFault, ArchiveWriter, Branch, Manifest};
use crate::file_id::FileId;
use crate::layout::LogPart;
use crate::{StorageError, file};

/// Holds the ledger ID as text: directly below the URL, and as the marker below a log's prefix.
pub(super) const LEDGER_ID_OBJECT: &str = "ledger-id";
/// Without a marker, the URL must hold most of this many oldest segments, and of the newest.
const SAMPLED_SEGMENT_COUNT: u32 = 3;

impl Archive {
    /// Fails unless the URL still holds the marker.
    pub fn check_marker(self: &Arc<Self>) -> Result<(), ArchiveError> {
        let archive = self.clone();
        let request = self.bucket.spawn_request(async move { archive.read_marker().await });
        request.wait_for_result().inspect_err(|error| self.count_error(error))
    }

    /// Records an outage while neither the marker nor a segment is readable. A timeout is no outage
    /// while a transfer advances, because that transfer may fill the link.
    pub(super) fn check_marker_during_round(&self, stop: &Receiver<Infallible>) {
        if self.get_files().get_segment_end() == 0 {
            return;
        }
        let start = Instant::now();
        let request =
            async { Ok(self.check_marker_or_segment().await.err().map(|error| error.fault)) };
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

    /// Fails unless the URL now serves the oldest and the newest segment. It uses no cache and no marker.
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

    pub(super) async fn check_marker_or_segment(&self) -> Result<(), ArchiveError> {
        match self.read_marker().await {
            Err(error) if error.fault != ArchiveFault::Slow => {
                self.check_any_segment_readable().await
            }
            result => result,
        }
    }

    pub(super) async fn read_marker(&self) -> Result<(), ArchiveError> {
        let name = self.get_marker_name();
        let build_error = || self.build_foreign_error(format!("it has no {name}: is it mounted?"));
        self.bucket.find_object(&name, 1).await?.map(drop).ok_or_else(build_error)
    }

    /// An object can be missing only from a prefix that exists. Unlike the marker, every version wrote one.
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

    fn get_marker_name(&self) -> String {
        format!("{}/{LEDGER_ID_OBJECT}", self.copy_name)
    }

    pub(super) fn build_foreign_error(&self, detail: String) -> ArchiveError {
        self.bucket.build_error(ArchiveFault::Foreign, "", detail)
    }
}

impl ArchiveWriter {
    /// Like [`Archive::check_marker`]. At a new URL, or without a marker, it checks the archived
    /// segments instead, and then writes the marker and saves the URL.
    pub fn confirm_identity(&mut self) -> Result<(), StorageError> {
        let is_empty = self.manifest().archived_bytes == 0;
        let read_marker = async {
            match self.archive.read_marker().await {
                // With no segment to check, only the first claim of a process can be trusted.
                Err(error) if is_empty && self.is_confirmed => Err(error),
                Err(error) if error.fault == ArchiveFault::Slow => Err(error),
                result => Ok(result.is_ok()),
            }
        };
        if !self.run_request(read_marker)? || self.manifest().url != self.url {
            self.claim_url(is_empty)?;
        }
        self.run_request(self.archive.check_newest_segments(&self.data_directory))?;
        self.is_confirmed = true;
        Ok(())
    }

    fn claim_url(&mut self, is_empty: bool) -> Result<(), StorageError> {
        if is_empty {
            self.check_other_parts()?;
            if let Some(directory) = self.archive.bucket.find_directory() {
                self.prepare_directory(&directory)?;
            }
        }
        let has_ledger_id = self.run_request(self.check_ledger_id())?;
        self.run_request(self.check_segments())?;
        let shared_name = (!has_ledger_id).then(|| LEDGER_ID_OBJECT.into());
        for name in shared_name.into_iter().chain([self.archive.get_marker_name()]) {
            self.put_object(name, format!("{}\n", self.manifest().ledger_id).into())?;
        }
        let url = self.url.clone();
        self.update_manifest(|manifest| manifest.url = url)
    }

    fn prepare_directory(&self, directory: &Path) -> Result<(), StorageError> {
        if let Some(detail) =
            find_unmounted_ancestor(directory, &self.data_directory, FSTAB_PATH.as_ref())?
        {
            let error = self.archive.build_foreign_error(detail);
            self.archive.count_error(&error);
            return Err(error.into());
        }
        let is_new = !file::is_present(directory)?;
        file::create_directory(directory)?;
        if is_new {
            // After a failed write, an empty directory would be taken for a mount point.
            file::create_directory(&directory.join(&self.archive.copy_name))?;
        }
        Ok(())
    }

    /// A part of the log that has archived nothing uses only a URL that the other parts have confirmed.
    fn check_other_parts(&self) -> Result<(), StorageError> {
        for part in [LogPart::First].into_iter().chain(LogPart::list_joined(&self.data_directory)?)
        {
            let manifest = Manifest::read(&self.data_directory, part)?;
            if let Some(manifest) = manifest.filter(|it| it.archived_bytes > 0) {
                let archive = Archive::from_manifest(self.archive.bucket.clone(), &manifest);
                self.run_request(archive.read_marker())?;
                self.run_request(archive.check_newest_segments(&self.data_directory))?;
            }
        }
        Ok(())
    }

    /// Fails if the URL has the ID of another ledger, and returns whether it has this one's.
    async fn check_ledger_id(&self) -> Result<bool, ArchiveError> {
        let expected = self.manifest().ledger_id.to_string();
        let actual = self.archive.bucket.find_object(LEDGER_ID_OBJECT, expected.len() as u64);
        let actual = actual.await?.unwrap_or_default();
        let is_id = actual.len() == expected.len() && actual.iter().all(u8::is_ascii_hexdigit);
        if is_id && actual != expected {
            let detail = format!("it holds ledger {}, expected {expected}", actual.escape_ascii());
            return Err(self.archive.build_foreign_error(detail));
        }
        Ok(is_id)
    }

    async fn check_segments(&self) -> Result<(), ArchiveError> {
        let end = self.manifest().files.get_segment_end();
        let count = SAMPLED_SEGMENT_COUNT.min(end);
        for start in BTreeSet::from([0, end - count]) {
            let mut failure_count = 0;
            for file in (start..start + count).map(FileId::Segment) {
                let Err(error) = self.archive.fetch_chunks(file, 0..1).await else { continue };
                failure_count += 1;
                if 2 * failure_count > count {
                    let detail = format!("it lacks {}, which this node has archived", error.url);
                    let foreign_error = self.archive.build_foreign_error(detail);
                    return Err(if error.fault.is_damage() { foreign_error } else { error });
                }
            }
        }
        Ok(())
    }
}
