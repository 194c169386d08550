//! Reads an archived file from front to back, with several requests in progress.

use std::collections::VecDeque;
use std::fs::File;
use std::sync::Arc;

use bytes::Bytes;

use super::read::PendingChunks;
use super::{Archive, ArchiveError, Branch, CHUNK_BYTES};
use crate::file::discard_cached_pages;
use crate::file_id::FileId;

/// One connection to a cloud store transfers about 100 MB/s.
const MAX_PENDING_REQUESTS: usize = 16;
const BACKGROUND_PENDING_REQUESTS: usize = 4;
pub(super) const BACKGROUND_PART_BYTES: usize = 4 << 20;

impl Archive {
    /// For a thread whose rate is limited. It reads a directory's device, and not its page cache.
    pub fn open_file(self: &Arc<Self>, file: FileId) -> SequentialReader {
        self.discard_cached_objects(file);
        let reader = SequentialReader::new(self.clone(), file, BACKGROUND_PART_BYTES);
        SequentialReader { max_pending_count: BACKGROUND_PENDING_REQUESTS, ..reader }
    }

    /// Ignores errors, which the following read reports.
    fn discard_cached_objects(&self, file: FileId) {
        let Some(directory) = self.bucket.find_directory() else { return };
        let branch = self.files.read().find_branch(file).unwrap_or(Branch::ROOT);
        let paths = self.get_object_names(file, branch).map(|name| directory.join(name));
        let discard_pages =
            move || paths.iter().flat_map(File::open).for_each(|it| discard_cached_pages(&it));
        let timeout = self.bucket.timeout;
        let request = self.bucket.spawn_request(async move {
            Ok(tokio::time::timeout(timeout, tokio::task::spawn_blocking(discard_pages)).await)
        });
        request.wait_for_result().ok();
    }
}

pub(crate) struct SequentialReader {
    archive: Arc<Archive>,
    pub file: FileId,
    /// The length of one request, which is a multiple of the chunk length.
    part_bytes: u64,
    /// The index and the bytes of the last part that was read.
    current: Option<(u64, Bytes)>,
    /// The requests for the parts after `current`.
    pending: VecDeque<PendingChunks>,
    max_pending_count: usize,
    /// Known after the first response.
    file_bytes: Option<u64>,
}

impl SequentialReader {
    pub fn new(archive: Arc<Archive>, file: FileId, part_bytes: usize) -> Self {
        let part_bytes = part_bytes.next_multiple_of(CHUNK_BYTES) as u64;
        Self {
            archive,
            file,
            part_bytes,
            current: None,
            pending: VecDeque::new(),
            max_pending_count: MAX_PENDING_REQUESTS,
            file_bytes: None,
        }
    }

    /// The bytes from `offset` on: at least `min_length`, unless the file ends first.
    pub fn read(&mut self, offset: u64, min_length: usize) -> Result<Bytes, ArchiveError> {
        let first = self.read_within_part(offset)?;
        if first.len() >= min_length {
            return Ok(first);
        }
        let mut joined = first.to_vec();
        while joined.len() < min_length {
            let next = self.read_within_part(offset + joined.len() as u64)?;
            if next.is_empty() {
                break;
            }
            joined.extend_from_slice(&next[..next.len().min(min_length - joined.len())]);
        }
        Ok(joined.into())
    }

    /// Passes the whole file to `accept`.
    pub fn visit_parts<E: From<ArchiveError>>(
        mut self,
        mut accept: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut offset = 0;
        loop {
            let bytes = self.read_within_part(offset)?;
            if bytes.is_empty() {
                return Ok(());
            }
            offset += bytes.len() as u64;
            accept(&bytes)?;
        }
    }

    fn read_within_part(&mut self, offset: u64) -> Result<Bytes, ArchiveError> {
        if self.file_bytes.is_some_and(|file_bytes| offset >= file_bytes) {
            return Ok(Bytes::new());
        }
        let (index, skipped) = (offset / self.part_bytes, offset % self.part_bytes);
        let bytes = match &self.current {
            Some((current_index, bytes)) if *current_index == index => bytes.clone(),
            _ => self.load_part(index)?,
        };
        Ok(bytes.slice(bytes.len().min(skipped as usize)..))
    }

    fn load_part(&mut self, index: u64) -> Result<Bytes, ArchiveError> {
        if self.current.take().is_none_or(|(current_index, _)| current_index + 1 != index) {
            self.pending.clear();
        }
        let request = self.pending.pop_front().unwrap_or_else(|| self.request_part(index));
        let offset = index * self.part_bytes;
        // A request can fail before the success of an earlier part is recorded, so it is classified here.
        let part = (request.wait_for_result())
            .map_err(|error| self.archive.classify_throttling(self.file, error))
            .inspect_err(|error| self.archive.report_read_error(self.file, offset, error))?;
        let later_indexes = index + 1..part.object_bytes.div_ceil(self.part_bytes);
        for later_index in later_indexes.take(self.max_pending_count).skip(self.pending.len()) {
            self.pending.push_back(self.request_part(later_index));
        }
        self.file_bytes = Some(part.object_bytes);
        Ok(self.current.insert((index, part.bytes)).1.clone())
    }

    fn request_part(&self, index: u64) -> PendingChunks {
        let chunk_count = self.part_bytes / CHUNK_BYTES as u64;
        self.archive.request_chunks(self.file, index * chunk_count..(index + 1) * chunk_count)
    }
}
