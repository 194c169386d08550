//! Ends a log before a damaged object that a start must replay.
//!
//! A restoration needs the index and the peers, and such a start has neither. So, as after local
//! damage, the node fetches the later blocks again. It archives them in a new branch.

use super::{ArchiveError, ArchiveWriter};
use crate::StorageError;
use crate::file_id::{FileId, get_file_pages};
use crate::snapshot::{SEGMENTS_PER_SNAPSHOT, Snapshot};

impl ArchiveWriter {
    /// The first segment that a read has found damaged, and that is damaged in a second read too.
    /// Skips `corrected_indexes`. Fails if the URL is an outdated copy.
    pub fn confirm_damaged_segment(
        &self,
        corrected_indexes: &[u32],
    ) -> Result<Option<u32>, ArchiveError> {
        let archive = &self.archive;
        let files: Vec<_> = archive.damaged_files.lock().keys().copied().collect();
        let indexes = files.into_iter().filter_map(FileId::as_segment);
        for index in indexes.filter(|it| !corrected_indexes.contains(it)) {
            let file = FileId::Segment(index);
            match archive.open_file(file).visit_parts(|_| Ok::<_, ArchiveError>(())) {
                Ok(()) => drop(archive.damaged_files.lock().remove(&file)),
                Err(error) if error.fault.is_damage() => {
                    let owned = archive.clone();
                    let check = async move { owned.check_continuation(index).await };
                    archive.bucket.spawn_request(check).wait_for_result()?;
                    return Ok(Some(index));
                }
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }

    /// Removes the segments from `segment_end` on from the manifest. Of the other files, it keeps those
    /// that precede `snapshot`, which must describe only earlier segments.
    pub fn truncate_manifest(
        &mut self,
        segment_end: u32,
        snapshot: Option<&Snapshot>,
    ) -> Result<(), StorageError> {
        let is_kept = |file: &FileId| match (*file, snapshot) {
            (FileId::Segment(index), _) => index < segment_end,
            (FileId::Table { id, first_page }, Some(snapshot)) => {
                get_file_pages(first_page).end < snapshot.index.get_page_count(id)
            }
            (FileId::Snapshot(index), Some(snapshot)) => {
                index < snapshot.replay_offset.segment / SEGMENTS_PER_SNAPSHOT
            }
            (_, None) => false,
        };
        self.update_manifest(|manifest| {
            // An estimate, because the manifest has no lengths.
            manifest.archived_bytes = u64::from(segment_end)
                * manifest.archived_bytes.div_ceil(manifest.files.get_segment_end().into());
            manifest.files = manifest.files.filter_files(is_kept);
            manifest.branch = manifest.files.get_last_branch().create_child(segment_end);
            let epoch_count = snapshot.map_or(0, |it| it.state.epochs().proofs().len() + 1);
            manifest.first_block_rows.truncate(epoch_count);
        })?;
        self.archive.damaged_files.lock().retain(|file, _| is_kept(file));
        self.archive.chunk_cache.clear();
        Ok(())
    }
}
