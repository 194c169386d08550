//! The process's allocator.

use std::hint::black_box;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// About what a node allocates in its first second at the peak rate.
const WARM_BYTES: usize = 96 << 20;
/// How long freed memory is kept. Without a limit, a node takes a third more.
const PURGE_DELAY_MS: std::ffi::c_long = 2000;
const BLOCK_BYTES: usize = 4 << 20;

/// Keeps freed memory longer, and writes to the heap once before the load does. The first write to a
/// page is slow in a virtual machine whose host must supply it: see `journal/event-loops.md`. A debug
/// build skips this, because tests run hundreds of processes.
pub fn warm_heap() {
    if !cfg!(debug_assertions) {
        mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, PURGE_DELAY_MS);
        let blocks = (0..WARM_BYTES / BLOCK_BYTES).map(|_| vec![1u8; BLOCK_BYTES]);
        std::thread::spawn(|| drop(black_box(Vec::from_iter(blocks))));
    }
}
