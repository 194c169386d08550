//! The memory of one record of the counter file. An attachment is read straight into it.

use std::io;

use memmap2::MmapMut;

use crate::counter_record::{HEADER_BYTES, get_record_bytes};

/// One huge page. A direct write from it is one transfer, and not one per 4 KiB.
const CAPACITY_BYTES: usize = 2 << 20;

pub(crate) struct RecordBuffer {
    pages: MmapMut,
    pub attachment_bytes: usize,
}

impl RecordBuffer {
    pub fn new() -> io::Result<Self> {
        let pages = MmapMut::map_anon(CAPACITY_BYTES)?;
        #[cfg(target_os = "linux")]
        {
            // A host's allocator disables them, and a child process inherits that.
            rustix::thread::disable_transparent_huge_pages(false).ok();
            pages.advise(memmap2::Advice::HugePage).ok();
        }
        Ok(Self { pages, attachment_bytes: 0 })
    }

    /// Returns the space for an attachment of `length` bytes.
    pub fn resize_attachment(&mut self, length: usize) -> &mut [u8] {
        self.attachment_bytes = length;
        &mut self.pages[HEADER_BYTES..][..length]
    }

    /// The record's pages, and `zero_count` more zeros.
    pub fn get_pages(&mut self, zero_count: usize) -> &mut [u8] {
        let pages = &mut self.pages[..get_record_bytes(self.attachment_bytes) + zero_count];
        pages[HEADER_BYTES + self.attachment_bytes..].fill(0);
        pages
    }
}
