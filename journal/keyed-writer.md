# The keyed writer

This is the client's side of [conflicts by key](conflicts-by-key.md): rules I1 and I5. **Writers no longer starve each other. The target for the latency is missed: narrowly at 3,000 a second, and by far at the peak.**

## Structure

A `KeyQueue` in `flow` decides everything without I/O, so the simulator runs it. It looks keys up, and feeds an ordinary `Writer`, which so keeps its routing and hedging. That writer has one new ability: it *withdraws* a refused submission and its
successors without a proof, because the read version and not the stream now prevents a second commit. Every submission has a new salt, so a withdrawn successor cannot continue a retry. The queue keeps the withdrawn leaf hashes, and reports no repeat for its own entry.

| Decision | Why | Rejected |
|---|---|---|
| A round of lookups replaces the writer's group, at the interval that the node suggests | An entry waits once | A fixed round of 24 ms, and then a group |
| After a refusal: `f + 1` nodes, then further ones, then a quorum's size. A used key ends that early | I1 asks a quorum each time, which takes a read barrier and a connection to each node. A used key is progress | Counting an expiry as a cause at any step, which [starved a writer](bugs/bug-old-read-sizes-starved-an-idle-writer.md) |
| Retries are ordered by their number of conflicts, and shuffled only within one number | Shuffled together with newer keys, an old one meets a contested key in every attempt | I5 as written |
| A retry has 4 submissions per conflict so far, up to 16 | Each costs a signature, and most retries have no second conflict | Always 16 |
| A used sequence number moves the writer without a read | The entries after an idle writer's head may be archived. Other nodes check the claim while they state the next stream's head | The proof that a numbered writer needs |
| A repeat reads by position, and a stalled read is divided from its newest entry on | The entries of a bulk request are on any streams, and the oldest may be in an unreachable archive | A read by stream, which needs sequence numbers in the index |
| Writers share rounds per `Client` and runtime | The load generator's clients stand for separate gateways, and must pay for their own lookups | Sharing per process |

The writer of version 2 remains whole, and hands its requests over at the activation.

## The question for separate machines

Do keyed appends of 1, 2 and 10 writers per member, at 3,000 and 150,000 a second, fail no append and keep their p99 within 1.5 times that of entries without keys? One machine cannot tell: the nodes and the
generators of that load saturate it, and it has no round trips, of which a lookup adds one. The runs take 7 nodes and 6 generators, on a LAN and across three sites.

## The first version

One run each on machines of 8 cores, whose hosts withheld 4% to 16% of the time on average and up to half on one machine. Keyed entries also have a recipient and a reference. Cells are p50 / p99 in ms. No append failed.

| Writers per member | LAN, 3,000/s | Without keys | LAN, peak | Without keys | Sites, 3,000/s | Without keys | Sites, peak | Without keys |
|---|---|---|---|---|---|---|---|---|
| 1 | 12 / 43 | 11 / 25 | 44 / 261 | 23 / 57 | 36 / 71 | 27 / 56 | 147 / 1,692 | 34 / 83 |
| 2 | 19 / 48 | 8 / 13 | 72 / 383 | 18 / 35 | 33 / 68 | 28 / 57 | 81 / 447 | 38 / 117 |
| 10 | 11 / 25 | 10 / 20 | 84 / 308 | 32 / 84 | 33 / 80 | 23 / 45 | 163 / 1,454 | 44 / 77 |
| 10, and 400 followers | 14 / 29 | | 104 / 273 | | 31 / 69 | | 174 / 690 | |
| 2, and half of all keys sent twice | 18 / 48 | | 755 / 4,874 | | 50 / 125 | | 841 / 4,940 | |

The last row waits for both receipts, and had 3 leader changes in each run. With one writer for 150 s at the peak, the first and the last 30 s gave 47 / 255 and 41 / 197 on the LAN, and 67 / 350 and 54 / 359 across the sites. So nobody falls behind any more.

## Where the time goes

At the peak on a LAN, with temporary counters. Times are in ms.

| | 1 writer | 10 writers |
|---|---|---|
| The suggested interval, median | 7 | 24 |
| A lookup, median and p99, at two generators | 10 to 20, and 88 | 18 to 25, and 140 to 152 |
| Lookups per node and second | 8,000 to 14,000 | 20,000 |
| The node's search: median, mean, longest | 0.002, 0.07 to 0.2, 82 | 0.001, 0.06 to 0.1, 106 |
| A batch's commit, with and without keys | 23 and 10 | 30 and 15 |
| Packets per ms at a generator, with and without keys | 67 and 32 | 100 and 46 |

