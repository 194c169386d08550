# The index of recipients, keys and references

**Problem.** Inboxes, lookups and idempotency keys each need positions by a field of the [envelope](envelope.md). The index must not delay a commit, and an
incomplete one must never answer "absent", because a keyed append relies on that.

**Decision.** One log-structured merge tree for all three, derived from the log. A posting is a 64-bit term and a position. A hash only selects candidates, which
the node then reads, so all honest nodes give equal answers. A crash, damage, a join and an upgrade have one effect: positions are uncovered, searches of them are
refused, and a thread reads them from the log or the archive. The other options were rejected by estimates, and not built.

| Option | Why not |
|---|---|
| Append-only tables like the other indexes, which repair and archiving already handle | They cannot be merged. Every new key is a miss, which would probe about 1,000 sorted pieces for a week |
| An embedded key-value store | A log and a recovery of its own beside the ledger's, and more bytes per posting than two LEB128 differences |
| State of the execution | On the commit path, and in every snapshot |

The price is that runs are never archived. The scrubber reads them, and they count toward the disk's limit.

## Measurements

`benchmarks/measure_envelopes.py`, with 7 nodes and the generator on one machine of 32 cores, and one run each. **Other work held its load average at 80 to 160**, and
the read threads have a lowered priority, so the latencies say little about an idle machine. [An idle one](envelope-load.md) was measured later.

| | Result |
|---|---|
| Bytes per entry, with a recipient and a reference | 16.5 |
| The same with a key too | 28.4, which omits the part that was still in memory |
| `GET /v1/find`, p50 and p99 of 100 old references, among 144,000 entries | 4.1 and 17.5 ms |
| The same among 2,610,000 entries | 3.7 and 21.7 ms |

Variants of `workloads/envelopes.toml`, at 150,000 appends/s for 5 s:

| Entries have | CPU time of all nodes per entry | Sender's p50, p99 | Followers received |
|---|---|---|---|
| No envelope | 43 µs | 69, 445 ms | |
| A recipient and a reference | 48 µs | 54, 142 ms | |
| Those and a key | 55 µs | 1,001, 4,375 ms | |
| A recipient, a reference and 400 followers | 72 µs | 112, 460 ms | 55% |
| All of them | 74 µs | 3,160, 6,644 ms | 32% |

The index's two threads take 0.9 µs per entry and node. The committer skips blocks without an envelope, but no run compares that with a build without the index.

## A follower that falls behind

Nodes keep about 0.3 s of the peak in memory. Each older entry of an inbox cost one read of the disk. The first guess was decompression, and a profile showed
the block layer instead. The largest member of the workload receives 23,000 entries/s.

| Option | Result |
|---|---|
| One read per entry | 8,600 entries/s on the busy machine |
| 8 concurrent pages (prototype) | 19,500/s there. It multiplies the reads of a disk that gives 48,000 a second to all followers |
| A shared cache of the log's chunks | Not built. A sparse inbox would read a chunk per entry, and followers at different positions would evict each other |
| One read for entries within 128 positions, up to a span of 380 | Chosen. Its rate grows with the inbox's density, and so with the rate that it must exceed. [Figures](envelope-load.md#reads) |

## Open

Keys have since moved to [an index of their own](key-index.md). The runs of recipients and references are still never archived.

A design for that, which is not built:

- A run is archived once no merge will take it and every segment of its positions is archived. It is evicted with those segments, and its header page stays local.
- A search reads its other pages by range, through the page cache. An unreachable archive makes the range uncovered, as for its entries. A page's checksum already covers its address.
- A search without times probes one filter page of every run, so ten years would cost thousands of requests. The filter pages must therefore stay local, or be merged per month.
- Runs are derived data, and their bounds differ between nodes. A lost object becomes a gap and no damage, so the manifest, the listing, `audit --archive`, backups and `wipe` need a kind of object that no copy depends on.
- A node that has lost `index/` lists the objects, and accepts each whose root matches its log. That also ends the second reading of the history.

The fourth point changes the manifest's format, and every reader of it needs tests with crashes and outages. That was not attempted.
