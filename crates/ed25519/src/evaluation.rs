//! Evaluates equations in the lanes of any [`Elements`].

use std::convert::Infallible;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, OnceLock};

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use quick_cache::sync::Cache;

use crate::field::Elements;
use crate::point::Points;
use crate::process_slots::ProcessSlots;
use crate::table::{PASS_COUNT, Table, Term, convert_to_signs, load_addends};
use crate::{Equation, MIN_LARGE_TABLE_USE_COUNT, MIN_USE_COUNT};

/// How many additions ahead an entry is prefetched. That many take longer than a read of main memory.
const PREFETCH_STEP_COUNT: usize = 3;

static TABLES: ProcessSlots<AllTables> = ProcessSlots::new();

struct AllTables {
    /// 6 KiB per key and 48 MiB at most, and 48 KiB for the basepoint.
    small: Tables<4, 8>,
    /// 48 KiB per key and 48 MiB at most, and 288 KiB for the basepoint. They take 56 additions, not 96.
    /// More teeth cost as much in cache misses as they save in additions.
    large: Tables<8, 11>,
}

/// The tables with these numbers of teeth per comb.
struct Tables<const KEY_TEETH: usize, const BASEPOINT_TEETH: usize> {
    basepoint: OnceLock<Table<BASEPOINT_TEETH>>,
    keys: Cache<[u8; 32], Arc<CachedKey<KEY_TEETH>>>,
    /// A key gets its table at this use.
    min_use_count: u32,
}

#[derive(Default)]
struct CachedKey<const TOOTH_COUNT: usize> {
    use_count: AtomicU32,
    /// Of `-A`. Holds `None` if the key is not a point of prime order.
    table: OnceLock<Option<Table<TOOTH_COUNT>>>,
}

#[target_feature(enable = "avx2")]
pub fn confirm_equations<Field: Elements<LANES>, const LANES: usize>(
    equations: &[Equation],
) -> Vec<bool> {
    let mut results = vec![false; equations.len()];
    if equations.is_empty() {
        return results;
    }
    let create_tables = || AllTables {
        small: Tables::new(8192, MIN_USE_COUNT),
        large: Tables::new(1024, MIN_LARGE_TABLE_USE_COUNT),
    };
    let Some(tables) = TABLES.get_or_init(std::process::id(), create_tables) else {
        return results;
    };
    tables.large.confirm_equations::<Field, LANES>(equations, &mut results);
    tables.small.confirm_equations::<Field, LANES>(equations, &mut results);
    results
}

impl<const KEY_TEETH: usize, const BASEPOINT_TEETH: usize> Tables<KEY_TEETH, BASEPOINT_TEETH> {
    const TERMS_PER_PASS: usize =
        Table::<KEY_TEETH>::COMB_COUNT + Table::<BASEPOINT_TEETH>::COMB_COUNT;

    fn new(max_key_count: usize, min_use_count: u32) -> Self {
        Self { basepoint: OnceLock::new(), keys: Cache::new(max_key_count), min_use_count }
    }

    /// Evaluates each equation whose item of `results` is false, if its key has a table.
    #[target_feature(enable = "avx2")]
    fn confirm_equations<Field: Elements<LANES>, const LANES: usize>(
        &self,
        equations: &[Equation],
        results: &mut [bool],
    ) {
        // Each key is looked up once. Threads that verify the same keys would contend for its cache entry.
        let mut indexes: Vec<_> = (0..equations.len()).filter(|index| !results[*index]).collect();
        let get_key = |index: &usize| -> [u64; 4] { bytemuck::must_cast(equations[*index].key.0) };
        indexes.sort_unstable_by_key(|index| get_key(index)[0]);
        let keys: Vec<_> = (indexes.chunk_by(|left, right| get_key(left) == get_key(right)))
            .map(|group| {
                (group, self.record_key_uses::<Field, LANES>(&equations[group[0]].key, group.len()))
            })
            .collect();
        let mut tables = Vec::with_capacity(indexes.len());
        for (group, key) in &keys {
            if let Some(Some(table)) = key.table.get() {
                tables.extend(group.iter().map(|index| (*index, table)));
            }
        }
        if tables.is_empty() {
            return;
        }
        let basepoint_table = self.basepoint.get_or_init(|| {
            Table::new::<Field, LANES>(ED25519_BASEPOINT_POINT)
                .expect("the basepoint is of prime order")
        });
        let mut steps = Vec::with_capacity(PASS_COUNT * Self::TERMS_PER_PASS);
        let mut points = Vec::with_capacity(tables.len().div_ceil(LANES));
        for chunk in tables.chunks(LANES) {
            Self::schedule_terms(chunk, equations, basepoint_table, &mut steps);
            points.push(Field::vectorize(
                #[inline(always)]
                || sum_terms::<Field, LANES>(&steps, chunk.len()),
            ));
        }
        Field::vectorize(
            #[inline(always)]
            || Points::normalize_all(&mut points),
        );
        for (chunk, points) in tables.chunks(LANES).zip(&points) {
            for (&(index, _), actual) in chunk.iter().zip(points.compress()) {
                results[index] = actual == equations[index].r.0;
            }
        }
    }