The search itself is free. But its mean is 40 to 200 times its median, so the node's two read threads mostly wait, probably for the index's locks, and each lookup waits for the slowest of three nodes. The commits double too: keys and references
are indexed, and every machine handles more packets, which its tunnel makes expensive. Twice the commit alone misses a target of 1.5, whatever the lookup takes.

Three alternating runs of each change, as the median p50 / p99:

| Change | 1 writer | 10 writers |
|---|---|---|
| Without keys | 17 / 29 | 32 / 70 |
| None | 50 / 208 | 85 / 291 |
| 4 read threads at normal priority | 42 / 124, at worst 367 | 77 / 363. In one run a generator saturated, and 11,902 of its appends failed |
| A further node after 25 ms, not 250 | 52 / 327 | 88 / 1,249 |
| Rounds half as far apart | 46 / 261 | 95 / 609 |
| Rounds 1.5 times as far apart, and at least 8 ms | 43 / 272 | 96 / 323 |

I expected the earlier probe to cut the tail. It raised the new connections from 99 to 457 a second per generator, whose handshakes made more lookups late.

## The figures

Three alternating runs on a LAN, of 6 s at 3,000 a second and 8 s at the peak. Cells are the median p50 / p99 in ms, with the worst p99 in parentheses. No append failed. The build had the temporary counters.

| Writers per member | 3,000/s | Without keys | With 4 read threads | Peak | Without keys | With 4 read threads |
|---|---|---|---|---|---|---|
| 1 | 20 / 58 (64) | 12 / 29 (32) | 15 / 36 (58) | 84 / 1,150 (1,188) | 26 / 60 (72) | 52 / 484 (817) |
| 2 | 13 / 41 (42) | 11 / 22 (32) | 14 / 36 (62) | 44 / 195 (200) | 19 / 41 (69) | 50 / 205 (278) |
| 10 | 20 / 66 (73) | 12 / 39 (42) | 17 / 56 (57) | 99 / 285 (289) | 38 / 105 (109) | 84 / 435 (575) |

Each row had its own machines. The paired ratios of p99 are 1.5 to 1.9 at 3,000 a second, and 3 to 16 at the peak. Four read threads, at their low priority, helped one writer and not two or ten, so the node keeps two.

## What a lookup waits for

`perf` recorded every context switch of four nodes' read threads for 15 s of `envelopes.toml` with 40 followers, which is 120 s of thread time. The machine had a load average of about 140, which inflates every preemption.
One run each. The sums are in seconds.

| The read thread is | Release build, 37,000/s | Debug build, 12,000/s | The same with both changes |
|---|---|---|---|
| Preempted outside the key index | 59.7 | 50.2 | 59.9 |
| Preempted inside it | 13.7 | 14.8 | 16.8 |
| Waiting for the key index's lock | 1.2 | 2.2 | 2.6 |
| Waiting for the envelope index's lock | 1.9 | 3.7 | 3.2 |
| Waiting for another read-write lock, mostly the ledger index's | 5.3 | 5.5 | 3.6 |

I had guessed that a background thread held the key index's lock. So one change gave that index's backlog a thread of normal priority, and another gave lookups the size and the epochs without the ledger index's lock.
Neither was kept. The wait for the key index did not fall, and the threads then waited for the ledger index in other reads.

A lookup mostly waits for its own thread, which has a low priority and also serves reads and inboxes. That thread indexes the newest keys too, with the write lock, which probably explains the other thread's waits.
So lookups need a connection and threads of their own, at normal priority, together with both changes. That costs a client `max_faulty + 1` descriptors, and is not built: only idle machines can show its gain.

A faulty origin's false claim of a used sequence number doubles the writer's range of streams once, and the writer then leaves that origin. By reading, that can raise a member's keyed streams to 1,024, which no limit counts.

## What stands in the way

- A submission takes four requests and four responses, not one of each, and these machines pay for packets. A lookup could share the `Append` connection with the origin, and one process could send one frame for all its members.
- The read threads wait up to 100 ms within a search. On a busy machine [they are mostly preempted](#what-a-lookup-waits-for).
- The commits of entries with envelopes take twice as long. No run separated recipients and references from keys, so part of every ratio here is not the keys'.
