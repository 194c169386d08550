//! Keeps the proofs of a failed bulk request's committed entries, so that its repeat continues after them.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use nuvale_client::{CommittedEntry, StreamId};
use parking_lot::Mutex;

const MAX_ENTRY_COUNT: usize = 100_000;
/// Each prefix also keeps the hashes and the certificate of a whole page.
const MAX_PREFIX_COUNT: usize = 64;
const MAX_AGE: Duration = Duration::from_secs(600);

/// The stream and the `first_sequence` of a request.
type RequestKey = (StreamId, u64);

struct Prefix<Entry = CommittedEntry> {
    /// Without their payloads.
    entries: Arc<[Entry]>,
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
        while let Some(key) = find_key_to_evict(&prefixes) {
            prefixes.remove(&key);
        }
    }

    pub fn remove_entries(&self, key: RequestKey) {
        self.0.lock().remove(&key);
    }
}

/// Selects the longest prefix last, so that one request always makes progress.
fn find_key_to_evict<Entry>(prefixes: &HashMap<RequestKey, Prefix<Entry>>) -> Option<RequestKey> {
    let mut keys = Vec::from_iter(prefixes.keys().copied());
    keys.sort_by_key(|key| (prefixes[key].entries.len(), prefixes[key].save_time));
    if keys.len() > MAX_PREFIX_COUNT {
        keys.pop();
        // The oldest may be obsolete, because a caller can continue at another `first_sequence`.
        return keys.into_iter().min_by_key(|key| prefixes[key].save_time);
    }
    let entry_count: usize = prefixes.values().map(|it| it.entries.len()).sum();
    keys.first().copied().filter(|_| entry_count > MAX_ENTRY_COUNT)
}

fn replace_payload(entry: &CommittedEntry, payload: Bytes) -> CommittedEntry {
    let mut entry = entry.clone();
    entry.payload = payload;
    entry
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns an index into `entry_counts`, which lists the prefixes from oldest to newest.
    fn find_index_to_evict(entry_counts: &[usize]) -> Option<u64> {
        let start_time = Instant::now();
        let prefixes = (0..).zip(entry_counts).map(|(index, entry_count)| {
            let save_time = start_time + Duration::from_secs(index);
            ((StreamId(0), index), Prefix { entries: vec![(); *entry_count].into(), save_time })
        });
        find_key_to_evict(&prefixes.collect()).map(|(_, index)| index)
    }

    #[test]
    fn the_prefix_limit_evicts_the_oldest_prefix_except_the_longest() {
        let mut entry_counts = vec![300; MAX_PREFIX_COUNT];
        assert_eq!(find_index_to_evict(&entry_counts), None);
        entry_counts.push(50);
        assert_eq!(find_index_to_evict(&entry_counts), Some(0));
        entry_counts[0] += 1;
        assert_eq!(find_index_to_evict(&entry_counts), Some(1));
    }

    #[test]
    fn the_entry_limit_evicts_the_shortest_prefix() {
        assert_eq!(find_index_to_evict(&[2, 1, MAX_ENTRY_COUNT - 3]), None);
        assert_eq!(find_index_to_evict(&[2, 1, MAX_ENTRY_COUNT - 2]), Some(1));
    }
}
