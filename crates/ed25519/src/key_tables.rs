//! Decides which keys have a table, and of which size. Each table is of `-A`.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use curve25519_dalek::edwards::CompressedEdwardsY;
use foldhash::HashMap;
use quick_cache::sync::Cache;

use crate::field::Elements;
use crate::table::Table;
use crate::{MIN_LARGE_TABLE_USE_COUNT, MIN_USE_COUNT};

/// 6 KiB per key.
pub const SMALL_TABLE_TEETH: usize = 4;
/// 48 KiB per key.
pub const LARGE_TABLE_TEETH: usize = 8;
/// 48 MiB.
const MAX_SMALL_TABLE_COUNT: usize = 8192;
/// 48 MiB.
const MAX_LARGE_TABLE_COUNT: usize = 1024;

pub struct KeyTables {
    keys: Cache<[u8; 32], Arc<CachedKey>>,
    /// Copied on write, so a lookup takes no lock and writes to no memory that other threads read.
    large_tables: Mutex<Arc<LargeTables>>,
}

#[derive(Default)]
struct CachedKey {
    /// Counts only the uses without a large table.
    use_count: AtomicU32,
    /// Holds `None` if the key is not a point of prime order.
    small_table: OnceLock<Option<Table<SMALL_TABLE_TEETH>>>,
}

#[derive(Clone, Default)]
pub struct LargeTables {
    tables: HashMap<[u8; 32], Table<LARGE_TABLE_TEETH>>,
    /// Oldest first.
    keys: VecDeque<[u8; 32]>,
}

impl LargeTables {
    pub fn find_table(&self, key: &CompressedEdwardsY) -> Option<&Table<LARGE_TABLE_TEETH>> {
        self.tables.get(&key.0)
    }

    /// Evicts the oldest table. If its key is still in use, it gets another.
    fn insert_table(&mut self, key: &CompressedEdwardsY, table: Table<LARGE_TABLE_TEETH>) {
        if self.tables.insert(key.0, table).is_none() {
            self.keys.push_back(key.0);
        }
        if self.keys.len() > MAX_LARGE_TABLE_COUNT {
            self.tables.remove(&self.keys.pop_front().expect("the length was checked"));
        }
    }
}

impl Default for KeyTables {
    fn default() -> Self {
        Self { keys: Cache::new(MAX_SMALL_TABLE_COUNT), large_tables: Mutex::default() }
    }
}

impl KeyTables {
    pub fn get_large_tables(&self) -> Arc<LargeTables> {
        self.large_tables.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// For a key that [`KeyTables::get_large_tables`] has lacked. Builds the table that is due, and returns the small one.
    pub fn record_use<Field: Elements<LANES>, const LANES: usize>(
        &self,
        key: &CompressedEdwardsY,
    ) -> Option<Table<SMALL_TABLE_TEETH>> {
        let Ok(cached) =
            self.keys.get_or_insert_with(&key.0, || Ok::<_, Infallible>(Arc::default()));
        let use_count = cached.use_count.fetch_add(1, Ordering::Relaxed).wrapping_add(1);
        if use_count == MIN_USE_COUNT {
            cached.small_table.get_or_init(|| Table::new::<Field, LANES>(-key.decompress()?));
        }
        let small_table = cached.small_table.get()?.clone()?;
        if use_count.is_multiple_of(MIN_LARGE_TABLE_USE_COUNT)
            && self.get_large_tables().find_table(key).is_none()
        {
            let table = Table::new::<Field, LANES>(-key.decompress()?)?;
            let mut tables = self.large_tables.lock().unwrap_or_else(PoisonError::into_inner);
            Arc::make_mut(&mut tables).insert_table(key, table);
        }
        Some(small_table)
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;

    use super::*;
    use crate::Backend;
    use crate::field::avx2::Avx2Elements;

    #[test]
    fn an_evicted_key_gets_another_large_table_after_as_many_uses() {
        if !Backend::Avx2.is_supported() {
            return;
        }
        let (tables, key) = (KeyTables::default(), ED25519_BASEPOINT_COMPRESSED);
        for _ in 0..2 {
            for _ in 0..MIN_LARGE_TABLE_USE_COUNT {
                assert!(tables.get_large_tables().find_table(&key).is_none());
                tables.record_use::<Avx2Elements, _>(&key);
            }
            let table = tables.get_large_tables().find_table(&key).unwrap().clone();
            let mut large_tables = tables.large_tables.lock().unwrap();
            for index in 0..MAX_LARGE_TABLE_COUNT as u64 {
                let other_key = CompressedEdwardsY(bytemuck::must_cast([index; 4]));
                Arc::make_mut(&mut large_tables).insert_table(&other_key, table.clone());
            }
            assert_eq!(large_tables.tables.len(), MAX_LARGE_TABLE_COUNT);
        }
    }
}
