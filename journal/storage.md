# Storage: the write path, the indexes and recovery

## Problem

Every vote waits for a synchronous write, about 1,000 times a second and 85 MB/s per node at peak. The
same files must serve reads for ten years, restart within 2 s, and take at most 1.35 times the payload
at peak and 2 times at 3,000 entries a second.

All figures are from `cargo run --release -p nuvale-storage --example measure_storage -- DIRECTORY`, on
one virtual ext4 disk that compilers were also using (load average 12 to 20 on 32 cores).

## How to write

Seven logs, 1,000 blocks a second each, for 2 or 3 s. Milliseconds from append to durable as p50 / p99,
three runs in alternation. "Zero-fill" writes zeros ahead of the log's end, so that an append
overwrites existing blocks and needs no journal commit.

| Rate per node | Method | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| 3 MB/s | Page cache, `O_DSYNC` | 0.58 / 1.6 | 0.67 / 1.9 | 0.60 / 1.7 |
| | Direct, `fallocate` | 0.55 / 2.4 | 0.69 / 2.5 | 0.53 / 1.9 |
| | Direct, zero-fill in 512 KiB | 0.44 / 1.9 | 0.31 / 0.9 | 0.37 / 1.2 |
| | Direct, zero-fill in 128 KiB | 0.39 / 1.9 | 0.34 / 1.0 | 0.40 / 1.5 |
| 34 MB/s | Direct, `fallocate` | 0.55 / 1.6 | 0.43 / 1.2 | 0.46 / 1.6 |
| | Direct, zero-fill in 512 KiB | 0.30 / 1.5 | 0.31 / 2.1 | 0.26 / 2.3 |
| 85 MB/s | Page cache, `O_DSYNC` | 1.41 / 8.0 | 1.76 / 9.0 | 1.51 / 7.5 |
| | Direct, `fallocate` | 0.89 / 3.5 | 2.16 / 6.6 | 1.18 / 3.2 |
| | Direct, zero-fill in 512 KiB | 0.68 / 4.5 | 1.61 / 6.7 | 0.91 / 5.1 |
| 85 MB/s, second series | Direct, `fallocate` | 0.86 / 3.4 | 1.21 / 3.5 | 1.41 / 5.2 |
| | Direct, zero-fill in 512 KiB | 0.84 / 4.8 | 0.87 / 4.7 | 1.00 / 5.7 |
| | Direct, zero-fill in 128 KiB | 1.71 / 4.4 | 2.47 / 6.9 | 3.51 / 14.6 |

Two guesses were wrong. The first version zero-filled up to 120 MB/s, because overwriting alone is
faster than writing to allocated extents. With the zeros on the same disk it lowered p50 but raised p99
in all six pairs at peak. And smaller zero writes were expected to disturb appends less, but at peak
they were the worst of all. The likely cause, not measured, is that each one dirties the inode again.

Chosen at first: direct I/O, with zero-fill below 20 MB/s and `fallocate` above. The page cache remains as `direct_io = false`.
Zero-fill at peak was not measured with one disk per node. It was deleted once votes at those rates no longer waited for the log
(`one-write.md`): it doubled the written bytes to shorten a write that delays nothing. 57e29c2 has its code.

`apply_commit` takes 68 µs at p50 and 122 µs at p99 for 150 entries. Eight calls in the first second took
over 3 ms, and none in the next 14 s. That is the period in which its caches first touch their memory.

## Space

| Workload of 500-byte entries | Allocated over payload bytes |
|---|---|
| 150,000/s in 60,000 submissions and 1,000 blocks, 15 s | 1.25 |
| 3,000/s in 500 blocks, 30 s | 1.80 |
| 3,000/s in 1,000 blocks, 30 s | 2.04, a miss |
| The same with a certificate record after every block | 2.48, a miss |

At low rates the header and the signatures of each block dominate, so the remedy is fewer blocks and
certificate records. Omitting the ledger ID and the batch list digest from stored headers would save 64
bytes a block, 0.04 of the ratio. That was not built: a record would no longer hold the signed bytes.

Logging the last certificate only after 5 ms without a block had a cost. With all nodes killed as
`nuvale append` printed its receipts, an offline audit of all 7 nodes counted the entries in 2 of 6 runs. A
node now logs the first 8 certificates of a burst at once if no later block exists, which gave 6 of 6.
Sustained load exhausts that allowance and writes as before. Logging before the acknowledgement would close
the interval completely, and add a disk write to every append's latency.

## Indexes

An embedded key-value store was rejected without a measurement: every table here is append-only with
dense row numbers, so compaction would only compete with the log for the disk.

Only full pages are written, and each table's partial page goes into the snapshot. No page is ever torn,
and recovery is a truncation. Pages are written as they fill rather than at the snapshot, because all
nodes reach a snapshot at the same block. Storing every fourth Merkle level costs 34 bytes a leaf instead
of 64. An entry is checked against its leaf hash when read, which needs no checksum on the commit path.

| Ledger | One read by position with its proof, p50 / p99 | Scan by one thread | Restart |
|---|---|---|---|
| 2 GB | 1.5 / 2.3 ms | 4.2 GB/s | 0.28 s |
| 20 GB | 1.5 / 2.6 ms | 3.4 GB/s | 0.10 s |

These reads bypass the page cache, but the host of the virtual disk may cache them. Restart depends only
on the distance from the snapshot: just before the next one it took 0.49 to 0.55 s at peak and 0.30 to
0.40 s at 3,000/s. The process that wrote and read 20 GB peaked at 72 MB resident.

## Torn writes and damage

Each record names the start of its write, so a later write proves that earlier invalid bytes had been
durable. Finding that later write means searching through payloads, which members choose. The header
checksum therefore covers a random log ID and the offset, and a payload cannot imitate a record.

Cutting the log at the first damaged record would discard terabytes for a certificate that nothing needs.
Replay skips damage instead, and cuts only at a record that it cannot apply.

The first version wrote a snapshot once its last block was durable. A crash could then keep a snapshot of
a new epoch and lose the certificate record that ended the old one, and the log alone would never replay
again. A snapshot now waits for every record appended before it.

Known limit: rebuilding one damaged index page replays the log from its start up to that page.
