//! A static cache that a forked child does not share, because it lacks the threads that hold its locks.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, Ordering};

const MAX_FORK_DEPTH: usize = 8;

/// Each slot has the ID of its process, or 0. Only the last used one can be this process's: an ancestor
/// that has exited may have had the same ID.
pub struct ProcessSlots<T>([(AtomicU32, OnceLock<T>); MAX_FORK_DEPTH]);

impl<T> ProcessSlots<T> {
    pub const fn new() -> Self {
        Self([const { (AtomicU32::new(0), OnceLock::new()) }; MAX_FORK_DEPTH])
    }

    /// Returns `None` if ancestors have used every slot.
    pub fn get_or_init(&self, process_id: u32, create_value: impl FnOnce() -> T) -> Option<&T> {
        let last_index = self.0.iter().rposition(|(id, _)| id.load(Ordering::Relaxed) != 0);
        let claim_slot = |(id, _): &&(AtomicU32, _)| {
            let result = id.compare_exchange(0, process_id, Ordering::Relaxed, Ordering::Relaxed);
            result.is_ok() || result == Err(process_id)
        };
        let (_, value) = self.0[last_index.unwrap_or(0)..].iter().find(claim_slot)?;
        Some(value.get_or_init(create_value))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_child_does_not_wait_for_the_initialization_of_its_parent() {
        let slots = ProcessSlots::new();
        let create_during_fork = || slots.get_or_init(2, || 20).unwrap() - 10;
        assert_eq!(slots.get_or_init(1, create_during_fork), Some(&10));
        assert_eq!(slots.get_or_init(2, || 0), Some(&20));
        assert_eq!(slots.get_or_init(1, || 30), Some(&30));
    }
}
