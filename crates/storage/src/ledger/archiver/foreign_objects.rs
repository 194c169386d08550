//! Finds an archived file that has valid tags, and other records or rows than the local index says.
//!
//! Backups of one log share the key of the tags, so such a *foreign* object may be one that another backup
//! needs. It stays, and the node's own file goes to a new branch.

use std::sync::Arc;

use nuvale_types::Header;
use nuvale_types::encoding::decode_prefix;

use super::verify::visit_archived_file;
use crate::archive::Archive;
use crate::file::PAGE_BYTES;
use crate::file_id::FileId;
use crate::index::{BlockRow, TableId};
use crate::ledger::check::skip_unreadable_rows;
use crate::ledger::pacer::{Interruption, StopSignal};
use crate::log::RECORD_HEADER_BYTES;
use crate::{ArchiveFault, Ledger, RecordKind, StorageError};

/// Looks for the header of each row's block in the consecutive parts of a segment.
struct HeaderSearch<'rows> {
    /// From the first row whose header was not found.
    unmatched_rows: &'rows [BlockRow],
    /// The bytes from `window_offset` on, because a header can span two parts.
    window: Vec<u8>,
    window_offset: usize,
}

impl HeaderSearch<'_> {
    fn push_part(&mut self, bytes: &[u8]) {
        self.window.extend_from_slice(bytes);
        let count = self.unmatched_rows.iter().take_while(|row| self.has_header(row)).count();
        self.unmatched_rows = &self.unmatched_rows[count..];
        let length = self.window.len().saturating_sub(RECORD_HEADER_BYTES + size_of::<Header>());
        self.window.drain(..length);
        self.window_offset += length;
    }

    fn has_header(&self, row: &BlockRow) -> bool {
        let decode_header = || {
            let start = (row.extent.offset.byte as usize).checked_sub(self.window_offset)?;
            let mut body = self.window.get(start + RECORD_HEADER_BYTES..)?;
            decode_prefix(&mut body).ok().filter(|_| self.window[start] == RecordKind::Block as u8)
        };
        decode_header().is_some_and(|header| row.matches_header(&header))
    }
}

impl Ledger {
    /// Like [`super::verify_archived_file`], and gives [`ArchiveFault::Foreign`] for a foreign object. It
    /// finds no segment while the blocks table is unreadable, and no table file that is evicted.
    pub(in crate::ledger) fn verify_object(
        &self,
        archive: &Arc<Archive>,
        file: FileId,
        stop: &StopSignal,
        mut limit_rate: impl FnMut(usize) -> Result<(), Interruption>,
    ) -> Result<Option<ArchiveFault>, Interruption> {
        let rows = skip_unreadable_rows(self.read_file_rows(file))?.unwrap_or_default();
        let mut search = HeaderSearch { unmatched_rows: &rows, window: vec![], window_offset: 0 };
        let (mut offset, mut has_other_rows) = (0, false);
        let fault = visit_archived_file(archive, file, stop, |bytes| {
            search.push_part(bytes);
            has_other_rows |= self.contradicts_local_pages(file, offset, bytes)?;
            offset += bytes.len();
            limit_rate(bytes.len())
        })?;
        if fault.is_some() || search.unmatched_rows.is_empty() && !has_other_rows {
            return Ok(fault);
        }
        if archive.damaged_files.lock().insert(file, 0).is_none() {
            tracing::warn!(%file, "found damage: the object has other records than the index says");
        }
        Ok(Some(ArchiveFault::Foreign))
    }

    /// Whether `bytes`, from `offset` in the object of `file`, differ from an intact page of a local table.
    /// Only the tables with log offsets differ between backups.
    fn contradicts_local_pages(
        &self,
        file: FileId,
        offset: usize,
        bytes: &[u8],
    ) -> Result<bool, StorageError> {
        let FileId::Table { id: id @ (TableId::Blocks | TableId::Submissions), first_page } = file
        else {
            return Ok(false);
        };
        if self.tiers().is_evicted(file) {
            return Ok(false);
        }
        let start = first_page + (offset / PAGE_BYTES) as u64;
        let pages = self.files.read_pages(id, start..start + (bytes.len() / PAGE_BYTES) as u64)?;
        let mut pairs = pages.into_iter().zip(bytes.chunks(PAGE_BYTES));
        Ok(pairs.any(|(local, archived)| local.is_some_and(|local| local != archived)))
    }

    fn read_file_rows(&self, file: FileId) -> Result<Vec<BlockRow>, StorageError> {
        let Some(index) = file.as_segment() else { return Ok(Vec::new()) };
        self.get_reader().read_rows(TableId::Blocks, self.find_segment_rows(index)?)
    }
}
