//! Evaluates equations in the lanes of any [`Elements`].

use std::sync::OnceLock;

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;

use crate::Equation;
use crate::field::Elements;
use crate::key_tables::{KeyTables, LARGE_TABLE_TEETH, SMALL_TABLE_TEETH};
use crate::point::Points;
use crate::process_slots::ProcessSlots;
use crate::table::{PASS_COUNT, Table, Term, convert_to_signs, load_addends};

/// How many additions ahead an entry is prefetched. That many take longer than a read of main memory.
const PREFETCH_STEP_COUNT: usize = 3;

static TABLES: ProcessSlots<AllTables> = ProcessSlots::new();

#[derive(Default)]
struct AllTables {
    keys: KeyTables,
    /// 48 KiB for the basepoint.
    small: Evaluator<SMALL_TABLE_TEETH, 8>,
    /// 288 KiB for the basepoint. It takes 56 additions, not 96. More teeth cost as much in cache misses
    /// as they save in additions.
    large: Evaluator<LARGE_TABLE_TEETH, 11>,
}

/// Uses tables with these numbers of teeth per comb.
#[derive(Default)]
struct Evaluator<const KEY_TEETH: usize, const BASEPOINT_TEETH: usize> {
    basepoint: OnceLock<Table<BASEPOINT_TEETH>>,
}

#[target_feature(enable = "avx2")]
pub fn confirm_equations<Field: Elements<LANES>, const LANES: usize>(
    equations: &[Equation],
) -> Vec<bool> {
    let mut results = vec![false; equations.len()];
    if equations.is_empty() {
        return results;
    }
    let Some(tables) = TABLES.get_or_init(std::process::id(), AllTables::default) else {
        return results;
    };
    let large_tables = tables.keys.get_large_tables();
    let (mut large, mut small) = (Vec::with_capacity(equations.len()), Vec::new());
    for (index, Equation { key, .. }) in equations.iter().enumerate() {
        match large_tables.find_table(key) {
            Some(table) => large.push((index, table)),
            None => small.extend(tables.keys.record_use::<Field, LANES>(key).map(|it| (index, it))),
        }
    }
    let small = Vec::from_iter(small.iter().map(|(index, table)| (*index, table)));
    tables.large.confirm_equations::<Field, LANES>(equations, &large, &mut results);
    tables.small.confirm_equations::<Field, LANES>(equations, &small, &mut results);
    results
}

impl<const KEY_TEETH: usize, const BASEPOINT_TEETH: usize> Evaluator<KEY_TEETH, BASEPOINT_TEETH> {
    const TERMS_PER_PASS: usize =
        Table::<KEY_TEETH>::COMB_COUNT + Table::<BASEPOINT_TEETH>::COMB_COUNT;

    /// Each of `tables` is of the key of the equation with its index, and sets that item of `results`.
    #[target_feature(enable = "avx2")]
    fn confirm_equations<Field: Elements<LANES>, const LANES: usize>(
        &self,
        equations: &[Equation],
        tables: &[(usize, &Table<KEY_TEETH>)],
        results: &mut [bool],
    ) {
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
