# Costs that grew with the ledger's age

## Problem

No test had more than a few thousand files, and ten years have 8 million. `nuvale_storage::fixtures` therefore writes the metadata of an
old ledger without its content: 4 TB a month, 400 members, 4,000 streams and one configuration change a month. Its manifest lists every
object, its archive has none, and its local files are holes. It is a simulation, so it says nothing about reads of old entries.

## Results

From `cargo test --workspace --test processes -- --nocapture operations_and_bytes ten_years`. "Before" has the changes below turned off.

| | 1 year, before | 10 years, before | 1 year | 10 years |
|---|---|---|---|---|
| File lookups of a start | 497,641 | 4,974,572 | 3,701 | 3,749 |
| File lookups of a scrubber's pass | 2,076,076 | 20,755,666 | 3,996 | 4,049 |
| Bytes of each snapshot | 475,013 | 2,200,227 | 268,213 | 271,859 |
| Bytes of the manifest | 557 | 591 | 557 | 591 |

Four nodes on such directories, each with 1 TB of local segments, committed new entries with at most 153 MiB.

| Cause | Change |
|---|---|
| A start checked every table file | It checks the newest 64 of each table. An older one is rebuilt while the node runs |
| A start listed `log/` and `index/` several times, which grows without an archive | It probes the 1,024 names after the last segment, and lists only if one exists |
| The scrubbers enumerated every file, to skip the evicted ones or to choose a random start | They use the manifest's ranges |
| Each snapshot repeated all epoch proofs | They have their own file |

A start still verifies one proof per configuration change, and a node keeps those in memory. Each round of the archiver lists the local
files, which `max_local_bytes` bounds.

## The upgrade from 0.1.0

Splitting the index at the first start took 1.5 s per GiB with all nodes down.

| Option | Result |
|---|---|
| Read the long file forever | The archiver could never evict it |
| Clone ranges into new files | ext4 cannot |
| Rename it, read it in place, and move its end in the background | Chosen. A start copies only the last, partial file of each table: at most 16 MiB |

The new table of entry ends had the same fault in a smaller form: one sparse file and one sync per 4 million entries. It is now one hole
that the same thread splits.

## Streams and epochs

266 epochs took a restart to 1.4 s of CPU time, and a node from 44 to 168 MiB. [stream-state.md](stream-state.md) covers the streams.

| Cause | Change |
|---|---|
| Each start verified every proof, in the index and again in each join snapshot | A node does not verify again what it has stored under a checksum. It checks only that each proof follows the previous one |
| Each stored or transferred proof had all 400 members | The compact form has only the changed ones |
| A committee copied its record's configuration, and each request to the statement store copied the chain | Both are shared |
| One connection with an unknown key built the index of clients for every ended epoch | One set of all keys, built once per epoch |
| A joining node fetched four proofs per round trip | It skips the epochs that change only members |
| Each read of leaves visited every proof, and a start looked for two loss files per epoch | A binary search, and only the epochs that a recovery has ended |

`benchmarks/ledger_age.py start:new start:streams start:epochs`, one run in a memory file system on a busy machine. The changes were measured only together.

| | New ledger | 409,600 streams | 4,000 epochs |
|---|---|---|---|
| Restart until ready, median of three | 0.56 s | 0.61 s | 0.65 s |
| Its memory | 115 MiB | 173 MiB | 168 MiB |
| `nuvale status` | 20 ms | 34 ms | 33 ms |
| A wiped node is ready | 0.7 s | 1.2 s | 2.4 s |
| The highest memory of any node, before and after that join | 416, 421 MiB | 470, 470 MiB | 520, 519 MiB |

At 150,000/s, p99 with 4,000 epochs was 22 ms in one run, beside 11 and 22 ms for a new ledger. The first runs gave 0.4 to 4.3 s. The epochs were not the cause: the generator had given every member
a second key, the members signed with the first, and the profile showed single verifications after failed batches.

A joining node still verifies every proof of its snapshot once, in one thread. The check of a change's identities (C7) visits only [the keys that each epoch retires](small-proofs.md).

The scenarios are now `state:new`, `state:streams` and `state:epochs`, and the new ledger has no epoch at all. [performance.md](../docs/reference/performance.md#an-old-ledger) has their figures from a quiet machine.
`status` takes 1.22 times as long with the idle streams and 1.17 times with the epochs. Both of those ledgers have an epoch file, which the new one lacks.
