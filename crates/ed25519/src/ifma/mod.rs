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
use self::table::{BasepointTable, KeyTable, PASS_COUNT, Term, convert_to_signs, load_addends};
use crate::{Equation, MIN_USE_COUNT};

const LANE_COUNT: usize = 8;
/// A multiple of 4, the most lanes that one equation gets.
const TERMS_PER_PASS: usize = KeyTable::COMB_COUNT + BasepointTable::COMB_COUNT;
const TERMS_PER_EQUATION: usize = PASS_COUNT * TERMS_PER_PASS;
/// Limits the key tables of a process to 48 MiB.
const MAX_KEY_COUNT: usize = 8192;

#[derive(Default)]
struct CachedKey {
    use_count: AtomicU32,
    /// Of `-A`. Holds `None` if the key is not a point of prime order.
    table: OnceLock<Option<KeyTable>>,
}

static BASEPOINT_TABLE: OnceLock<BasepointTable> = OnceLock::new();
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
    let chunks = split_into_chunks(&tables);
    let mut terms = Vec::with_capacity(LANE_COUNT * TERMS_PER_EQUATION);
    let mut evaluate_chunk = |chunk: &[(usize, _)]| {
        terms.clear();
        for &(index, table) in chunk {
            push_terms(&equations[index], table, &mut terms);
        }
        sum_terms(terms.as_chunks().0)
    };
    let points: Vec<_> = chunks.iter().map(|chunk| evaluate_chunk(chunk)).collect();
    let mut results = vec![false; equations.len()];
    for (chunk, encodings) in chunks.iter().zip(Points::compress_all(&points)) {
        for (&(index, _), actual) in chunk.iter().zip(encodings) {
            results[index] = actual == equations[index].r.0;
        }
    }
    results
}

/// A chunk costs as much as one of 2, 4 or 8 equations, so each is at most one short of those.
fn split_into_chunks<T>(mut items: &[T]) -> Vec<&[T]> {
    let mut chunks = Vec::new();
    while !items.is_empty() {
        let capacity = LANE_COUNT.min(1 << (items.len() + 1).ilog2());
        chunks.extend(items.split_off(..capacity.min(items.len())));
    }
    chunks
}

/// Builds the key's table at its `MIN_USE_COUNT`-th use.
#[target_feature(enable = "avx512ifma")]
fn record_key_uses(key: &CompressedEdwardsY, use_count: usize) -> Arc<CachedKey> {
    let Ok(cached) = KEYS.get_or_insert_with(&key.0, || Ok::<_, Infallible>(Arc::default()));
    let record_use = |_| cached.use_count.fetch_add(1, Ordering::Relaxed) + 1 == MIN_USE_COUNT;
    if cached.table.get().is_none() && (0..use_count).any(record_use) {
        cached.table.get_or_init(|| KeyTable::new(-key.decompress()?));
    }
    cached
}

/// Appends the terms of `[s]B - [k]A`, by pass.
#[target_feature(enable = "avx512ifma")]
fn push_terms<'table>(
    equation: &Equation,
    key_table: &'table KeyTable,
    terms: &mut Vec<Term<'table>>,
) {
    let basepoint_table = BASEPOINT_TABLE.get_or_init(|| {
        BasepointTable::new(ED25519_BASEPOINT_POINT).expect("the basepoint is of prime order")
    });
    for (k, s) in convert_to_signs(&equation.k).into_iter().zip(convert_to_signs(&equation.s)) {
        terms.extend(key_table.select_terms(k));
        terms.extend(basepoint_table.select_terms(s));
    }
}

/// Lane `i` of the result is the sum of `equations[i]`, in which pass `j` counts `2^j` times. Fewer
/// than five equations each spread over several lanes.
#[target_feature(enable = "avx512ifma")]
fn sum_terms(equations: &[[Term; TERMS_PER_EQUATION]]) -> Points {
    let lanes_per_equation = LANE_COUNT / equations.len().next_power_of_two().max(2);
    let terms_by_lane: [_; LANE_COUNT] = std::array::from_fn(|lane| {
        &equations[lane / lanes_per_equation % equations.len()][lane % lanes_per_equation..]
    });
    let mut sums = Points::build_identity();
    for pass_index in (0..PASS_COUNT).rev() {
        for offset in (0..TERMS_PER_PASS).step_by(lanes_per_equation) {
            let terms = terms_by_lane.map(|terms| terms[pass_index * TERMS_PER_PASS + offset]);
            sums = sums.add_affine(&load_addends(terms));
        }
        if pass_index > 0 {
            sums = sums.double();
        }
    }
    for _ in 0..lanes_per_equation.ilog2() {
        sums = sums.add_adjacent_lanes();
    }
    sums
}
