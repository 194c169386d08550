# Catch-up on entries of 1 byte took a node above 1 GiB

**Found by** an independent model tester of load.

**How it showed.** A node that was 48 million entries behind peaked at 1,047 and 1,209 MiB. Its peers had 550 to 760 MiB.

**Cause.** A transfer buffers 96 MiB of encoded blocks. An entry of 1 byte is 5 bytes there, and its decoded batch adds a leaf hash of 32, so the buffer took 710 MiB.

**Fix.** A transfer of blocks divides its buffer by the highest ratio of memory to length among the authentic blocks that it has accepted, rounded down. That is 1 unless entries average under 28 bytes.

**Rejected.** Counting the hashes in the pool of batches would evict batches that an honest origin has sent within its credit, which counts encoded bytes.

**Cost.** After one block of such entries, that transfer requests as little as 14 MiB ahead, which allows 230 MB/s at a round trip of 60 ms.

**Test.** `the_buffer_counts_the_leaf_hashes_of_short_entries` in `crates/consensus/src/transfer/blocks.rs`.

**Measured** with the tester's script, on release builds and a heavily loaded machine. The peak of the paused node was 1,190 and 859 MiB in release 0.4.0, and 803 and 797 MiB with the fix. In one more run with the
fix, while other tests loaded the disk, all seven nodes reached 1,255 to 1,601 MiB.

## On a slow disk

Reading found two more queues that fill only behind a slow disk, and on every node.

- The log's backlog counted 64 MiB of encoded blocks, which with their leaf hashes are 470 MiB. It now counts the hashes.
- Index pages that await their write had no limit. An entry of 1 byte is 5 bytes in the log and 38 in the index, so a disk that keeps up with the log can fall behind on the index without bound.
  A commit now waits while 128 MiB are unwritten, unless the disk is full.

**Cost.** A node whose table writes stall for 3.5 million entries stops committing until they continue.

**Tests.** `the_backlog_counts_the_leaf_hashes_of_short_entries`, and `commits_wait_for_the_writes_of_their_index_pages`, which simulates the slow disk.

**Measured** once with the tester's script, on an optimized test build at a load average of 32 to 56, without a deliberately slow disk: 536 to 605 MiB, and 736 MiB on the paused node. The run on a busy disk was not repeated.
