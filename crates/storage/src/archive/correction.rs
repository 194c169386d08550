//! Corrects one altered byte of an archived segment, for a start that has neither an index nor peers.
//!
//! The tags confirm that the result has the object's original bytes, so it stays valid for every backup. The
//! correction is kept in memory, because only a started node can free the space for a local file.

use std::ops::Range;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use bytes::Bytes;

use super::tags::TAG_BYTES;
use super::{Archive, ArchiveError, ArchiveWriter, CHUNK_BYTES};
use crate::file_id::FileId;
use crate::log::{MAX_RECORD_BYTES, list_segment_byte_errors};
use crate::options::MAX_SEGMENT_BYTES;

const MAX_OBJECT_BYTES: u64 = MAX_SEGMENT_BYTES as u64 + 2 * MAX_RECORD_BYTES as u64;

#[derive(Clone, Copy)]
pub(super) struct ByteCorrection {
    offset: usize,
    original_byte: u8,
    /// Whether the last read of that byte has needed the correction.
    is_needed: bool,
}

impl Archive {
    /// Whether the object of `file` is altered within `offsets`, although its reads succeed.
    pub fn needs_correction(&self, file: FileId, offsets: Range<u64>) -> bool {
        let correction = self.corrections.lock().get(&file).copied();
        correction.is_some_and(|it| it.is_needed && offsets.contains(&(it.offset as u64)))
    }

    /// Corrects `bytes`, which are from `start` in the object of `file`. Their tags are checked afterwards.
    pub(super) fn apply_correction(&self, file: FileId, start: u64, bytes: &mut Bytes) {
        if let Some(correction) = self.corrections.lock().get_mut(&file)
            && let Some(index) = correction.offset.checked_sub(start as usize)
            && let Some(&actual_byte) = bytes.get(index)
        {
            correction.is_needed = actual_byte != correction.original_byte;
            if correction.is_needed {
                let mut corrected = bytes.to_vec();
                corrected[index] = correction.original_byte;
                *bytes = corrected.into();
            }
        }
    }
}

impl ArchiveWriter {
    /// Makes reads return the original bytes of the segment `file`, if one byte in the body of one record
    /// was altered. Returns whether so.
    pub fn correct_segment(&self, file: FileId) -> bool {
        let Some(correction) = self.find_correction(file) else { return false };
        self.archive.corrections.lock().insert(file, correction);
        true
    }

    fn find_correction(&self, file: FileId) -> Option<ByteCorrection> {
        let (archive, key) = (self.archive.clone(), self.archive.tag_key.as_ref()?);
        let names = archive.get_object_names(file, self.manifest().files.find_branch(file)?);
        let request = async move {
            let bytes = archive.bucket.read_range(&names[0], 0..MAX_OBJECT_BYTES).await?.bytes;
            let tags_end = (bytes.len().div_ceil(CHUNK_BYTES) * TAG_BYTES).max(TAG_BYTES) as u64;
            let tags = archive.bucket.read_range(&names[1], 0..tags_end).await?.bytes;
            Ok::<_, ArchiveError>((Vec::from(bytes), tags))
        };
        let (mut bytes, tags) =
            self.archive.bucket.spawn_request(request).wait_for_result().ok()?;
        for (offset, flipped_bits) in
            list_segment_byte_errors(self.manifest().log_id, file.as_segment()?, &bytes)
        {
            bytes[offset] ^= flipped_bits;
            let (chunk_count, mut actual_tags) =
                (bytes.len().div_ceil(CHUNK_BYTES) as u64, Vec::new());
            for (index, chunk) in (0..).zip(bytes.chunks(CHUNK_BYTES)) {
                actual_tags
                    .extend(key.compute_tag(file, index, index + 1 == chunk_count, chunk).as_ref());
            }
            if verify_slices_are_equal(&actual_tags, &tags).is_ok() {
                return Some(ByteCorrection {
                    offset,
                    original_byte: bytes[offset],
                    is_needed: true,
                });
            }
            bytes[offset] ^= flipped_bits;
        }
        None
    }
}
