# The audit

## Problem

A month of the ledger is 4 TB, and auditing it in an hour needs 1.1 GB/s of payload. At peak that is 2.2 million
entries, 880,000 member signatures and 15,000 blocks a second. Execution is serial, because each block starts from the
previous one's Merkle frontier and stream heads.

All figures are from one 32-core machine that builds and other load tests shared, often with no idle core. Processor
time is therefore more reliable than elapsed time. The ledger is the default of
`crates/audit/examples/generate_ledger.rs` with 1.7 GB of payload: entries of 500 B, 2.5 per submission and 150 per block.

## What is parallel

| Stage | Threads | Processor time for 1.7 GB |
|---|---|---|
| Read with direct I/O, checksum, split records | 1 per copy | about 0.3 s, and up to 1.5 s on a saturated machine |
| Hash entries, verify all signatures | all | 13 to 17 s |
| Execute and compare | 1 | about 0.5 s, and up to 0.9 s |

So 32 cores allow about 3 GB/s, and each serial stage about as much. The best run gave 2.0 GB/s. SHA-256 is 13% of the
profile, and most of the rest is Ed25519.

- **The node's replay, unchanged,** verifies each certificate on the replaying thread. At about 90 µs for five votes,
  15,000 blocks need 1.3 s of every second. That was ruled out by arithmetic, not by a run. Workers now put votes and
  proposals into the same signature batch as the members' signatures, about 1,500 per job, and the replay skips them.
  One trap: a justification signs the view of its own block, and the certificate that it forms names the view of the
  `prepared` header. The replay skips the signatures only if the two are equal.
- **One worker per segment** was not built. Execution needs the records in order, so each segment in progress would
  have to stay in memory, 256 MiB each, and one reader already outruns the target.

## Short blocks

At 3,000 appends/s a block has 3.4 entries, so 0.5 GB/s is 300,000 blocks and 2.8 million signatures a second. The replaying
thread took 10 µs per block, in cache misses on data that other cores had written, in hashing the root and the headers, and in freeing.
The ledger is `generate_ledger --payload-mb 500 --submissions-per-block 3 --entries-per-submission 1.05`. Runs alternated on a busy machine.

| Design | Short blocks, MB/s | A real ledger of the peak, GB/s |
|---|---|---|
| One replaying thread | 179, 213, 198 | 1.90, 1.75, 1.76 |
| Workers replay. Each first computes the next chunk's state and hands it on | 283, 260, 320 | 1.38, 1.04, 1.34 |
| Workers replay. One thread computes the states (chosen) | 382, 431, 445 | 1.82, 1.91, 1.87 |

`Replay::skip_records` executes a chunk as one block and verifies only its last certificate. The worker runs the unchanged replay from
the state before it, so no rule exists twice, and a chunk with a defect is replayed in order to locate it. The states include the epochs,
which removed the second check of records whose keys were not yet known.

The guess was that the handover would win, because the chunk is still in that core's cache. But each handover wakes a thread of the
lowest priority, and a chunk took 2.4 ms instead of the 1.1 ms that the separate thread needs.

The serial stages now take 0.8, 0.4 and 0.3 s per 500 MB, and the workers 27 s, two thirds of it for signatures. So the rate is 16 to 18 MB/s per
core, up to about 0.6 GB/s. Tables of the keys' multiples gain nothing here over batches of 4,000 signatures. Verifying only each chunk's last justification would save
five signatures of nine, and was rejected: the audit would accept a copy from which no node can catch up.

Two later attempts, on 0.2 GB of short blocks with AVX-512 IFMA, alternating on a busy machine:

| Change | User processor time, s | Elapsed, s |
|---|---|---|
| An earlier build, which may differ in more than these changes | 13.5, 13.5, 13.1 | Not comparable |
| One lookup per key and one inversion per signature batch (kept, not measured separately) | 12.7, 12.7, 12.1 | 0.58, 0.59, 0.56 |
| Also chunks of 1 MiB, to shorten the start and the tail (rejected) | 13.0, 12.7, 12.8 | 0.56, 0.52, 0.62 |

2 GB then ran at 0.41, 0.44 and 0.45 GB/s, and at 0.12 and 0.17 in two runs that began while the generator still wrote the copy. They take 120 s
of processor time, so those 32 cores allow 0.53 GB/s at best. Point additions, doublings and table selections are 43% of the profile. Six signatures
of nine are by seven keys, so the next step is a larger table without doublings for those keys and the basepoint, with one signature per lane.

### The forecast

