# Latency at the peak on one machine

## Problem

The target is a p99 of 10 ms at 150,000 entries/s. The first measurement was 24 / 41 ms (p50 / p99).

Seven nodes, seven enclaves and `nuvale bench` with `workloads/peak.toml` ran on one VM with 32 virtual
cores (AMD family 25, no AVX-512) and one virtual disk. Runs lasted 3 or 4 s on a fresh ledger, and most
variants ran once. Repeated runs vary by about 10%. One whole series was discarded, because the host
withheld a fifth of the CPU time: check the steal time in `/proc/stat`. In this VM a round trip between
two threads takes 60 µs on different cores and 6 µs on one.

## Timeline and roofline

Mean milliseconds from the nodes' stage metrics. The indented stages are parts of the one above them.

| Stage | First | With all changes | At 10 entries/s |
|---|---|---|---|
| Waiting for a batch, and verifying it | 1.7 | 2.3 | 0.13 |
| From the batch to a validated block | 6.6 | 3.6 | 1.19 |
| - Signing the proposal | 0.65 | 0.33 | 0.18 |
| From the block to its certificate | 9.6 | 4.9 | 2.00 |
| - Log write | 2.7 | 1.8 | 0.55 |
| - Counter write and vote | 1.7 | 1.2 | 0.70 |
| At the client, p50 / p99 | 24.4 / 41.4 | 15.4 / 22.2, the best run | 4.0 / 5.2 |

The middle column precedes the last adjustment of the two interval formulas, described below.

A trace showed 1.3 to 1.9 ms at the median and 9 to 11 ms at p99 for each network hop, on loopback.
Threads waited 0.1 to 0.3 ms for a core per wake-up. Nearly every variant settled at 21 to 24 busy cores:
latency rises, and enlarges the clients' groups, until the work fits. So CPU sets the latency.

| Work at 38,000 submissions/s and 500 blocks/s | Cores |
|---|---|
| Hashing and verifying submissions, on seven nodes | 8.7 |
| The load generator | 5.6 |
| Peer sockets and consensus | 4.5 |
| Client sockets and receipts | 3.7 |
| Log writers, committers and enclaves | 1.8 |

A submission costs about 470 µs in all. A p99 of 10 ms leaves about 3 ms for grouping, which means an
estimated 55,000 submissions/s, and twice the blocks. That needs about 38 of these cores. **The target is
missed**, and on this machine it needs submissions at half the cost, not other intervals.

## What helped

Each row is one change against the first pacing or the row's stated reference, as p50 / p99 in ms.

| Change | Before | After | Kept |
|---|---|---|---|
| Framing instead of gRPC (`append-transport.md`) | 24.3 / 43.5 | 21.9 / 35.9 | Yes |
| Group interval of half the latency, not a third | 23.0 / 42.8 | 24.7 / 42.1, noisy host | |
| Group interval counted from the first entry | 23.0 / 42.8 | 22.0 / 35.8 | |
| Both | 23.0 / 42.8 | 19.8 / 31.2 | Yes |
| Batch and block intervals of a fourth of the commit latency, not an eighth | 23.0 / 42.8 | 20.9 / 37.5 | |
| A third, not a fifth, with larger groups | 18.8 / 28.5 | 17.3 / 25.4 | Yes |
| Six generator threads, not nine | 23.0 / 42.8 | 21.5 / 36.4 | As a lower estimate |

The surprise is that every one of them waits longer. A longer wait removes signatures or messages, and the
queues shrink by more than the wait. Plain fractions of the latency raised the median at 3,000/s from 5.6
to 6.7 ms, so both formulas now start above an unloaded latency, which restored it.

Delaying a first entry only while a submission is in flight gained nothing (19.8 / 32.9 against 19.0 / 31.3).
Delaying it always would slow a caller that awaits each receipt. A writer therefore delays it for a second
after two of its entries have overlapped.

## What did not help

The first guess was that verification on the socket threads delayed votes. Commit a667f0c has verifier
threads that merge the batches of all peers, a runtime for peer sockets, and consensus as a task that reads
the enclave's sockets itself. Environment variables select the variants. None was kept.

| Variant, with framing | p50 / p99 |
|---|---|
| The existing threads | 21.9 / 35.9 |
| Verifier threads and a peer runtime | 23.7 / 42.5 |
| Also consensus on the peer runtime, with one thread or two | 23.5 / 37.5, 23.3 / 38.9 |
| Everything on one runtime, with inline verification | 21.9 / 34.6 |
| Real-time priority for the peer, log, enclave and committer threads | 31.5 / 114 |
| Busy loops at idle priority, so that no core halts | 65.3 / 156 |

Against 23.0 / 42.8, these were within the noise: three or six network threads (p99 43.7, 40.9), more frequent
polls of Tokio's queues (39.1), three pinned cores per node (39.0), a lower priority for bulk threads (39.8),
and no purging in the allocator (38.1). `x86-64-v3` with one codegen unit showed no gain on a noisy host.
Zero-filling the log at the peak doubled the bytes written and gave a p99 of 243 ms. Fat LTO was not
measured. Turning off huge pages was a mistake: see `throughput.md`.

## What each part of the design gains alone

The reference, with framing and larger groups, gave 18.8 / 28.5, 19.8 / 32.9 and 20.1 / 30.7.

| Variant | At 150,000/s | At 3,000/s, p50 against 5.6 |
|---|---|---|
| Buffered log writes (`direct_io = false`) | 20.9 / 52.3 | |
| Votes to the leader (`votes_to_leader = true`) | 18.8 / 27.6 | 5.9, with 10.1 cores against 11.9 |
| No fast path | 24.0 / 32.9 | 9.4 |
| All clients on one node | 26.7 / 41.8 | |

