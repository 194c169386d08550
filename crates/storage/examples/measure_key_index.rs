//! Measures the key index alone, with generated keys: the time of a lookup and of a flush, and its memory.

use std::fs;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use nuvale_storage::fixtures::GeneratedKeyIndex;
use nuvale_types::envelope::KeyDigest;
use rustix::fs::{Advice, fadvise};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SIZE: u64 = 1 << 40;
const DAY_COUNT: u64 = 9;
/// The last day consists of this many runs.
const RECENT_RUN_COUNT: u64 = 12;
/// Half of the keys at which a memtable is flushed.
const MEMTABLE_KEY_COUNT: usize = 100_000;
const LOOKED_UP_KEY_COUNT: usize = 500_000;

#[derive(Parser)]
struct Arguments {
    /// Holds the runs, of 22 bytes per key, while the measurement runs.
    directory: PathBuf,
    #[arg(long)]
    key_count: u64,
}

fn generate_digests(count: usize) -> Vec<KeyDigest> {
    (0..count).map(|_| KeyDigest(rand::random())).collect()
}

/// Of memory without a file. Set `MIMALLOC_PURGE_DELAY=0`, or it includes what the allocator keeps for reuse.
fn measure_resident_bytes() -> Result<f64> {
    let status = fs::read_to_string("/proc/self/status")?;
    let line = status.lines().find_map(|it| it.strip_prefix("RssAnon:")).context("no RssAnon")?;
    Ok(1024.0 * line.trim().trim_end_matches(" kB").parse::<f64>()?)
}

fn discard_cached_pages(directory: &std::path::Path) -> Result<()> {
    for entry in fs::read_dir(directory)? {
        fadvise(fs::File::open(entry?.path())?, 0, None, Advice::DontNeed)?;
    }
    Ok(())
}

/// Returns the nanoseconds and the reads of the disk per key.
fn measure_lookups(
    index: &GeneratedKeyIndex,
    digests: &[KeyDigest],
    (keys_per_lookup, are_present): (usize, bool),
) -> Result<(f64, f64)> {
    let (start, read_count) = (Instant::now(), AtomicU64::new(0));
    let record_read = || _ = read_count.fetch_add(1, Ordering::Relaxed);
    for digests in digests.chunks(keys_per_lookup) {
        let positions = index.find_positions(digests, SIZE, &record_read);
        ensure!(positions.iter().all(|it| it.is_some() == are_present), "an answer is wrong");
    }
    let count = digests.len() as f64;
    Ok((start.elapsed().as_nanos() as f64 / count, read_count.into_inner() as f64 / count))
}

fn main() -> Result<()> {
    let Arguments { directory, key_count } = Arguments::parse();
    let directory = tempfile::tempdir_in(directory)?;
    let (initial_bytes, index) =
        (measure_resident_bytes()?, GeneratedKeyIndex::new(directory.path(), SIZE));
    let old_digests = generate_digests(2000);
    index.flush_keys(0, &old_digests);
    let (mut size, day_count) = (old_digests.len() as u64, key_count / DAY_COUNT);
    let run_counts = [day_count; DAY_COUNT as usize - 1].into_iter();
    std::thread::scope(|scope| {
        for count in run_counts.chain([day_count / RECENT_RUN_COUNT; RECENT_RUN_COUNT as usize]) {
            let (index, positions) = (&index, size..size + count);
            scope.spawn(move || index.generate_run(positions));
            size += count;
        }
    });
    discard_cached_pages(directory.path())?;
    let start = Instant::now();
    index.build_filter();
    let build_duration = start.elapsed();

    let (flushed_digests, start) = (generate_digests(2 * MEMTABLE_KEY_COUNT), Instant::now());
    index.flush_keys(size, &flushed_digests);
    let flush_ns = start.elapsed().as_nanos() / flushed_digests.len() as u128;
    drop(flushed_digests);
    index.insert_recent_keys(&generate_digests(MEMTABLE_KEY_COUNT));
    let (byte_count, key_count) =
        (measure_resident_bytes()? - initial_bytes, index.count_records());
    println!(
        "{key_count} keys: {:.2} B/key, filter built in {build_duration:.1?}, flush {flush_ns} ns/key",
        byte_count / key_count as f64
    );
    for is_cached in [true, false] {
        print!("  ns per absent key, {}:", if is_cached { "cached" } else { "uncached" });
        let mut read_rate = 0.0;
        for keys_per_lookup in [1, 2, 64] {
            print!(" {keys_per_lookup} per lookup");
            for _ in 0..3 {
                let digests = generate_digests(LOOKED_UP_KEY_COUNT);
                match is_cached {
                    true => drop(measure_lookups(&index, &digests, (keys_per_lookup, false))?),
                    false => discard_cached_pages(directory.path())?,
                }
                let (ns, reads) = measure_lookups(&index, &digests, (keys_per_lookup, false))?;
                print!(" {ns:.0}");
                read_rate += reads / 9.0;
            }
            print!(";");
        }
        println!(" {read_rate:.5} reads");
    }
    let (ns, reads) = measure_lookups(&index, &old_digests, (1, true))?;
    println!("  a repeat of the first day: {:.0} µs, {reads:.1} reads", ns / 1000.0);
    Ok(())
}
