//! The size of the readable ledger, and the calls that wait for a larger one.
//!
//! A commit wakes only the calls that it satisfies, so waiting ones cost the committer nothing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use tokio::sync::oneshot;

/// The awaited size, and an arrival index.
type WaiterKey = (u64, u64);

#[derive(Default)]
struct Waiters {
    /// Dropping a sender wakes its call.
    senders: BTreeMap<WaiterKey, oneshot::Sender<()>>,
    arrival_count: u64,
}

#[derive(Clone)]
pub struct CommittedSize {
    size: Arc<AtomicU64>,
    waiters: Arc<Mutex<Waiters>>,
}

struct RemoveOnDrop<'waiters>(&'waiters Mutex<Waiters>, WaiterKey);

impl Drop for RemoveOnDrop<'_> {
    fn drop(&mut self) {
        self.0.lock().senders.remove(&self.1);
    }
}

impl CommittedSize {
    pub fn new(size: u64) -> Self {
        Self { size: Arc::new(size.into()), waiters: Arc::default() }
    }

    pub fn get_size(&self) -> u64 {
        self.size.load(Ordering::Acquire)
    }

    pub fn publish_size(&self, size: u64) {
        self.size.store(size, Ordering::Release);
        self.waiters.lock().senders.extract_if(..=(size, u64::MAX), |_, _| true).for_each(drop);
    }

    pub async fn wait_for_size(&self, size: u64) {
        let (sender, receiver) = oneshot::channel();
        let _registration = {
            let mut waiters = self.waiters.lock();
            if self.get_size() >= size {
                return;
            }
            waiters.arrival_count += 1;
            let key = (size, waiters.arrival_count);
            waiters.senders.insert(key, sender);
            RemoveOnDrop(&self.waiters, key)
        };
        receiver.await.ok();
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, poll};

    use super::*;

    #[tokio::test]
    async fn a_commit_ends_only_the_waits_that_it_satisfies() {
        let size = CommittedSize::new(1);
        let mut waits = [1, 5, 6].map(|expected| size.wait_for_size(expected).boxed());
        assert!(poll!(&mut waits[0]).is_ready());
        assert!(poll!(&mut waits[1]).is_pending() && poll!(&mut waits[2]).is_pending());
        size.publish_size(5);
        assert_eq!(size.waiters.lock().senders.len(), 1);
        assert!(poll!(&mut waits[1]).is_ready() && poll!(&mut waits[2]).is_pending());
        drop(waits);
        assert!(size.waiters.lock().senders.is_empty());
    }
}
