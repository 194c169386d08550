//! Keeps the proofs of a failed bulk request's committed entries, so that its repeat continues after them.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use nuvale_client::{CommittedEntry, StreamId};
use parking_lot::Mutex;

/// Above either limit, the shortest prefixes are dropped, so that the longest always grows.
const MAX_ENTRY_COUNT: usize = 100_000;
/// Each prefix also keeps the hashes and the certificate of a whole page.
const MAX_PREFIX_COUNT: usize = 64;
const MAX_AGE: Duration = Duration::from_secs(600);

/// The stream and the `first_sequence` of a request.
type RequestKey = (StreamId, u64);

struct Prefix {
    /// Without their payloads.
    entries: Arc<[CommittedEntry]>,
    save_time: Instant,
}

#[derive(Default)]
pub struct CommittedPrefixes(Mutex<HashMap<RequestKey, Prefix>>);

impl CommittedPrefixes {
    /// Returns the proved entries for as many of the first `payloads` as have the saved leaf hashes.
    pub fn find_entries(&self, key: RequestKey, payloads: &[Bytes]) -> Vec<CommittedEntry> {
        let Some(saved) = self.0.lock().get(&key).map(|prefix| prefix.entries.clone()) else {
            return Vec::new();
        };
        let entries = saved
            .iter()
            .zip(payloads)
            .map(|(entry, payload)| replace_payload(entry, payload.clone()));
        entries.take_while(|it| it.build_entry().compute_leaf_hash() == it.leaf_hash).collect()
    }

    pub fn save_entries(&self, key: RequestKey, entries: &[CommittedEntry]) {
        if entries.is_empty() {
            return;
        }
        let entries: Arc<[_]> =
            entries.iter().map(|it| replace_payload(it, Bytes::new())).collect();
        let mut prefixes = self.0.lock();
        // A concurrent repeat may have proved more.
        let longer = prefixes.remove(&key).filter(|it| it.entries.len() > entries.len());
        let entries = longer.map_or(entries, |it| it.entries);
        prefixes.insert(key, Prefix { entries, save_time: Instant::now() });
        prefixes.retain(|_, prefix| prefix.save_time.elapsed() < MAX_AGE);
        while prefixes.len() > MAX_PREFIX_COUNT
            || prefixes.values().map(|it| it.entries.len()).sum::<usize>() > MAX_ENTRY_COUNT
        {
            let shortest = prefixes.iter().min_by_key(|(_, it)| (it.entries.len(), it.save_time));
            let key = *shortest.expect("a limit is exceeded").0;
            prefixes.remove(&key);
        }
    }

    pub fn remove_entries(&self, key: RequestKey) {
        self.0.lock().remove(&key);
    }
}

fn replace_payload(entry: &CommittedEntry, payload: Bytes) -> CommittedEntry {
    let mut entry = entry.clone();
    entry.payload = payload;
    entry
}
