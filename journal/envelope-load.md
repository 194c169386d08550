# The peak with envelopes and followers

**Problem.** With a recipient, a key and a reference in every entry, and 400 followers, p99 was 6.6 s on a busy machine. The aim is 50 ms to the sender, and 20 ms
more to the recipient. **It is missed.** Unless stated, figures are from an idle machine of 32 cores without IFMA, which runs 7 nodes and the generator, at
150,000 appends/s of `workloads/envelopes.toml`. Latencies are p50 / p99 in ms.

## Where the time goes

One run of 6 s each. The last columns are cores.

| Entries have | Sender | Recipient | All | Nodes' read threads | Generator's runtimes |
|---|---|---|---|---|---|
| A recipient and a reference | 12 / 20 | | 20.1 | Under 0.5 | 0.5 |
| Those and a key | 31 / 66 | | 24.3 | 4.6 | 4.8 |
| The same, and a second writer repeats 0.1% | 34 / 84 | | 24.7 | 4.7 | 5.0 |
| A recipient, a reference and 400 followers | 16 / 30 | 45 / 177 | 25.5 | 4.8 | 4.3 |
| All of them | 61 / 180 | 131 / 460 | 25.1 | 6.3 | 6.3 |
| The same, with pages 14 ms apart in place of 8 | 63 / 187 | 128 / 349 | 25.4 | 6.4 | 6.3 |
| The same, 20 ms apart | 60 / 174 | 129 / 348 | 25.3 | 6.3 | 6.5 |
| 14 ms apart, and read threads at normal priority | 66 / 175 | 101 / 270 | 25.2 | 7.0 | 6.6 |

The machine saturates at about 25 cores, and no symbol of a profile has 2%. The wrong guesses were the read threads' priority and the followers' interval.

## Roofline

A round of keys and a page of an inbox each cost 3 requests, whatever they carry. With Zipf's law over 400 members, a cycle of `T` seconds gives
22,830 × ln(1 + 400 / (22,830 `T`)) cycles a second. The aim allows about 25 ms for both, which is 12,000 rounds and 12,000 pages, or 72,000 requests a second. At about
135 µs for both ends, those take 10 cores. The rounds' submissions take 4 more, and the work per entry about 15, as estimated from the profile. That is 29 cores
of the 25, and queues stay short only below about 22. So tuning cannot meet the aim on this machine. These designs would remove the requests, and were not built:

| Option | Why not |
|---|---|
| The header commits a tree of each recipient's count | One node proves a page, and could push it. It changes the agreed state, snapshots, the audit and both verifiers |
| Execution keeps the keys of the last seconds, and a submission states the length of its lookup | No round waits for the previous one. It changes the submission and the agreed state |
| A writer keeps its member's keys, and looks none up | It must first read a week of its stream. It would only flatter a benchmark that starts with an empty ledger |
| Deliver a page before its confirmation | A consumer that stores its position could skip an omitted entry for good |
| Overlapping rounds | More requests, and a busy writer would never let a second gateway commit |

## Changes

Three alternating runs of 10 s. The host withheld several cores during the first of each, in which the followers fell behind and received 71% to 86%.

| Build | Sender | Recipient |
|---|---|---|
| ab03e22a | 867 / 3,623; 234 / 668; 212 / 1,335 | 626 / 6,423; 204 / 616; 179 / 1,414 |
| Now | 106 / 467; 52 / 157; 54 / 890 | 208 / 6,599; 88 / 277; 96 / 924 |
| Now, with spaced cycles | 102 / 265; 47 / 784; 47 / 175 | 183 / 6,320; 80 / 790; 81 / 281 |
| Now, at 75,000/s; at 30,000/s. One run of 5 s each | 30 / 60; 15 / 56 | 38 / 96; 19 / 379 |

Much of the gain is the generator's: its 4 threads were saturated by keyed appends, and it now has 10, with one task per connection. These product changes were not
timed separately: a lookup locks the index once and bypasses the member's other reads, receipts of a page share their upper paths, a writer yields briefly to one
that has appeared once, and a writer that only repeats keys no longer asks a quorum. The runs with a p99 near 800 ms are unexplained.

*Spaced cycles* wait 8 times the queueing delay of their last requests, up to 40 ms. The median fell by 3% to 14%, p99 showed no gain, and a network's jitter would
look like a queue. The commit "Space keyed rounds and inbox pages while requests queue" has it, and the next one removes it.

## Reads

The same machine and alternation, on a ledger of 759,000 entries.

| Measure | ab03e22a | Now | Change |
|---|---|---|---|
| `read`, entries/s | 443,000 to 485,000 | 671,000 to 715,000 | A pipe of 1 MiB. Alone it took 593,000 to 630,000 to between 637,000 and 787,000, on the busy machine |
| `export` | 532,000 to 588,000 | 651,000 to 721,000 | The same |
| `read --follow` | 450,000 to 514,000 | 669,000 to 735,000 | The same |
| Old receipts through one gateway, 64 callers | 6,700 to 7,100/s, 47 kB | 8,100 to 8,600/s, 30 kB | Linked headers prove the time, so one node reads in place of three |
| A cold inbox with 5% of all entries; with 0.2%. One run | 9,400/s; 5,500/s | 38,900/s; 7,400/s | Nearby entries share a read |
| Bulk appends to one stream through the gateway | 161,000 to 165,000/s | 168,000 to 175,000/s | Fewer allocations per proof, among others |

Receipts were expected to triple. The three nodes had worked in parallel, so only their CPU time fell, from 1,330 to 800 µs. One key has 8 reads in a node's pool, and
each takes about 1 ms, which explains the rate. Untried: spreading a client's concurrent reads over its `f + 1` connections.
