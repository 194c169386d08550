//! Corrects one altered byte of an archived segment, for a start that has neither an index nor peers.
//!
//! The tags confirm that the result has the object's original bytes, so it stays valid for every backup.

use aws_lc_rs::constant_time::verify_slices_are_equal;

use super::tags::TAG_BYTES;
use super::{ArchiveError, ArchiveWriter, CHUNK_BYTES};
use crate::file_id::FileId;
use crate::log::{MAX_RECORD_BYTES, list_segment_byte_errors};
use crate::options::MAX_SEGMENT_BYTES;

const MAX_OBJECT_BYTES: u64 = MAX_SEGMENT_BYTES as u64 + 2 * MAX_RECORD_BYTES as u64;

impl ArchiveWriter {
    /// The original bytes of the segment `file`, if one byte in the body of one record was altered.
    pub fn find_corrected_segment(&self, file: FileId) -> Option<Vec<u8>> {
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
                return Some(bytes);
            }
            bytes[offset] ^= flipped_bits;
        }
        None
    }
}
