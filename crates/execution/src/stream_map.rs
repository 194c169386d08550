//! A map by stream whose clones share all but the recently changed entries. See `journal/stream-state.md`.

use std::collections::VecDeque;
use std::sync::Arc;

use foldhash::HashMap;
use nuvale_types::StreamKey;

/// Bounds the cost of a clone. With more active streams, a write also costs two binary searches.
const MAX_RECENT_COUNT: usize = 7168;
/// Bounds the copy for the first write to a shared chunk.
const MAX_CHUNK_LENGTH: usize = 128;

/// Ascending and not empty, with its first key.
type Chunk<V> = (StreamKey, Arc<Vec<(StreamKey, V)>>);

/// A clone and an access to an active stream cost the same with any number of idle streams.
#[derive(Clone, Debug)]
pub struct StreamMap<V> {
    /// These entries override those of `chunks`.
    recent: HashMap<StreamKey, V>,
    /// The keys of `recent`, in the order of their insertion.
    recent_keys: VecDeque<StreamKey>,
    /// Ascending, and copied on write.
    chunks: Arc<Vec<Chunk<V>>>,
    length: usize,
}

impl<V> Default for StreamMap<V> {
    fn default() -> Self {
        let (recent, recent_keys, chunks) = Default::default();
        Self { recent, recent_keys, chunks, length: 0 }
    }
}

impl<V> StreamMap<V> {
    pub fn count_streams(&self) -> usize {
        self.length
    }

    pub fn get(&self, stream: StreamKey) -> Option<&V> {
        self.recent.get(&stream).or_else(|| self.find_in_chunks(stream))
    }

    /// Of the chunk that has `stream`, or would get it.
    fn find_chunk_index(&self, stream: StreamKey) -> usize {
        self.chunks.partition_point(|(first, _)| *first <= stream).saturating_sub(1)
    }

    fn find_in_chunks(&self, stream: StreamKey) -> Option<&V> {
        let (_, entries) = self.chunks.get(self.find_chunk_index(stream))?;
        Some(&entries[entries.binary_search_by_key(&stream, |(key, _)| *key).ok()?].1)
    }

    /// In ascending order.
    pub fn iter(&self) -> impl Iterator<Item = (StreamKey, &V)> {
        self.merge_recent(self.chunks.iter(), |_| true)
    }

    /// The entries from `first` to `last`, in ascending order.
    pub fn iter_range(
        &self,
        first: StreamKey,
        last: StreamKey,
    ) -> impl Iterator<Item = (StreamKey, &V)> {
        let chunks = self.chunks[self.find_chunk_index(first)..].iter();
        let chunks = chunks.take_while(move |(key, _)| *key <= last);
        self.merge_recent(chunks, move |key| (first..=last).contains(&key))
    }

    /// The entries that `earlier` lacks or has with another value, in ascending order. If `self` derives from a
    /// clone of `earlier`, the chunks that they still share are not read.
    pub fn iter_changes(&self, earlier: &Self) -> impl Iterator<Item = (StreamKey, &V)>
    where
        V: PartialEq,
    {
        let is_changed = |(first, entries): &&Chunk<V>| {
            let chunk = earlier.chunks.get(earlier.find_chunk_index(*first));
            chunk.is_none_or(|(_, earlier_entries)| !Arc::ptr_eq(entries, earlier_entries))
        };
        let candidates = self.merge_recent(self.chunks.iter().filter(is_changed), |_| true);
        candidates.filter(|(key, value)| earlier.get(*key) != Some(value))
    }

    fn merge_recent<'map>(
        &'map self,
        chunks: impl Iterator<Item = &'map Chunk<V>>,
        is_selected: impl Fn(StreamKey) -> bool,
    ) -> impl Iterator<Item = (StreamKey, &'map V)> {
        let recent = self.recent.iter().map(|(key, value)| (*key, value));
        let mut recent = Vec::from_iter(recent.filter(|(key, _)| is_selected(*key)));
        recent.sort_unstable_by_key(|(key, _)| *key);
        let stored =
            chunks.flat_map(|(_, entries)| entries.iter().map(|(key, value)| (*key, value)));
        let mut stored = stored.filter(move |(key, _)| is_selected(*key)).peekable();
        let mut recent = recent.into_iter().peekable();
        std::iter::from_fn(move || {
            let Some(&(next_key, _)) = recent.peek() else { return stored.next() };
            stored.next_if(|(key, _)| *key < next_key).or_else(|| {
                stored.next_if(|(key, _)| *key == next_key);
                recent.next()
            })
        })
    }
}

impl<V: Clone> StreamMap<V> {
    /// Calls `update` with the value of `stream`, for which `create` supplies a missing one.
    pub fn update_or_create<T>(
        &mut self,
        stream: StreamKey,
        create: impl FnOnce() -> V,
        update: impl FnOnce(&mut V) -> T,
    ) -> T {
        if let Some(value) = self.recent.get_mut(&stream) {
            return update(value);
        }
        if self.recent.len() == MAX_RECENT_COUNT {
            let oldest = self.recent_keys.pop_front().expect("each recent entry has its key there");
            let value = self.recent.remove(&oldest).expect("each of those keys has its entry");
            self.insert_into_chunks(oldest, value);
        }
        let stored = self.find_in_chunks(stream).cloned();
        self.length += usize::from(stored.is_none());
        self.recent_keys.push_back(stream);
        update(self.recent.entry(stream).or_insert(stored.unwrap_or_else(create)))
    }

