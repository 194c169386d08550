//! Keeps page faults off the threads that commits wait for.
//!
//! The first write to a huge page zeroes it, which takes about 10 ms in a virtual machine whose host
//! must supply the memory first. That set the p99 at low rates: see `journal/page-faults.md`.

use std::hint::black_box;
use std::time::Duration;
use std::{io, ptr, thread};

use rustix::mm::{Advice, madvise};

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// mimalloc hands out its address range in chunks of this length, lowest first.
const CHUNK_BYTES: usize = 32 << 20;
const HEADROOM_BYTES: usize = 2 * CHUNK_BYTES;
/// Below a node's highest memory use, to which the headroom therefore adds nothing.
const MAX_POPULATED_BYTES: usize = 576 << 20;
const CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// From this call on, the process keeps the memory that it frees, and a thread faults in the memory
/// that it will allocate next. A debug build skips this, because tests run hundreds of processes.
pub fn start_prefaulting() -> io::Result<()> {
    if cfg!(debug_assertions) {
        return Ok(());
    }
    let mut heap = Heap::retain_memory();
    let maintain_headroom = move || {
        let error = loop {
            match heap.populate_headroom() {
                Ok(()) => thread::sleep(CHECK_INTERVAL),
                Err(error) => break error,
            }
        };
        tracing::debug!(%error, "cannot fault in the heap ahead of its use");
    };
    thread::Builder::new().name("prefault".into()).spawn(maintain_headroom).map(drop)
}

struct Heap {
    start_address: usize,
    populated_bytes: usize,
}

impl Heap {
    /// Call it early, while new allocations are still in the first chunk.
    fn retain_memory() -> Self {
        mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, -1);
        let start_address = find_free_address(1) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
        Self { start_address, populated_bytes: 0 }
    }

    /// Faults in the chunks that are in use, and `HEADROOM_BYTES` after them. Needs Linux 5.14.
    fn populate_headroom(&mut self) -> io::Result<()> {
        let unused_chunk = find_free_address(CHUNK_BYTES - HUGE_PAGE_BYTES);
        let target_bytes = unused_chunk.saturating_sub(self.start_address) + HEADROOM_BYTES;
        // The call blocks `mmap` in other threads, so each covers one page.
        while self.populated_bytes < target_bytes.min(MAX_POPULATED_BYTES) {
            let page = ptr::without_provenance_mut(self.start_address + self.populated_bytes);
            // SAFETY: this advice changes no byte of memory, and fails where none is writable.
            #[expect(unsafe_code)]
            unsafe { madvise(page, HUGE_PAGE_BYTES, Advice::LinuxPopulateWrite) }?;
            self.populated_bytes += HUGE_PAGE_BYTES;
        }
        Ok(())
    }
}

/// Where the allocator would place a block of `length` bytes.
fn find_free_address(length: usize) -> usize {
    let block = black_box(Vec::<u8>::with_capacity(length));
    block.as_ptr().addr()
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    fn is_resident(address: usize) -> bool {
        let (page_map, mut entry) = (std::fs::File::open("/proc/self/pagemap").unwrap(), [0; 8]);
        let offset = address / rustix::param::page_size() * entry.len();
        page_map.read_exact_at(&mut entry, offset as u64).unwrap();
        u64::from_ne_bytes(entry) >> 63 == 1
    }

    #[test]
    fn new_blocks_of_any_length_are_resident_before_their_first_write() {
        Heap::retain_memory().populate_headroom().unwrap();
        for length in [8 << 10, 64 << 10, 4 << 20] {
            let block_count = (16 << 20) / length;
            let blocks = Vec::from_iter((0..block_count).map(|_| Vec::<u8>::with_capacity(length)));
            assert!(blocks.iter().all(|block| is_resident(block.as_ptr().addr() + length / 2)));
        }
    }
}
