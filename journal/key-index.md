# The key index

**Problem.** Every keyed append waits for a lookup, and [the envelope index](envelope-index.md) treated keys like optional search terms. A new key probed the filter of every run, and only the filters of 16 million keys were in memory.
Each match read the log, nothing was ever deleted, and no health check saw a gap. The target: among 2 billion live keys, an absent key costs at most twice as much as among a million, with 2.5 B of memory per key.

## Options

Measured first, in a throwaway program on a busy Xeon, as the thread's CPU time per absent key. The filters had 18 bits per key and random content, used huge pages and explicit prefetches, and read no disk.
Each cell is for lookups of 2 keys and of 64, in ns.

| Filter | 1 million, in 2 runs | 200 million, in 12 | 2 billion, in 12 | 2 billion, in one filter |
|---|---|---|---|---|
| Blocked Bloom: one cache line | 65, 30 | 450, 368 | 1,116, 783 | 230, 80 |
| Ribbon: two adjacent lines | 63, 50 | 627, 504 | 808, 1,048 | 262, 122 |
| Counts, and then fingerprints: two dependent lines | 64, 24 | 757, 723 | 1,807, 1,718 | 420, 160 |
| Binary fuse: three lines | 40, 26 | 883, 1,135 | 2,695, 2,099 | 356, 247 |

Without huge pages, the third column was 1.4 to 3 times as high. **My first plan was a ribbon filter per day**, because I expected the misses of 12 filters to overlap. They cost 3 to 11 times as much as one.

| Storage engine: fjall 2.11, with 18 filter bits | 1 million | 20 million | 200 million |
|---|---|---|---|
| An absent key | 3.5 µs | 4.8 µs | 12.6 µs |
| An insertion, on the caller's thread | 3.1 µs | 3.9 µs | 4.4 µs |
| Bytes written per key | 50 | 154 | 294 |
| Resident memory | 72 MB | 154 MB | 814 MB |

That is one run each with its other defaults, while compactions may have been in progress. Two billion keys did not fit the disk. It would also need a scan to delete a day.

The following were only calculated.

| Option | Why not |
|---|---|
| One Bloom filter for all runs | A false match must search about 20 runs: one read per 100 absent keys, or 1 µs. Hashing the day into it gives one per 220 |
| Leveled runs, each with a filter | Three probes, 24 rewrites of each key, and damage to the last level rereads 8 days of the log |
| One immutable filter, rewritten at each flush | 0.6 s per flush at 2 billion |
| The index on the unmixed digest | With 16 hashes per key, a member confines its keys to a sixteenth of the buckets, and saturates them for the others |

**Decision.** Sorted runs in the order of positions, with whole digests, and **one mutable filter that also names the runs**. An entry has 13 bits of the term and one of 8 ranges of positions. So a false match reads one or two runs, and
merges do not touch the filter. That takes the two dependent lines, and is still 2 to 5 times as fast as the best of 12 filters. Three spare entries after each 128 keep an insertion short.
The filter has 64 shards, each of which is built again from the runs once it has grown by half, or a 32nd of it is deleted. A start uses the same code, so the filter has no file.

The backfill first ran at a low priority, like the merges. But keyed appends wait for it, and on a saturated machine it took 55 s for 2 million keys. It now keeps the normal priority, and still splits its reads. The gain is not measured.

## Measurements

`measure_key_index` on an idle EPYC with 32 cores, with generated keys in 22 runs and 100,000 in the memtable. The figures are wall time in ns per absent key, as the median and the range of at least three measurements.
They cover the index alone. A request [costs a node 15 µs](envelope-load.md) besides, and has about two keys at the peak.