    /// Returns whether `stream` is new.
    pub fn insert(&mut self, stream: StreamKey, value: V) -> bool {
        let initial_length = self.length;
        self.update_or_create(stream, || value.clone(), |stored| stored.clone_from(&value));
        self.length > initial_length
    }

    fn insert_into_chunks(&mut self, stream: StreamKey, value: V) {
        let chunk_index = self.find_chunk_index(stream);
        let chunks = Arc::make_mut(&mut self.chunks);
        let Some((first, entries)) = chunks.get_mut(chunk_index) else {
            return chunks.push((stream, vec![(stream, value)].into()));
        };
        let entries = Arc::make_mut(entries);
        *first = stream.min(*first);
        match entries.binary_search_by_key(&stream, |(key, _)| *key) {
            Ok(index) => entries[index].1 = value,
            Err(index) => entries.insert(index, (stream, value)),
        }
        if entries.len() == MAX_CHUNK_LENGTH {
            let upper = entries.split_off(MAX_CHUNK_LENGTH / 2);
            entries.shrink_to_fit();
            chunks.insert(chunk_index + 1, (upper[0].0, upper.into()));
        }
    }
}

/// A later entry replaces an earlier one of its stream. Entries in ascending order need no search.
impl<V: Clone> FromIterator<(StreamKey, V)> for StreamMap<V> {
    fn from_iter<I: IntoIterator<Item = (StreamKey, V)>>(entries: I) -> Self {
        let (mut entries, mut last_key) = (entries.into_iter().peekable(), None);
        let (mut chunks, mut length) = (Vec::<Chunk<V>>::new(), 0);
        loop {
            let mut chunk = Vec::new();
            while chunk.len() < MAX_CHUNK_LENGTH / 2
                && let Some(entry) = entries.next_if(|(key, _)| Some(*key) > last_key)
            {
                last_key = Some(entry.0);
                chunk.reserve_exact(MAX_CHUNK_LENGTH / 2 - chunk.len());
                chunk.push(entry);
            }
            let Some(&(first, _)) = chunk.first() else { break };
            length += chunk.len();
            chunks.push((first, chunk.into()));
        }
        let mut map = Self { chunks: chunks.into(), length, ..Self::default() };
        entries.for_each(|(stream, value)| _ = map.insert(stream, value));
        map
    }
}

impl<V: PartialEq> PartialEq for StreamMap<V> {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl<V: Eq> Eq for StreamMap<V> {}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use nuvale_types::{MemberId, StreamId};
    use proptest::prelude::*;

    use super::*;

    fn build_key(index: u32) -> StreamKey {
        StreamKey { member_id: MemberId(index % 37), stream_id: StreamId(index / 37) }
    }

    fn assert_entries<'map>(
        actual: impl Iterator<Item = (StreamKey, &'map u8)>,
        expected: impl Iterator<Item = (&'map StreamKey, &'map u8)>,
    ) {
        assert!(actual.eq(expected.map(|(key, value)| (*key, value))));
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(16))]

        #[test]
        fn a_map_and_its_clones_equal_ordered_maps(
            phases in prop::collection::vec(prop::collection::vec((0..30_000u32, 0..3u8), 0..20_000), 1..5),
        ) {
            let initial = phases[0].iter().map(|(index, value)| (build_key(*index), *value));
            let mut expected = BTreeMap::from_iter(initial.clone());
            prop_assert!(StreamMap::from_iter(initial) == StreamMap::from_iter(expected.clone()));
            let (mut map, mut clones) = (StreamMap::from_iter(expected.clone()), Vec::new());
            for writes in &phases[1..] {
                clones.push((map.clone(), expected.clone()));
                for (index, value) in writes {
                    let key = build_key(*index);
                    prop_assert_eq!(map.insert(key, *value), expected.insert(key, *value).is_none());
                }
            }
            clones.push((map.clone(), expected.clone()));
            for (clone, earlier) in &clones {
                assert_entries(clone.iter(), earlier.iter());
                prop_assert_eq!(clone.count_streams(), earlier.len());
                prop_assert!((0..30_001).map(build_key).all(|key| clone.get(key) == earlier.get(&key)));
                let (first, last) = (build_key(5), build_key(37 * 300 + 6));
                assert_entries(clone.iter_range(first, last), earlier.range(first..=last));
                let changes = expected.iter().filter(|(key, value)| earlier.get(key) != Some(value));
                assert_entries(map.iter_changes(clone), changes);
            }
        }
    }

    #[test]
    fn a_clone_shares_every_idle_stream() {
        let mut map = StreamMap::default();
        (0..100_000).for_each(|index| _ = map.insert(build_key(index), 0));
        (0..4000).for_each(|index| _ = map.insert(build_key(index), 1));
        let clone = map.clone();
        (0..4000).for_each(|index| _ = map.insert(build_key(index), 2));
        assert!(Arc::ptr_eq(&map.chunks, &clone.chunks) && map.recent.len() <= MAX_RECENT_COUNT);
    }
}
