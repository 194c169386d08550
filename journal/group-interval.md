# Thousands of small writers

## Problem

At 150,000 entries/s on 4,000 connections, a writer has an entry every 27 ms. Its group interval ended at 10 ms, so three
entries in four needed a signature. Seven nodes on one machine commit about 78,000 submissions a second, and seven separate
machines of 4 cores 38,000. The rest queued without bound, with no fault.

Unless stated, a figure is p50 / p99 in ms of one run of 4 to 6 s, on an otherwise idle virtual machine of 32 cores
(AMD family 25, without IFMA). Its host withheld up to 5 cores, so differences under 20% mean little.

## The limit

With an interval `W`, `uniform.toml` yields 4,000 / (`W` + 27 ms) submissions a second. A p99 of 50 ms allows about 20 ms of
waiting, which leaves 85,000 a second. This machine has a p99 of 32 ms at 35,000. With the check of member signatures removed,
as an upper bound for any faster verifier, the run still gave 31 / 51 on 21 cores, a third of them in the generator.
**So 50 ms is out of reach there.** The aim became a stable queue and the shortest wait that the processors allow.

## Options

| Design | `uniform.toml` | Queue |
|---|---|---|
| The writer follows its queueing delay up to 10 ms | 1,235 / 3,521 and 776 / 2,804 | Grows |
| Up to 25 ms | 177 / 1,508 | Grows |
| The node suggests the interval: target 1,600, gain 0.25 | 102 / 220 | Stable |
| Target 800 | 120 / 241 and 81 / 149 | Stable |
| Target 500; 400 | 87 / 147; 94 / 161 | Stable |
| **Target 800, gain 0.1** | 78 / 123 | Stable |
| Target 500, gain 0.1 | 99 / 166 | Stable |

The target is the cluster's rate of submissions times the queueing delay. The ordinary peak has about 400, and gave 19 / 31 at
a target of 800 and 21 / 36 at 500. With Zipf skew, 30% read back and half sent twice, the old writer gave 232 / 4,198, a gain of
0.25 gave 117 / 299, and 0.1 gave 106 / 203. Tolerating 40,000 submissions a second in place of 25,000 gave 114 / 1,556.

A writer without a limit was rejected on paper. It cannot tell a noisy network from saturated processors. Its loop oscillates
above a gain of about 1.5, so the queue would be as long as the wait, and its minimum latency would rise with that queue.

## What failed

- The node's own rate, taken for each 20 ms. Its batches commit in bursts, so most periods counted zero and the interval never
  rose: 688 / 3,676 on a shared machine, against 119 / 462 with an average.
- A fixed lowest target rate. A simulated node of one core verifies fewer, and its queue grew in the ingress, where the estimate
  did not look. Counting that wait, and yielding above 100 ms, took the simulated p50 from 660 to 208 ms.
- One interval for all members. One that ignored it would have raised the wait of the others to 250 ms.

## The generator

- Each duplicate opened a gRPC call, and its checkpoint needed a consistency proof. Duplicates now share a call, and their
  answers are discarded. That gain was not measured alone.
- `many-readers.toml` gave 321 / 545 and 251 failed reads. Three threads were saturated, and the process had used its 20,000
  descriptors. New cost estimates gave it 11 threads and 6 / 12. The guess that probes had left the connections open explained
  little: 27 reads still failed with idle channels closed. Each new writer also kept a gRPC connection for one `ListStreams`.
  With that on the read channel, none fails.

## Open

A duplicate is verified and logged by every node. `deadline.toml` gave 51 / 135, and 43 / 100 without duplicates. Holding a copy
for one commit latency was not built, because it would also delay a writer that changes nodes. Four times the fixed credit, so
that a file commits in one round, gave 51 / 135 against 54 / 161. It was not kept: it multiplies the backlog of an outage.

## One formula in place of the integrator

The integrator above needed a queueing delay, a second integrator for the busiest member, and seven constants. It also kept a
long interval for seconds after an outage. The node now derives the interval from one count, the submissions that commit while one
of its batches does: 12 µs × `k` × (1 + `k` / 400). By Little's law that count is the rate times the latency, so it rises with either.

Runs of 4 s on 32 cores without IFMA, three each, with a batch interval of an eighth of the latency:

| Time per submission, and the count at which it doubles | Peak, p99 | Submissions a second | 4,000 connections, p99 |
|---|---|---|---|
| 5 µs, 400 | 21.5 to 23.1 | 38,000 | 165 to 194 |
| 15 µs, 400 | 21.2 to 23.5 | 30,000 | 121 to 196 |
| 15 µs, 4,000 | | | 148 to 187 |
| 30 µs, 400 | 22.5 to 23.3 | 26,000 | |

The optimum is flat: what a longer wait saves in commit time, it costs in waiting. Tuning on a machine with IFMA alone had suggested
2.5 µs, which together with two payload threads gave spikes of 100 to 500 ms without it.

## No wait up to 400 submissions

Cheaper verification and fewer turns in the SDK moved the optimum. At the peak, a trace showed the oldest entry of a group waiting 3.4 ms of 12.6.
The interval is now 10 µs × `k` × (1 + `k` / 600), where `k` counts only the submissions beyond 400. Single runs of 3 s with IFMA, on 4,000 connections:

| Interval | p50 / p99 | Submissions a second |
|---|---|---|
| 40 µs for each beyond 450 | 37.6 / 57.3 | 84,000 |
| 25 µs | 37.5 / 58.3 | 88,000 |
| 15 µs | 33.5 / 57.1 | 97,000 |
| 10 µs, minutes later on a faster host | 23.2 / 49.3 | 111,000 |

The host's speed matters more than the constant. The quadratic term stays for slower processors: without IFMA the same load needs an interval of about 35 ms.
