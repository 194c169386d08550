//! Keeps the records for a gap until all have arrived: the first in memory, and the rest in a file.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use crate::error::IoContext;
use crate::log::{RecordContent, SegmentDirectory};
use crate::{LogOffset, RawRecord, StorageError, file};

/// Two segments of the default length.
const MAX_MEMORY_BYTES: usize = 512 << 20;
/// The file is unlinked right after its creation.
const FILE_NAME: &str = "gap.tmp";

pub(super) enum ReceivedRecord {
    InMemory(RecordContent),
    /// Encoded for `LogOffset::START`.
    InFile {
        file: Arc<File>,
        file_offset: u64,
        length: usize,
    },
}

#[derive(Default)]
pub(super) struct ReceivedRecords {
    pub total_bytes: usize,
    file: Option<Arc<File>>,
}

impl ReceivedRecords {
    pub fn store_record(
        &mut self,
        content: RecordContent,
        segments: &SegmentDirectory,
    ) -> Result<ReceivedRecord, StorageError> {
        let length = content.get_length();
        let Some(file_offset) = self.total_bytes.checked_sub(MAX_MEMORY_BYTES).map(|it| it as u64)
        else {
            self.total_bytes += length;
            return Ok(ReceivedRecord::InMemory(content));
        };
        let (path, mut bytes) = (segments.tiers.get_path(FILE_NAME), Vec::new());
        let file = match &self.file {
            Some(file) => file.clone(),
            None => {
                let file = file::create_readable_file(&path)?;
                file::remove_file(&path)?;
                self.file.insert(file.into()).clone()
            }
        };
        content.encode(segments.log_id, LogOffset::START, LogOffset::START.byte, &mut bytes);
        file.write_all_at(&bytes, file_offset).context("write", &path)?;
        self.total_bytes += length;
        Ok(ReceivedRecord::InFile { file, file_offset, length })
    }
}

impl ReceivedRecord {
    pub fn get_length(&self) -> usize {
        match self {
            Self::InMemory(content) => content.get_length(),
            Self::InFile { length, .. } => *length,
        }
    }

    /// Appends the record for `offset` to `buffer`.
    pub fn encode(
        &self,
        segments: &SegmentDirectory,
        offset: LogOffset,
        buffer: &mut Vec<u8>,
    ) -> Result<(), StorageError> {
        let content = match self {
            Self::InMemory(content) => content,
            Self::InFile { file, file_offset, length } => {
                let (path, mut bytes) = (segments.tiers.get_path(FILE_NAME), vec![0; *length]);
                file.read_exact_at(&mut bytes, *file_offset).context("read", &path)?;
                let record = RawRecord::parse(segments.log_id, LogOffset::START, &bytes.into())
                    .and_then(|record| record.decode().ok()?)
                    .ok_or(io::Error::from(ErrorKind::InvalidData));
                &RecordContent::Record(record.context("decode", &path)?)
            }
        };
        content.encode(segments.log_id, offset, offset.byte, buffer);
        Ok(())
    }
}
