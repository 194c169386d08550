//! The process's allocator.

use std::hint::black_box;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// About a node's heap at the peak rate.
const WARM_BYTES: usize = 160 << 20;
const BLOCK_BYTES: usize = 4 << 20;

/// Keeps freed memory from now on, and writes to the heap once before the load does. The first write to a
/// page is slow in a virtual machine whose host must supply it: see `journal/event-loops.md`. A debug
/// build skips this, because tests run hundreds of processes.
pub fn warm_heap() {
    if !cfg!(debug_assertions) {
        mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, -1);
        let blocks = (0..WARM_BYTES / BLOCK_BYTES).map(|_| vec![1u8; BLOCK_BYTES]);
        std::thread::spawn(|| drop(black_box(Vec::from_iter(blocks))));
    }
}
