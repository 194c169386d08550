//! A catch-up whose commits are further ahead of the log's writes than the disk has space.

use std::sync::atomic::{AtomicU32, Ordering};

use super::*;

/// Has space for `segment_count` consecutive segments.
#[derive(Debug, Default)]
struct BoundedDisk {
    segment_count: AtomicU32,
}

impl PageIo for BoundedDisk {
    fn write_all_at(&self, file: &File, path: &Path, pages: &[u8], offset: u64) -> io::Result<()> {
        let index = path.file_stem().and_then(|stem| stem.to_str()?.parse::<u32>().ok());
        let excess_index =
            index.and_then(|it| it.checked_sub(self.segment_count.load(Ordering::SeqCst)));
        if excess_index.is_some_and(|it| path.with_file_name(format!("{it:010}.segment")).exists())
        {
            return Err(io::ErrorKind::StorageFull.into());
        }
        file.write_all_at(pages, offset)
    }
}

#[test]
fn commits_beyond_the_free_space_release_the_segments_that_are_written() {
    catch_up_on_bounded_disk(1);
}

#[test]
fn blocks_that_are_appended_far_ahead_of_their_commits_delay_no_release() {
    catch_up_on_bounded_disk(1000);
}

fn catch_up_on_bounded_disk(commits_per_append: usize) {
    let (tiers, mut history) = (Tiers::new(), History::with_blocks(0));
    (0..2000).for_each(|_| history.add_entries(build_stream(1, 0), &[[7; 20_000]]));
    let disk = Arc::new(BoundedDisk { segment_count: 2.into() });
    let (page_io, segment_bytes) = (disk.clone(), 1 << 20);
    let mut node = tiers.open(StorageOptions { page_io, segment_bytes, ..tiers.build_options() });
    for commits in history.commits.chunks(commits_per_append) {
        node.storage.log.append(commits.iter().flat_map(build_records).collect());
        commits.iter().for_each(|commit| node.storage.ledger_writer.apply_commit(commit).unwrap());
    }
    disk.segment_count.store(18, Ordering::SeqCst);
    wait_until("all records are durable", || {
        node.durable_counts.try_iter().any(|count| count.unwrap() == 4000)
    });
    history.assert_matches(&node.storage.ledger);
}