    #[target_feature(enable = "avx2")]
    fn record_key_uses<Field: Elements<LANES>, const LANES: usize>(
        &self,
        key: &CompressedEdwardsY,
        use_count: usize,
    ) -> Arc<CachedKey<KEY_TEETH>> {
        let Ok(cached) =
            self.keys.get_or_insert_with(&key.0, || Ok::<_, Infallible>(Arc::default()));
        let record_use =
            |_| cached.use_count.fetch_add(1, Ordering::Relaxed) + 1 == self.min_use_count;
        if cached.table.get().is_none() && (0..use_count).any(record_use) {
            cached.table.get_or_init(|| Table::new::<Field, LANES>(-key.decompress()?));
        }
        cached
    }

    /// Replaces `steps` by the terms of `[s]B - [k]A`, highest pass first. Equation `i` of `chunk` has the
    /// lanes that are `i` modulo the next power of two of their count, so a few equations take fewer steps.
    #[target_feature(enable = "avx2")]
    fn schedule_terms<'table, const LANES: usize>(
        chunk: &[(usize, &'table Table<KEY_TEETH>)],
        equations: &[Equation],
        basepoint_table: &'table Table<BASEPOINT_TEETH>,
        steps: &mut Vec<[Term<'table>; LANES]>,
    ) {
        let lane_stride = chunk.len().next_power_of_two();
        let steps_per_pass = (Self::TERMS_PER_PASS * lane_stride).div_ceil(LANES);
        steps.clear();
        steps.resize(PASS_COUNT * steps_per_pass, [Term::IDENTITY; LANES]);
        for (first_lane, &(index, key_table)) in chunk.iter().enumerate() {
            let Equation { k, s, .. } = &equations[index];
            let signs = convert_to_signs(k).into_iter().zip(convert_to_signs(s));
            for (pass, (k, s)) in steps.chunks_exact_mut(steps_per_pass).rev().zip(signs) {
                let terms = pass.as_flattened_mut();
                for term_index in 0..Self::TERMS_PER_PASS {
                    terms[first_lane + term_index * lane_stride] =
                        match term_index.checked_sub(Table::<KEY_TEETH>::COMB_COUNT) {
                            None => key_table.get_term(k, term_index),
                            Some(comb_index) => basepoint_table.get_term(s, comb_index),
                        };
                }
            }
        }
    }
}

/// Lane `i` of the result is the sum of the terms of equation `i`, in which pass `j` counts `2^j` times.
#[inline(always)]
fn sum_terms<Field: Elements<LANES>, const LANES: usize>(
    steps: &[[Term; LANES]],
    equation_count: usize,
) -> Points<Field, LANES> {
    for term in steps[..=PREFETCH_STEP_COUNT].as_flattened() {
        term.prefetch_entry();
    }
    let mut sums = Points::from_addends(&load_addends(&steps[0]));
    let steps_per_pass = steps.len() / PASS_COUNT;
    let mut next_pass_index = steps_per_pass;
    for (index, terms) in steps.iter().enumerate().skip(1) {
        for term in steps.get(index + PREFETCH_STEP_COUNT).into_iter().flatten() {
            term.prefetch_entry();
        }
        if index == next_pass_index {
            (sums, next_pass_index) = (sums.double(), index + steps_per_pass);
        }
        sums = sums.add_affine(&load_addends(terms));
    }
    for level in equation_count.next_power_of_two().ilog2()..LANES.ilog2() {
        sums = sums.add_swapped_lanes(1 << level);
    }
    sums
}
