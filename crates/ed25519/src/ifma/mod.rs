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
    let keys: Vec<_> = equations.iter().map(|equation| record_key_use(&equation.key)).collect();
    let find_table = |index: usize| Some((index, keys[index].table.get()?.as_ref()?));
    let tables: Vec<_> = (0..keys.len()).filter_map(find_table).collect();
    let mut results = vec![false; equations.len()];
    // The equations of one chunk share the inversion that encodes their results.
    for chunk in tables.chunks(LANE_COUNT) {
        // A key's table is rarely in the processor's cache. This overlaps all the misses.
        chunk.iter().for_each(|(_, table)| table.prefetch_entries());
        let partial_sums =
            chunk.iter().map(|(index, table)| compute_partial_sums(&equations[*index], table));
        for ((index, _), actual) in
            chunk.iter().zip(Points::sum_lanes(partial_sums.collect()).compress())
        {
            results[*index] = actual == equations[*index].r.0;
        }
    }
    results
}

/// Builds the key's table at its `MIN_USE_COUNT`-th use.
#[target_feature(enable = "avx512ifma")]
fn record_key_use(key: &CompressedEdwardsY) -> Arc<CachedKey> {
    let Ok(cached) = KEYS.get_or_insert_with(&key.0, || Ok::<_, Infallible>(Arc::default()));
    if cached.table.get().is_none()
        && cached.use_count.fetch_add(1, Ordering::Relaxed) + 1 == MIN_USE_COUNT
    {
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