Votes to the leader add a hop and save CPU, which cancel at the peak. Votes to all stay for the lower
median at low rates. In two consecutive pairs with the kept changes, `enclave-only` gave 14.6 / 21.6 and 14.8 / 22.2,
against 17.0 / 25.8 and 15.4 / 22.2. One paused node gave 14.9 / 21.3, and two gave 26.7 / 35.5.

## Second attempt: wake-ups, signatures and clocks

The machine is again of family 25, and each variant ran once for 4 to 8 s. Equal runs gave a p99 of 21.6 to 27.8 ms at the
peak, so small differences mean nothing. **The target is still missed.** A program with the same messages, verification time and
synchronous writes, and no clients or TLS, has 6.1 / 9 ms there.

| Step at the peak | Mean, ms | At 3,000/s | The work alone, estimated |
|---|---|---|---|
| Grouping, the client's two hops and its verification | about 4.5 | 0.7 | 0.2 |
| Waiting for the batch (its oldest submission), and verifying it | 2.6 | 0.23 | 0.1 |
| From the batch to a validated block | 3.9 | 1.75 | 0.4 |
| Log write | 1.9 | 0.64 | 0.2 |
| Counter write and vote | 1.1 | 0.67 | 0.2 |
| Waiting for the sixth vote | 1.4 | 0.7 | 0.2 |
| Indexing | 0.5 | 0.1 | 0.1 |

The CPU profile is flat, with cache misses all over it. On a busy machine of family 26, the nodes' curve arithmetic took 15%,
the kernel 32%, SHA-256 7%, the allocator 5% and copies 5%. At 3,000/s the cluster used 12 cores for 200,000 wake-ups a second.

Each row adds one change to the row above. The runs at the peak lost 0.5 to 0.8 cores to the host.

| Change | 150,000/s | 3,000/s | Cores at 3,000/s |
|---|---|---|---|
| None | 18.5 / 31.7 | 5.4 / 14.3 | 11.5 |
| The consensus thread serves the control connections and the enclave | 17.6 / 28.4 | 4.8 / 16.5 | 10.3 |
| A writer may sign a burst of 8 without waiting | 17.7 / 28.0 | 4.7 / 9.0 | 10.3 |
| Proposals wait for the leader's disk, not for a share of the commit latency | 16.7 / 26.8 | 4.7 / 7.3 | 10.0 |

The tables of `signatures.md` need IFMA, which this machine lacks. These were not kept:

| Variant | 150,000/s | 3,000/s |
|---|---|---|
| Proposals wait for the leader's own vote | 16.6 / 24.9 | 5.2 / 7.7 |
| A proposal every 1 ms | 18.6 / 30.0 | |
| Proposals from 0.5 ms, with two blocks at the disk | 16.7 / 25.5 | 5.7 / 10.1 |
| Fixed group and batch intervals of 2 and 1.5, 3 and 1, 6 and 1 ms | 16.7 / 27.9, 16.7 / 31.2, 15.2 / 23.7 | |
| One or two network threads | 34 / 470, 14.4 / 35.3 | 4.6 / 7.0, 4.8 / 9.1 |
| A heap that is touched at the start and never returned | 15.7 / 26.3 | 4.8 / 12.1 |

Shorter waits only move the time into the run queues. In the simulated LAN, which has idle cores, they move it into the
disks' queues: with every wait at its least, p99 went from 6.8 to 6.1 ms, and `certify` from 2.1 to 2.7 ms.

Not built: reusing the leader's execution for its own vote, which now follows the proposal's broadcast, and fewer copies.

## Sharing the consensus thread was reverted

After the consensus thread had gained more work and a fair input queue, p99 at 3,000/s was 22 to 111 ms in nine runs. Single
origins fell 100 to 200 ms behind. That thread averaged 0.65 cores over all nodes, so the leader's was probably saturated. The
control connections have their own thread again, and the effect of that is not measured yet. The first guess was a cascade of
skips after a duplicate. Runs without duplicates refuted it, and holding a stream until its retries return gained nothing.

## Three sites

Simulated at the peak, p50 / p99 in ms. Pacing proposals by the disk, with the shared thread and the burst, took 21.5 / 33.1 to
15.3 / 27.0. Preferring near nodes, with cheaper signatures, took that to 14.0 / 23.5, and the client's two hops from 3.9 to 1.2 ms.

The alternative was for nodes that are remote from a quorum to send their clients away. That needs no measurement in the
client, and does nothing when all sites are equally far apart.

## A regression on slow machines

On seven 4-core machines whose hosts withheld up to 0.6 cores, the peak had a p99 of 1 to 4 s, where release 0.1.0 had 0.15 to
0.3 s. Proposals had got a connection of their own and overtook their batches. Slow followers fetched those from the leader,
whose traffic doubled. The credit then saw the latency and held load back. Runs of 6 s on one cluster:

| Variant | p50 / p99 |
|---|---|
| Release 0.1.0 | 77 / 301, 81 / 149, 84 / 232, 92 / 182 |
| Before | 159 / 2,271 |
| Fetches wait for 2 round delays, and for a moving backlog | 86 / 642 |
| Also groups of up to 25 ms | 105 / 319, 106 / 422 |
| Also a credit target of 200 ms, with groups of up to 10 ms | 71 / 235, 92 / 463, 89 / 199 |
| All three | 73 / 265, 96 / 233 |
| All three, with groups of up to 50 ms and two network threads | 70 / 171, 70 / 283 |

The kept credit and group limits reach those values only at such latencies. Four round delays were no better than two. The
last row is the best lead.
