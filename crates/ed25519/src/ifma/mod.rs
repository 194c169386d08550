//! Evaluates equations with the 52-bit multipliers of AVX-512 IFMA.

mod field;
mod point;
mod table;

use std::convert::Infallible;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, LazyLock, OnceLock};

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use quick_cache::sync::Cache;

use self::point::Points;
use self::table::{PASS_COUNT, Signs, Table};
use crate::{Equation, MIN_USE_COUNT};

const LANE_COUNT: usize = 8;
/// Limits the key tables of a process to 48 MiB.
const MAX_KEY_COUNT: usize = 8192;

#[derive(Default)]
struct CachedKey {
    use_count: AtomicU32,
    /// Of `-A`. Holds `None` if the key is not a point of prime order.
    table: OnceLock<Option<Table>>,
}

static BASEPOINT_TABLE: OnceLock<Table> = OnceLock::new();
static KEYS: LazyLock<Cache<[u8; 32], Arc<CachedKey>>> =
    LazyLock::new(|| Cache::new(MAX_KEY_COUNT));

#[target_feature(enable = "avx512ifma")]
pub fn confirm_equations(equations: &[Equation]) -> Vec<bool> {
    // Each key is looked up once. Threads that verify the same keys would contend for its cache entry.
    let mut indexes: Vec<_> = (0..equations.len()).collect();
    indexes.sort_unstable_by_key(|index| &equations[*index].key.0);
    let groups = indexes.chunk_by(|left, right| equations[*left].key.0 == equations[*right].key.0);
    let keys: Vec<_> = groups
        .map(|group| (group, record_key_uses(&equations[group[0]].key, group.len())))
        .collect();
    let mut tables = Vec::with_capacity(equations.len());
    for (group, key) in &keys {
        if let Some(Some(table)) = key.table.get() {
            tables.extend(group.iter().map(|index| (*index, table)));
        }
    }
    let evaluate_chunk = |chunk: &[(usize, &Table)]| {
        // A key's table is rarely in the processor's cache. This overlaps all the misses.
        for same_key in chunk.chunk_by(|(_, left), (_, right)| std::ptr::eq(*left, *right)) {
            same_key[0].1.prefetch_entries();
        }
        let partial_sums =
            chunk.iter().map(|(index, table)| compute_partial_sums(&equations[*index], table));
        Points::sum_lanes(partial_sums.collect())
    };
    let points: Vec<_> = tables.chunks(LANE_COUNT).map(evaluate_chunk).collect();
    let mut results = vec![false; equations.len()];
    for ((index, _), actual) in tables.iter().zip(Points::compress_all(&points).as_flattened()) {
        results[*index] = *actual == equations[*index].r.0;
    }
    results
}

/// Builds the key's table at its `MIN_USE_COUNT`-th use.
#[target_feature(enable = "avx512ifma")]
fn record_key_uses(key: &CompressedEdwardsY, use_count: usize) -> Arc<CachedKey> {
    let Ok(cached) = KEYS.get_or_insert_with(&key.0, || Ok::<_, Infallible>(Arc::default()));
    let record_use = |_| cached.use_count.fetch_add(1, Ordering::Relaxed) + 1 == MIN_USE_COUNT;
    if cached.table.get().is_none() && (0..use_count).any(record_use) {
        cached.table.get_or_init(|| Table::new(-key.decompress()?));
    }
    cached
}

/// Returns eight points whose sum is `[s]B - [k]A`.
#[target_feature(enable = "avx512ifma")]
fn compute_partial_sums(equation: &Equation, key_table: &Table) -> Points {
    let basepoint_table = BASEPOINT_TABLE.get_or_init(|| {
        Table::new(ED25519_BASEPOINT_POINT).expect("the basepoint is of prime order")
    });
    let products =
        [(key_table, Signs::new(&equation.k)), (basepoint_table, Signs::new(&equation.s))];
    let mut sums = Points::build_identity();
    for pass_index in (0..PASS_COUNT).rev() {
        for (table, signs) in &products {
            sums = sums.add_affine(&table.select_addends(signs, pass_index));
        }
        if pass_index > 0 {
            sums = sums.double();
        }
    }
    sums
}
