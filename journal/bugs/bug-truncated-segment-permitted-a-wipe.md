# A truncated segment went unnoticed, and permitted a wipe

**Found by** an independent model tester of durability, who tried to break [an earlier fix](bug-missing-segment-permitted-a-wipe.md).

**How it showed.** On three of four nodes, a sealed segment was shortened during a restart, or the last segment under load. The runbook's check permitted wiping the
fourth, after which no log had an acknowledged entry.

| Cause | Fix |
|---|---|
| A sealed segment's expected length was the first one that the process saw | A length counts once the last page has the seal. Otherwise the whole file is checked, because a repair or the end of a history can seal it earlier |
| The preallocator could extend a truncated segment before the writer checked its length | Both compare the length with the previous one before they extend the file |
| A check ends at the last commit, so it missed a lost block that committed later | The segment is listed again until the commits have passed the truncated records |

The index also knows a segment's end, but a search in it takes about 30 reads, some of them from the archive.

The tester also noted that `age.rs` had stopped counting the search's lookups. It counts them again, and a round now inspects at most 1,024 files.

**What remains.** A node counts as a complete copy until the search reaches the file. A truncation between a check of the length and the extension that follows it
looks like altered bytes.

**Cost.** One read of 8 KiB per unarchived segment after each start, in the background. A search takes half a second per 1,024 files.

**Tests.** `sealed_segment_that_was_truncated_before_the_start_is_found` and `truncation_of_an_uncommitted_block_is_found_once_it_commits` in
`crates/storage/tests/storage/known_damage.rs`, and `preallocation_does_not_hide_a_truncation` in `crates/storage/src/log/preallocator.rs`.
