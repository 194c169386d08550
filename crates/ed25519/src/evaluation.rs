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
use crate::{Equation, MIN_BULK_EQUATION_COUNT, MIN_USE_COUNT};

static TABLES: ProcessSlots<AllTables> = ProcessSlots::new();

struct AllTables {
    /// 6 KiB per key and 48 MiB at most, and 48 KiB for the basepoint. In short calls with hundreds of
    /// keys, more teeth cost more in cache misses than they save in additions.
    small: Tables<4, 8>,
    /// 48 KiB per key and 48 MiB at most, and 288 KiB for the basepoint. They take 56 additions, not 96.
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
    let create_tables =
        || AllTables { small: Tables::new(8192, MIN_USE_COUNT), large: Tables::new(1024, 256) };
    let Some(tables) = TABLES.get_or_init(std::process::id(), create_tables) else {
        return results;
    };
    if equations.len() >= MIN_BULK_EQUATION_COUNT {
        tables.large.confirm_equations::<Field, LANES>(equations, &mut results);
    }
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
        let chunks = split_into_chunks(&tables, LANES);
        let mut terms = Vec::with_capacity(LANES * PASS_COUNT * Self::TERMS_PER_PASS);
        let mut evaluate_chunk = |chunk: &[(usize, _)]| {
            terms.clear();
            for &(index, table) in chunk {
                Self::push_terms(&equations[index], table, basepoint_table, &mut terms);
            }
            Field::vectorize(
                #[inline(always)]
                || Self::sum_terms::<Field, LANES>(&terms),
            )
        };
        let points: Vec<_> = chunks.iter().map(|chunk| evaluate_chunk(chunk)).collect();
        let encodings = Field::vectorize(
            #[inline(always)]
            || Points::compress_all(&points),
        );
        for (chunk, encodings) in chunks.iter().zip(encodings) {
            for (&(index, _), actual) in chunk.iter().zip(encodings) {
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

    /// Appends the terms of `[s]B - [k]A`, by pass.
    #[target_feature(enable = "avx2")]
    fn push_terms<'table>(
        equation: &Equation,
        key_table: &'table Table<KEY_TEETH>,
        basepoint_table: &'table Table<BASEPOINT_TEETH>,
        terms: &mut Vec<Term<'table>>,
    ) {
        for (k, s) in convert_to_signs(&equation.k).into_iter().zip(convert_to_signs(&equation.s)) {
            key_table.push_terms(k, terms);
            basepoint_table.push_terms(s, terms);
        }
    }

    /// Lane `i` of the result is the sum of the terms of equation `i`, in which pass `j` counts `2^j`
    /// times. A few equations each spread over several lanes, if those divide a pass.
    #[inline(always)]
    fn sum_terms<Field: Elements<LANES>, const LANES: usize>(
        terms: &[Term],
    ) -> Points<Field, LANES> {
        let terms_per_equation = PASS_COUNT * Self::TERMS_PER_PASS;
        let equation_count = terms.len() / terms_per_equation;
        let lanes_per_equation = (LANES / equation_count.next_power_of_two())
            .min(1 << Self::TERMS_PER_PASS.trailing_zeros());
        let terms_by_lane: [_; LANES] = std::array::from_fn(|lane| {
            let equation_index = lane / lanes_per_equation % equation_count;
            &terms[equation_index * terms_per_equation + lane % lanes_per_equation..]
        });
        let mut sums = Points::build_identity();
        for pass_index in (0..PASS_COUNT).rev() {
            for offset in (0..Self::TERMS_PER_PASS).step_by(lanes_per_equation) {
                let index = pass_index * Self::TERMS_PER_PASS + offset;
                sums.add_affine(&load_addends(&terms_by_lane, index));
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
}

/// A chunk costs as much as one of 2, 4 or 8 equations, so each is at most one short of those.
fn split_into_chunks<T>(mut items: &[T], lane_count: usize) -> Vec<&[T]> {
    let mut chunks = Vec::new();
    while !items.is_empty() {
        let capacity = lane_count.min(1 << (items.len() + 1).ilog2());
        chunks.extend(items.split_off(..capacity.min(items.len())));
    }
    chunks
}
