//! Tells an outdated copy of the archive, which has the marker too, from an archive that has lost its
//! newest segments.
//!
//! An outdated copy lacks every object that was written after some time. So each second segment gets an
//! *upload record*, a small object outside `log/`, which a loss of segments leaves in place.

use std::path::Path;

use super::{Archive, ArchiveError, ArchiveFault, ArchiveWriter, Branch};
use crate::file;
use crate::file_id::FileId;
use crate::layout::LogPart;

/// Precedes `log/` in a listing, so a copy in that order has every segment of which it has a record.
const RECORD_DIRECTORY: &str = "archived";

impl Archive {
    /// Fails if the URL may be an outdated copy. That lacks both objects of each of the two newest
    /// segments, where a single loss is damage.
    pub(super) async fn check_newest_segments(
        &self,
        data_directory: &Path,
    ) -> Result<(), ArchiveError> {
        let segment_end = self.get_files().get_segment_end();
        let Some(start) = segment_end.checked_sub(2) else { return Ok(()) };
        let newest = [start, start + 1].map(FileId::Segment);
        if self.has_any_object(&newest).await? {
            return Ok(());
        }
        let detail = format!("it lacks the segments from {start} on, which this node has archived");
        let foreign_error = self.build_foreign_error(detail);
        let index = start.next_multiple_of(2);
        let record_name = self.get_record_name(index, self.get_branch(FileId::Segment(index)));
        if self.bucket.find_object(&record_name, 1).await?.is_none() {
            return Err(foreign_error);
        }
        // An unfinished copy in another order can have the record, so every missing segment must be local.
        let (_, part) = LogPart::split_copy_name(&self.copy_name);
        for file in (0..segment_end).rev().map(FileId::Segment) {
            if self.has_any_object(&[file]).await? {
                break;
            }
            if !file::is_present(&part.get_path(data_directory, &file.to_string())).unwrap_or(false)
            {
                return Err(foreign_error);
            }
        }
        for file in newest {
            let [name, _] = self.get_object_names(file, self.get_branch(file));
            let error = self.bucket.build_error(ArchiveFault::Missing, &name, "its tags are too");
            self.report_read_error(file, 0, &error);
        }
        Ok(())
    }

    /// Fails if it finds no object of `files`, and a request has failed.
    async fn has_any_object(&self, files: &[FileId]) -> Result<bool, ArchiveError> {
        let mut result = Ok(false);
        for &file in files {
            for name in self.get_object_names(file, self.get_branch(file)).iter().rev() {
                match self.bucket.find_object(name, 1).await {
                    Ok(Some(_)) => return Ok(true),
                    Ok(None) => {}
                    Err(error) => result = Err(error),
                }
            }
        }
        result
    }

    fn get_branch(&self, file: FileId) -> Branch {
        self.files.read().find_branch(file).unwrap_or(Branch::ROOT)
    }

    fn get_record_name(&self, index: u32, branch: Branch) -> String {
        format!("{}/{branch}/{RECORD_DIRECTORY}/{index:010}", self.copy_name).replace("//", "/")
    }
}

impl ArchiveWriter {
    /// Call it after the first upload of `file`. One of any two consecutive segments gets a record.
    pub(super) fn write_upload_record(&self, file: FileId) -> Result<(), ArchiveError> {
        let Some(index) = file.as_segment().filter(|index| index % 2 == 0) else { return Ok(()) };
        let name = self.archive.get_record_name(index, self.manifest().branch);
        match self.run_request(self.archive.bucket.find_object(&name, 1))? {
            Some(_) => Ok(()),
            None => self.put_object(name, format!("{file}\n").into()),
        }
    }
}
