# The read path

## Problem

Thirty members appended bulk files of 1,200 entries and read 12% of them back, one entry at a time. With no
fault, appends failed, and a node reached 527 threads and 3.2 GB. A one-entry read fetched and hashed its
whole submission, on the threads that verify batches, and kept running after its client had timed out.

All figures are from one virtual machine of 32 cores that compilers and tests were also using, at load
averages from 10 to 80. CPU times vary by up to a factor of 2 between minutes, so compare only within a table.

| That workload, three alternating runs | Failed appends | Failed reads | Read p99 | Memory | Threads |
|---|---|---|---|---|---|
| 0.1.0 | 39,478; 0; 29,575 | 3,348; 0; 3,898 | 10 s; 5.6 s; 10 s | 3,216; 932; 1,398 MB | 527; 130; 204 |
| Now | 0; 0; 0 | 0; 0; 0 | 7; 23; 52 ms | 250; 239; 246 MB | 39; 39; 40 |
| Now, with the client of 0.1.0, one run | 0 | 0 | 78 ms | 233 MB | 39 |

## Roofline

A verified read of one 500 B entry from 2^20 leaves is a request of about 60 B and a response of about 1.2 KB.

| Work | Node | Client |
|---|---|---|
| Leaf hash and salt | 0.4 µs | 0.3 µs |
| Proof of 20 hashes | 0.4 µs from memory | 1.6 µs |
| A certificate of 7 votes, if it is new | 0.7 KB more | About 130 µs |
| One receive, one send and one wake-up | 36 to 40 µs | 66 to 68 µs, with its timer |
| A direct read of the disk | 44 µs each. A cold entry needs 3 to 7 | |

The hashes and the certificate are computed from the costs of the primitives. The system calls were measured
with a C program that only echoes those sizes over 400 loopback connections at 20,000/s. In alternation with
it, the product took 58 µs in the node and 92 µs in the client, which is 1.5 and 1.4 times that floor. So
the cost is wake-ups, unless a read hashes too much, verifies a certificate or goes to the disk.

## What each change gains

CPU time of storage for one entry of a submission of 1,200 entries of 400 B, three runs each:

| Method | µs | Disk reads |
|---|---|---|
| Read and hash the whole submission, as 0.1.0 did (emulated by reading all its entries) | 951 to 995 | 2.0 |
| Read it whole, hash one entry. Entries from before the table of entry ends still cost this | 133 to 143 | 2.6, of 480 KB |
| Table of entry ends, its pages not cached | 139 to 176 | 3.7, of about 4 KB each |
| The same with the page cache warm | 87 to 103 | 2.0 |
| From the recent batches in memory | 2.3 | 0 |
| The proof: cache nearly empty; warm; recent tree | 74 to 84; 13; 0.4 | 1.6; 0; 0 |

The table of entry ends was expected to be the main gain. It saves no CPU when cold, because a direct read
costs about the same whatever its length. It stays because it moves 1/30 of the bytes, on the disk that the
log's synchronous writes share. It takes 4 B an entry, 0.008 of the payload at the peak. Short submissions
get zeros, which spares the committer a cache miss per entry. Rejected without building: offsets cached in
memory, which do nothing for yesterday's file, and a rebuild at upgrade, which would read the whole log.

Recent batches are copied, because a peer's batch is a slice of a network buffer of unknown length.

CPU time per read from memory, at 20,000/s on 400 connections, one run each against the same node:

| Transport | Node | Client |
|---|---|---|
| gRPC | 77 µs | 102 µs |
| Framed, pipelined | 38 µs | 67 µs |
| Framed, proved against the client's checkpoint | 39 µs | 68 µs |

The framed protocol also moves reads off the threads that carry votes. gRPC reads still run there.

Proving against the client's checkpoint gained nothing in that table, against the expectation. The
generator's clients share a certificate cache, and that run had 50 certificates a second. With 20 clients
and 400 appends a second, each read back, the generator took 1.3, 1.3 and 1.5 s without it and 0.9, 1.2 and 1.3 s
with it, for 2,378 reads. That is within the noise, and about the size of one certificate per read.

## The pool

Sixteen threads take jobs from one queue, in which a key has at most 8. That is round robin by count, with
no scheduler to write. A job owns its permit and its memory reservation, and asks before each disk read
whether anyone still waits. The pool's own gain was not measured. It is what bounds the threads.

The nice value was first +10. A read holds the index's lock for microseconds, and the committer waits for
one that is preempted there, so it is +5. That was reasoned, not measured.

