//! The keys of a writer's last receipts. With them, a lookup need not wait for a node that commits later than others.

use std::collections::VecDeque;
use std::time::Duration;

use foldhash::HashMap;
use nuvale_types::envelope::KeyDigest;
use tokio::time::Instant;

/// A node that is further behind is replaced in the lookup.
const RETENTION: Duration = Duration::from_millis(500);
const MAX_KEY_COUNT: usize = 1 << 16;

/// Invariant: unless the pipeline must drain, these are all entries from the first of them up to the pipeline.
#[derive(Default)]
pub(super) struct RecentKeys {
    /// In the order of their sequence numbers.
    digests: VecDeque<(KeyDigest, Instant)>,
    sequences: HashMap<KeyDigest, u64>,
}

impl RecentKeys {
    pub fn push_key(&mut self, digest: KeyDigest, sequence: u64, time: Instant) {
        self.digests.push_back((digest, time));
        self.sequences.insert(digest, sequence);
    }

    pub fn find_sequence(&self, digest: &KeyDigest) -> Option<u64> {
        self.sequences.get(digest).copied()
    }

    pub fn find_first_sequence(&self) -> Option<u64> {
        self.find_sequence(&self.digests.front()?.0)
    }

    pub fn remove_old_keys(&mut self, now: Instant) {
        while let Some(&(digest, time)) = self.digests.front()
            && (self.digests.len() > MAX_KEY_COUNT || now >= time + RETENTION)
        {
            self.digests.pop_front();
            self.sequences.remove(&digest);
        }
    }

    pub fn clear(&mut self) {
        self.digests.clear();
        self.sequences.clear();
    }
}
