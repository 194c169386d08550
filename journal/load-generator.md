# The load generator and the history checker

## Problem

The generator shares 32 cores with seven nodes, and the figure that matters is a p99 of a few
milliseconds at 150,000 entries/s. Any delay between an entry's scheduled arrival and the SDK call is
counted as ledger latency, and any CPU that the generator uses is taken from the nodes.

Unless stated, the numbers are from a 32-core machine that other builds shared (load average 10 to 30),
against a stand-in server that speaks the real TLS and gRPC API and commits a block every 1.5 ms
without consensus or a disk. They compare generator designs and say nothing about the ledger.

## Pacing

Independent Poisson processes add up to a Poisson process. So the connections are split among
single-threaded runtimes, and each draws and dispatches only its own arrivals. An entry is generated,
signed, sent, verified and timed on one thread. The same split gives each instance of a multi-machine
run its share. A pacing thread that feeds a multi-threaded runtime was not built: at the peak most
members have one entry per submission, so it would add a cross-thread wake-up to most entries.

Three alternating runs of 3 s at the peak on 9 threads, schedule lag in ms:

| Timer | Median lag | p99 lag |
|---|---|---|
| Tokio's, with 1 ms ticks | 0.60, 0.71, 0.84 | 3.1, 4.9, 8.3 |
| `timerfd`, one expiration per arrival | 0.07, 0.09, 0.09 | 4.1, 6.2, 5.3 |
| `timerfd`, expirations at least 100 µs apart (chosen) | 0.09, 0.20, 0.23 | 0.9, 7.7, 10.0 |
| `timerfd`, at least 200 µs apart | 0.14, 0.18, 0.26 | 1.1, 4.6, 9.9 |

Tokio's timer alone would add more than half a millisecond to every latency. The machine was
oversubscribed during these runs, so the p99 column and the CPU times (9.5 to 18.9 s, in no order) could
not separate the `timerfd` variants, nor polling for events every 16 tasks from every 61. The 100 µs
interval stays because it bounds the wake-ups per thread at any rate. At a load average of 12, its lag
was 0.07 ms at the median and 0.32 to 0.44 ms at p99.

## Threads

The peak, at a load average of 12, two runs each:

| Threads for appends | Median latency, ms | Generator CPU for 759,000 entries, s |
|---|---|---|
| 4 | 11.25, 4.61 | 23.4, 21.1 |
| 6 | 4.41, 3.83 | 28.5, 26.9 |
| 9 (the default here) | 3.25, 3.15 | 32.0, 31.8 |
| 14 (one run) | 4.19 | 35.5 |

Fewer threads use less CPU, because they sleep less and the SDK groups more while it waits, but that
wait is then reported as latency.

The first guess was that payloads, allocation and histograms would matter. They do not. In a profile at
the peak, the kernel (TCP and wake-ups) has 37%, Ed25519 signing 14% and SHA-256 6%. Generating and
offering entries has under 1%. The cost is per submission, not per entry: 1,000,000 entries/s, 83% of them
from one member, used 26.1 s of CPU for 2,460,000 entries, with a p99 lag of 0.37 ms.

Against seven real nodes, at a load average of 44 where the cluster could not keep up, the generator's
own functions and histograms had 3% of its profile. The rest was the SDK, its libraries and the kernel.
At 1,500,000 entries/s the stand-in server could not keep up, so that rate is not shown: every entry was
offered, with a p99 lag of 20 to 56 ms.

Each payload is its own allocation. Slices of a shared buffer would let one stalled stream retain the
payloads of all others, and the queue limits would no longer bound memory.

## The recorder's lock

The pacing thread held the recorder's lock while it passed entries to the SDK, which can wake a thread. The SDK's threads need that lock for
each receipt. On 4,000 connections a trace showed 14.6 ms from a node's index to the recorded receipt, and 2.1 ms once the lock covered no such call.
Figures of earlier commits include that wait, which no real client had.

## Histories

Storing payloads or even their hashes would make a history grow by 5 to 75 MB/s at the peak. Instead a
payload starts with a permuted counter and is otherwise a function of it, so the checker recognizes
and regenerates it from the ledger alone. Entries of one response share a record. The peak gives 30
bytes per entry, certificates included.

The checker replays blocks, not leaves. That gives it the member signatures, and one code path for
running and stopped nodes. It verifies a member signature only for an entry that no history explains,
which separates a forgery from another writer's entry: 766,000 entries took 2.5 s of CPU with their
histories and 6.9 s without.

A node may stop after its vote and before it logs the commit certificate that a client already holds.
The checker therefore offers the recorded certificates to the replay. Without that, a correct crash would
be reported as a broken P1.

The first version compared acknowledgments with the longest copy of the ledger alone. On a real fork of
an `enclave-only` ledger it therefore reported P1 beside P2, for entries that three nodes still held. An
entry now counts as lost only if no node has it at its position.
