use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};

use nuvale_types::MemberId;
use nuvale_types::envelope::KeyDigest;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::filter::{Shard, TagSet, get_shard_terms};
use super::generated::GeneratedKeyIndex;
use super::run::Record;

const SIZE: u64 = 1 << 40;

fn compute_digests(numbers: impl Iterator<Item = u64>) -> Vec<KeyDigest> {
    numbers.map(|number| KeyDigest::compute(MemberId(0), &number.to_string())).collect()
}

fn probe_shard(shard: &Shard, term: u128) -> TagSet {
    let (group, bucket) = shard.load_group(term);
    shard.match_entries(term, group.get_entries(bucket))
}

#[test]
fn a_shard_matches_each_of_its_records_however_they_are_distributed() {
    let (mut random, last_term) = (StdRng::seed_from_u64(1), *get_shard_terms(0).end());
    let term_ranges = [0..=last_term, 0..=last_term >> 9, last_term - (last_term >> 9)..=last_term];
    for terms in term_ranges {
        let mut records = Vec::from_iter((0..30_000).map(|position| Record {
            term: random.random_range(terms.clone()),
            position: position % 100,
        }));
        let (built, inserted) = records.split_at_mut(10_000);
        built.sort_unstable_by_key(|record| record.term);
        let mut shard = Shard::new(built.len(), [0, 10, 10, 30, 50, 70, 99]);
        built.iter().for_each(|record| shard.push_record(*record));
        shard.finish_groups();
        for record in inserted {
            while !shard.insert_record(*record) {
                shard = shard.copy_with_space();
            }
        }
        for Record { term, position } in records {
            assert!(shard.has_tag(&(position..position + 1), probe_shard(&shard, term)));
        }
    }
}

#[test]
fn flushes_merges_and_new_shards_keep_the_last_use_of_each_key() {
    let directory = tempfile::tempdir().unwrap();
    let (index, mut random) =
        (GeneratedKeyIndex::new(directory.path(), SIZE), StdRng::seed_from_u64(1));
    let (all_digests, mut last_positions) = (compute_digests(0..20_000), HashMap::new());
    let (mut size, mut run_count) = (0, 0);
    for (round, key_count) in [1, 185, 186, 187, 9000].into_iter().cycle().take(20).enumerate() {
        let digests =
            Vec::from_iter((0..key_count).map(|_| all_digests[random.random_range(0..20_000)]));
        index.flush_keys(size, &digests);
        last_positions.extend(digests.into_iter().zip(size..));
        (size, run_count) = (size + key_count, run_count + 1);
        if round % 7 == 2 {
            index.build_filter();
        }
        if round % 4 == 3 {
            index.merge_runs(run_count - 4..run_count - 1);
            run_count -= 2;
        }
        let expected = Vec::from_iter(all_digests.iter().map(|it| last_positions.get(it).copied()));
        assert_eq!(index.find_positions(&all_digests, SIZE, &|| {}), expected, "round {round}");
    }
}

#[test]
fn a_new_shard_has_the_keys_of_a_flush_during_its_build() {
    let directory = tempfile::tempdir().unwrap();
    let index = GeneratedKeyIndex::new(directory.path(), SIZE);
    index.flush_keys(0, &compute_digests(0..1000));
    let mut digests = Some(compute_digests(1000..9000));
    let mut flush_once = |_| {
        digests.take().inspect(|digests| index.flush_keys(1000, digests));
        Ok(())
    };
    assert!(index.0.build_shard(7, &mut flush_once).is_ok());
    let expected = Vec::from_iter((0..9000).map(Some));
    assert_eq!(index.find_positions(&compute_digests(0..9000), SIZE, &|| {}), expected);
}

#[test]
fn few_absent_keys_read_the_disk_and_a_repeat_reads_few_pages() {
    let directory = tempfile::tempdir().unwrap();
    let (index, read_count) = (GeneratedKeyIndex::new(directory.path(), SIZE), AtomicU64::new(0));
    (1..10).for_each(|day| index.generate_run(day * 100_000..(day + 1) * 100_000));
    index.build_filter();
    index.flush_keys(0, &compute_digests(0..1000));
    let count_reads = |numbers| {
        let record_read = || _ = read_count.fetch_add(1, Ordering::Relaxed);
        index.find_positions(&compute_digests(numbers), SIZE, &record_read);
        read_count.swap(0, Ordering::Relaxed)
    };
    // The means are 35 and 2,000.
    assert!(count_reads(1000..101_000) < 200);
    assert!(count_reads(0..1000) < 3200);
}

#[test]
fn a_member_cannot_look_up_the_digest_of_another() {
    let directory = tempfile::tempdir().unwrap();
    let (index, digests) = (GeneratedKeyIndex::new(directory.path(), SIZE), compute_digests(0..2));
    index.flush_keys(0, &digests[..1]);
    index.insert_recent_keys(&digests[1..]);
    let result = index.0.search_keys(MemberId(1), &digests, &(0..SIZE), &|| true).unwrap();
    assert_eq!(result.last_positions, [Ok(None), Ok(None)]);
}