| Keys per lookup | 1.2 million | 200 million | 2 billion | Ratio |
|---|---|---|---|---|
| 1, runs on the disk | 397 (343 to 460) | 684 (575 to 858) | 726 (665 to 740) | 1.8 |
| 2 | 264 (231 to 301) | 383 (335 to 406) | 481 (455 to 481) | 1.8 |
| 64 | 124 (118 to 173) | 176 (165 to 202) | 218 (206 to 232) | 1.8 |
| 1, runs in the kernel's cache | 284 (257 to 313) | 595 (544 to 711) | 749 (635 to 767) | 2.6 |
| 2 | 159 (151 to 278) | 329 (303 to 354) | 366 (360 to 493) | 2.3 |
| 64 | 69 (64 to 95) | 126 (121 to 135) | 135 (133 to 141) | 2.0 |
| Reads per absent key | 0.0008 | 0.0008 | 0.0008 | |
| Resident memory per key | 56 to 61 B | 3.00 B | 2.51 B | |
| The same if the allocator releases freed memory at once | 10 to 12 B | 2.52 B | 2.48 B | |
| A repeat of the first day | 25 µs | 78 µs | 81 µs | |
| A flush, per key | 490 ns | 330 ns | 630 ns | |
| The filter's build at a start | 30 ms | 3 to 4 s | 29 s | |

**The target is met only narrowly, and not in every row.** A small index is in the kernel's cache, and a large one is not: that ratio is 2.6 to 3.2. With the request's own cost, it is 1.04 for two keys.
An earlier series, with 112 entries per group, four spare ones and that allocator setting, was slower at 2 billion: 1,096, 686 and 352 ns on the disk, which are ratios of 2.5 to 3.0. The setting may split huge pages, but I did not isolate it.
The first and the last figure of its row of memory are from that series.

What remains is two dependent misses of memory, about 450 ns for a single key. I guessed that the second one's page walk dominates, and touched its page together with the first. That gained nothing:
692, 471 and 268 ns at 2 billion. One miss would take buckets of fixed size, whose unused slots exceed the budget.

## Time

[The running time](key-expiry.md) has replaced the rules of this section.

A day starts at the first block of that day or a later one, and no block is ignored. So a key counts if any block up to its own has a time within the client's period, whatever follows.
The cost: one block whose time is a year ahead keeps a year of keys, 0.6 GB more each day at the peak.

| Against that cost | Result |
|---|---|
| Ignore a block once later blocks with earlier times span 8 days | Two wrong clocks can produce any span |
| Ignore it once blocks of eight different earlier days follow | Built first. Clocks that showed eight past days within 20 s [expired every live key](bugs/bug-backward-clocks-expired-live-keys.md) |
| The same, but only if its time is after the client's | The keys in that block, and those in the past blocks after it, still expire within seconds |
| **Ignore no block** | Chosen. Eight true days and eight wrong ones leave the same ledger, so every such rule can commit a key twice |

Deletion leaves an ordinary gap, so no marker of deleted days is needed. It takes the ledger's time, the median of the clocks and the node's own clock. Reading and the health use the earlier of the first two.

| Which days a node reads again | Result |
|---|---|
| By the ledger's time alone | Built first, on the wrong guess that this time follows a correction at once. It takes a commit, and a closed time [holds it for days](bugs/bug-corrected-clocks-left-keys-deleted.md) |
| Also by the node's own clock | One node with a clock of 1970 would index ten years. A limit in days would fail for a larger jump |
| Also by the times in lookups | One client would do the same to all nodes |
| **Also by the median of the voters' clocks** | Chosen. `f` clocks cannot move it, and it follows a correction within seconds |

| Against nodes whose clocks are days behind | Result |
|---|---|
| Count only the days that have a block | Deterministic, and refuses nobody. But an idle ledger then keeps its keys, and a rebuild waits for a history that has expired by the calendar |
| The writer signs its time | Entries do not have it, and a member could keep its keys forever |
| A node remembers that a client was ahead | Only some nodes see that lookup, and any `f + 1` absences suffice |
| **Refuse a client that is over a day ahead** | Chosen. Nobody can tell who is wrong, so it also stops a client whose own clock is. The node compares with the ledger's time and the median, [not with its own clock](bugs/bug-correct-minority-admitted-misdated-keys.md) |
| The same, by the times of dated blocks alone | Not built. It would also cover clocks that go back after the lookup, but a new or long stopped ledger would refuse keys until another commit has a final time |

## Open

- The rule on signed losses decides what a node reports as absent, which the model of I1 assumes. It has tests and a review by reading, and no model.
- The runs of recipients and references still grow by 16.5 B per entry. In the archive, a search by reference would take a request for each of over a thousand runs, and counts would need the archive.
- No run measured the index under a real load with billions of keys.
