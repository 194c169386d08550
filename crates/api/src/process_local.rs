//! Static state that a forked child does not inherit.

use once_cell::race::OnceBox;

/// Gives each process a default value of its own. A forked child has none of its parent's threads, so
/// it must not use their locks or queues. Nothing here locks, so a fork may happen at any time.
pub struct ProcessLocal<T>(OnceBox<Generation<T>>);

struct Generation<T> {
    process_id: u32,
    value: T,
    child: ProcessLocal<T>,
}

impl<T: Default> ProcessLocal<T> {
    #[expect(clippy::new_without_default, reason = "it is only for statics")]
    pub const fn new() -> Self {
        Self(OnceBox::new())
    }

    pub fn get_value(&self) -> &T {
        self.get_value_of_process(std::process::id())
    }

    fn get_value_of_process(&self, process_id: u32) -> &T {
        let mut generations = self;
        loop {
            let generation = generations.0.get_or_init(|| {
                Box::new(Generation { process_id, value: T::default(), child: Self::new() })
            });
            // A process may have the ID of an ancestor that has exited.
            if generation.process_id == process_id && generation.child.0.get().is_none() {
                return &generation.value;
            }
            generations = &generation.child;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use super::*;

    #[test]
    fn a_child_inherits_neither_a_held_lock_nor_a_value() {
        let counter = ProcessLocal::<Mutex<u32>>::new();
        let lock_counter =
            |process_id| counter.get_value_of_process(process_id).try_lock().unwrap();
        let mut guards = Vec::new();
        for process_id in [1, 2, 1] {
            *lock_counter(process_id) += 1;
            guards.push(lock_counter(process_id));
        }
        assert!(guards.iter().all(|count| **count == 1));
    }
}