That guess was wrong about the order. A profile by thread showed the splitter busy all the time, at 4 to 5 µs per block, and 11 to 22 of 32 cores in use.
Everything that it reads was written by another core.

| The splitter | Its processor time for 0.2 GB |
|---|---|
| As above | 0.58 s, extrapolated from 0.1 GB |
| Prefetches blocks, batches and submissions, one level of pointers at a time | 0.52 s |
| Gets the stream heads and the Merkle subtrees from the hashing worker | 0.36 s, on a slower host |
| Also gets the recent blocks, and never reads the records that this `Forecast` covers (chosen) | 0.12 s |

A forecast assumes that each stream's first submission in the chunk continues it, and the splitter checks that against its table. A new stream, a leader change,
a control record or a wrong assumption takes the earlier path. The forecast only chooses a chunk's starting state: a worker still replays every record.

Each gain by itself, on 0.2 GB of short blocks read from the disk, in alternating runs. The host was slower than above, and the builds had no link-time optimization.

| Build | MB/s | User processor time of three runs, s |
|---|---|---|
| Before | 254, 222, 280 | 31.9 |
| All three changes, twice | 388, 572, 523 and 516, 512, 507 | 24.3 and 28.3 |
| Without the forecast | 371, 352, 251 | 25.5 |
| Without reused read buffers of huge pages | 326, 320, 324 | 25.4 |
| Without the larger tables, which take 56 additions per signature instead of 96 | 499, 466, 431 | 29.6 |
| Also chunks of 1.2 MB instead of 2 MiB (kept, as 1.25 MiB) | 623, 560, 539 | 27.4 |
| Also huge pages for the whole heap (rejected: the allocator has no option for one command, and the first run waits for the host) | 303, 607, 632 | 22.9 |

The workers are now the limit: about 35% of their time is point arithmetic, 8% SHA-256 and 7% SHA-512, which eight lanes could shorten. A block costs six
signatures whatever it holds, so a ledger with one entry per block is audited at 0.29 to 0.32 GB/s.

## Reading from nodes

The height after a page is known only when the page arrives, so the first version fetched one page of 8 MiB at a time.
A block count in the request makes it possible to ask for consecutive pages at once.

| Requests in flight | Rate in the least disturbed runs |
|---|---|
| One page of 8 MiB | 0.71, 0.81, 0.74 GB/s |
| Four pages of 2 MiB on one connection | 0.85, 1.00, 0.60 GB/s |
| Four pages on four connections | 0.95, 0.71 GB/s |
| Eight pages on eight connections (chosen) | 1.24, 1.16 GB/s |

Separate connections alone gained nothing that the noise did not hide. The guess was that one thread's decryption was
the limit, but the requests were waiting for each other's latency. Eight pages on one connection were not measured.

## Priority

Workers run at niceness 19, so that an audit on a node's machine takes no processor from the node. The cost shows on a
saturated machine, where the same audit took 2 to 17 s instead of 1 s.

Priority alone was not enough. In one run at 150,000 appends/s on a machine that was already too busy, the append p99
of each second was 47 to 63 ms without an audit, 49 to 60 ms during an online audit, and 91 to 108 ms during an offline
one, which reads the nodes' disk as fast as it can. A fixed default limit would also slow the audit of an idle copy, so
the limit of 250 MB/s applies only while the copy grows quickly. That run began with two leader changes and failed
appends before any audit, which the figures leave out. Two other runs collapsed without an audit, so the effect of the
limit on p99 is not measured.

## The first bad position

The first version tracked the size after the last logged block, and the first block without a parent. A test with a
certified block whose execution is wrong showed that both miss cases: the error appears one or two blocks later, at
the certificate. The audit now asks the replay for the highest block that executes correctly, which replaced both
variables.

Within a block, one signature covers up to 4,096 entries, so it locates only the submission. The index has each leaf
hash, but its last page is missing after a crash and backups leave it out. A CRC is linear, so it locates one changed
byte by itself, and the header's batch digests confirm the correction. Damage to more bytes, or a recomputed
checksum, still gives the submission.

## Forks

Auditing copies one after another and comparing their last checkpoints would show that they differ, but neither where
nor who signed both sides: their last certificates may be of different views. Stepping through all copies together
finds the first differing block while its signatures are in memory. Receipts are compared by size and by height, since
a fork that is longer than the copy would otherwise be reported as a truncation.

## Found on the way

A node took all damaged blocks from its queue, requested 256 of them from one peer and forgot the rest until the next
scrubber pass, which takes days on a large ledger. A lost segment has thousands of blocks. Blocks now stay queued
until they are repaired.