Two orders of acquisition were wrong. With memory reserved before the permit, a key's backlog of cold reads
held all its memory, and reads that needed no disk waited behind it. With the permit first, a connection
whose client had stopped reading kept the permits, because nothing polled its calls. Each pooled read is
now a task of its own.

## Beside the peak

With the machine otherwise idle at the start of each run, and the retry policy of 0.1.0:

| 150,000 appends/s and | Failed appends | Append p99 | Failed reads | Read p99 |
|---|---|---|---|---|
| Almost no reads | 0 | 26 ms | 0 | 10 ms |
| 50,000 reads/s just after their receipts | 0 | 37 ms | 0 | 11 ms |
| 30,000 of those and 20,000 of older entries, two runs | 142,148; 0 | 10 s; 1.7 s | 13,087; 1,388 | 10 s; 8.5 s |

The last row is a miss. Seven nodes share one virtual disk with one queue, which gave at most 48,000 reads a
second, and the peak alone takes 22 of the 32 cores. The disk's reads raised its write latency from 0.8 to
1.9 ms, so there the log does wait behind reads, whatever the threads' priority. The generator was saturated
too. With 2 pool threads in place of 16, 8,750 appends and 48,249 reads failed, so a lower queue depth is no
remedy by itself. Untried: an I/O priority, which needs a scheduler that holds requests back, and pacing
reads by the log's write latency. One disk per node was not measured.

With the present retry policy, two runs of that last row on an otherwise idle machine failed no append and no read. The p99 of
appends was 104 and 73 ms, and that of the older reads 759 and 304 ms. A read cost the nodes about 100 µs.

## The generator

It sized its threads by appends alone. With every entry read back at 30,000/s, its two threads saturated
and two thirds of the reads failed, while the p99 of its schedule lag was 8 ms: the timer's task still ran
often, so lag does not show saturation. It now counts reads, and reports each thread's busy time.

## Unreadable pages

An unreadable page is returned as bytes that fail every checksum, so all existing repairs apply. Zeros
would pass for preallocated space. At the end of the log such a page counts as damage, not as a torn
write, because it may hide a later write. The first test of two faults at once never finished: a page of
the block table is rebuilt from blocks whose repair needs that page. That limit is in `docs/storage.md`.

## Confirmations while nodes are down

Seven nodes on one idle machine, 4,000 connections at 150,000/s, and two nodes killed: random reads had a p99 of 1,512 ms. A request for
a confirmation was pinned to its node, so it retried a refused connection until 250 ms had passed, and only then asked the next node, which
was dead too. Each of the clients learned that by itself. A node is now replaced at its first failure, and nodes with a fault that the
process knows come last. The p99 is 28 ms. These are one run each.

At 31 nodes, 100 random reads a second raise the generator's descriptors from 840 to 4,420, before and after. That is no leak: a connection
belongs to one member's key, and each of about 360 members that read needs `max_faulty` = 10 more nodes to confirm a hidden leaf.
A loaded machine had reached 7,105, probably through probes. Unanswered ones now close their connections. That case was not measured again.

## Turns

A thread with 12 or more active connections sleeps until 1 ms after the start of its last turn, so that a request wakes no thread. One with fewer never sleeps, because a client
that awaits each response would get only 1,000 a second. The gain is small, and `append-budget.md` has it.

## One key on the shared threads

A read of up to 8 leaves in memory runs on its connection's thread, because it "takes microseconds". With entries of 64 KiB it hashes 512 KiB, and with
`omits_entries` the response is too short for backpressure. One member pipelined 512 such reads on each of 200 connections, and another member sent one read at a time.
Appends were unaffected. The machine was busy, and the builds alternated.

| Build | The other member's slowest read |
|---|---|
| Four threads, before the turns (one run) | 12 s |
| Two threads | 34, 30 and 26 s |
| Two threads, and 10 ms per key in each 50 ms | 23, 92 and 77 ms, with medians of 0.1 ms |

Beyond that budget a key's reads use the pool, where keys take turns. In `reconciliation.toml` at a fifth of its append rate, the nodes took 21.9, 21.8 and 19.8 s of CPU time before,
and 22.4, 22.1 and 19.9 s after. The p99 of reads was 367 to 777 ms before and 465 to 750 ms after, at a load average of 120, so that needs a quiet machine.

Two options were not built. A limit on the bytes of an inline read leaves floods of proofs, which gave a median of 53 ms (now 0.1 ms, but 672 ms at worst, in one run). A lock per key
would stay with a connection whose socket is full. `FindKeys` is exempt, since keyed appends wait for it: a flood of those still gives a median of 81 ms.
