use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use nuvale_types::fixtures::build_committee;
use nuvale_types::{Digest, MemberId};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::merge::Merge;
use super::posting::{Posting, Term};
use super::run::{PageCache, PageSource, Run};
use super::run_writer::RunWriter;
use super::state::EnvelopeIndex;

/// Each position has one of 7 recipients, and a reference that it shares with 9 others.
fn build_postings(positions: Range<u64>) -> Vec<Posting> {
    let build_terms = |position: u64| {
        let recipient = MemberId((position * position % 13) as u32);
        let reference = Term::from_reference(&(position / 10).to_string()).with_party(recipient);
        [Term::from_recipient(recipient), reference].map(|term| Posting { term, position })
    };
    let mut postings = Vec::from_iter(positions.flat_map(build_terms));
    postings.sort_unstable();
    postings
}

fn write_run(directory: &std::path::Path, positions: Range<u64>) -> Arc<Run> {
    let mut writer = RunWriter::create(directory, positions.clone(), Digest::ZERO).unwrap();
    build_postings(positions).into_iter().for_each(|it| writer.push_posting(it).unwrap());
    Run::open(&writer.finish().unwrap().file.path).unwrap().unwrap().into()
}

#[test]
fn a_merged_run_of_three_levels_answers_like_a_sorted_list() {
    let directory = tempfile::tempdir().unwrap();
    let runs = [5..6, 6..700, 700..200_000].map(|positions| write_run(directory.path(), positions));
    let mut merge = Merge::start(directory.path(), &runs).unwrap();
    while !merge.merge_postings(1000).unwrap() {}
    let (run, postings) = (merge.finish().unwrap(), build_postings(5..200_000));
    assert!(run.get_tree_pages().count() > 200);

    let (cache, mut random) = (PageCache::new(1000), StdRng::seed_from_u64(1));
    let source = PageSource { cache: &cache, may_read_disk: &|| true };
    for _ in 0..2000 {
        let Posting { term, position } = postings[random.random_range(0..postings.len())];
        let terms = match random.random() {
            true => term..=term,
            false => term.get_group_range(),
        };
        let start = position.saturating_sub(random.random_range(0..20_000));
        let positions = start..start + random.random_range(0..30_000);
        let mut found = Vec::new();
        let accept = |position| {
            found.push(position);
            None
        };
        run.visit_positions(source, &terms, &positions, usize::MAX, accept).unwrap();
        let first_index = postings.partition_point(|it| it.term < *terms.start());
        let expected = postings[first_index..].iter().take_while(|it| terms.contains(&it.term));
        assert!(
            expected.map(|it| it.position).filter(|it| positions.contains(it)).eq(found.clone())
        );
        if terms.start() == terms.end() && !positions.is_empty() {
            assert_eq!(run.find_last_position(source, term, &positions).unwrap(), found.pop());
        }
    }
}

#[test]
fn a_search_of_all_parties_does_not_read_a_full_result_for_each() {
    const PARTY_COUNT: u64 = 100;
    const MAX_COUNT: u64 = 8192;
    let (directory, size) = (tempfile::tempdir().unwrap(), PARTY_COUNT * MAX_COUNT);
    let reference = Term::from_reference("shared");
    let mut writer = RunWriter::create(directory.path(), 0..size, Digest::ZERO).unwrap();
    for party in 0..PARTY_COUNT {
        let term = reference.with_party(MemberId(party as u32));
        for position in (party..size).step_by(PARTY_COUNT as usize) {
            writer.push_posting(Posting { term, position }).unwrap();
        }
    }
    let run = Arc::new(writer.finish().unwrap());
    let state = nuvale_execution::CommittedState::new(build_committee(4, 1));
    let index = EnvelopeIndex::new(size, state.epochs().get_envelope_format());
    index.tables.write().runs = vec![run.clone()].into();
    index.tables.write().update_gaps();

    let read_count = AtomicU64::new(0);
    let count_read = || {
        read_count.fetch_add(1, Ordering::Relaxed);
        true
    };
    let terms = reference.get_group_range();
    let found = index.list_first_positions(terms, 0..size, MAX_COUNT as usize, &count_read);
    assert!(found.unwrap().into_iter().eq(0..MAX_COUNT));
    let (read_count, page_count) = (read_count.into_inner(), run.header.page_count);
    assert!(read_count < page_count / 2, "read {read_count} of {page_count} pages");
}
