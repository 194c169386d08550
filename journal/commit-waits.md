# The waits around a commit

## Problem

With [the echo round](echo-round.md), the median on separate machines should be 0.6 times that of 0.7.0, and within 15% of `enclave-only`. Is it, and where does the rest go?
One machine cannot tell, because its hops take microseconds and its nodes share a disk.

## Measurement

Three clusters of 8-core machines, some without AVX-512, ran six alternating rounds of `benchmarks/compare_builds.py`. Each run had 2 s at 3,000/s and 2.5 s at 150,000/s.
The sites have round trips of 3, 10 and 10 ms. Only 0.7.0 was built with LTO. Each cell is the median p50, the worst run's p50, and the median p99, in ms. No append failed.

| Variant | LAN 1, 3,000/s | LAN 2, 3,000/s | Sites, 3,000/s | LAN 1, peak | LAN 2, peak | Sites, peak |
|---|---|---|---|---|---|---|
| 0.7.0 | 18.4 (24.9) / 39 | 19.0 (27.4) / 30 | 27.7 (34.6) / 50 | 36.4 (44.2) / 65 | 35.4 (53.6) / 54 | 44.7 (58.6) / 71 |
| 0.7.0, `enclave-only` | 14.5 (17.1) / 29 | 14.2 (21.3) / 26 | 20.3 (28.5) / 50 | 31.5 (32.9) / 53 | 32.7 (38.6) / 61 | 36.8 (56.3) / 59 |
| **cada903f** | 17.6 (28.0) / 31 | 14.8 (19.4) / 44 | 26.8 (35.6) / 50 | 36.8 (45.9) / 100 | 35.5 (54.6) / 91 | 41.5 (66.6) / 80 |
| Its `enclave-only` | 14.1 (16.7) / 30 | 13.3 (14.7) / 28 | 21.7 (22.9) / 45 | 26.1 (28.0) / 49 | 28.2 (30.8) / 57 | 35.4 (47.9) / 85 |
| Its `--max-faulty 1` | 12.5 (14.3) / 28 | 13.4 (14.5) / 26 | 23.9 (41.3) / 50 | 26.5 (35.9) / 44 | 28.9 (33.1) / 51 | 39.5 (50.3) / 75 |
| Without the intervals that grow with the latency | 13.8 (15.3) / 27 | 13.9 (15.0) / 27 | 25.8 (35.6) / 72 | 29.9 (39.7) / 101 | 29.7 (34.2) / 67 | 46.5 (66.9) / 78 |
| Without the suggested group interval | 12.7 (14.0) / 23 | 14.2 (15.4) / 27 | 28.8 (30.2) / 52 | 30.6 (33.3) / 60 | 32.2 (45.8) / 58 | 49.1 (55.4) / 120 |

At 3,000/s the suggested group interval is zero, so the third and the last row ran the same code there. Their medians differ by up to 28%, which is the noise of this table.
The two LANs ran each variant in the same seconds, so they are not independent.

**Both targets are missed.** At the peak, the median ratio to 0.7.0 in the same round was 1.00, 1.01 and 0.98, and the p99 was higher. The medians were 17% to 41% above those of `enclave-only`,
and at 3,000/s 11% to 25% above. The two variants without a wait had ratios of 0.82 to 0.87 on the LANs and 1.00 to 1.07 across sites. That is within the noise, so neither was adopted.

## Where the time goes

The nodes' mean stage times on LAN 2, in ms. They are means over all nodes, so they need not add up to a median.

| Step | 3,000/s: 0.7.0 | cada903f | `enclave-only` | Peak: 0.7.0 | cada903f | `enclave-only` |
|---|---|---|---|---|---|---|
| The client's group and its two hops: p50 less the steps below | 4.5 | 3.4 | 4.5 | 12.3 | 13.5 | 12.8 |
| The origin's batch | 0.1 | 0.1 | 0.1 | 1.1 | 0.8 | 0.8 |
| From the batch to its validated block: two hops, and the wait for a proposal | 4.9 | 5.2 | 4.1 | 7.8 | 10.6 | 7.1 |
| From there to the commit | 9.5 | 6.1 | 4.6 | 14.2 | 10.6 | 7.5 |
| - The log's write | 2.8 | 3.1 | 2.4 | 4.4 | 6.1 | 4.8 |
| - The counter's write | 2.3 | 1.6 | 1.5 | 3.0 | 2.4 | 2.2 |

The commit rule governs only the fourth row. It fell by 15% to 36% in all six columns of the first table, and stayed 12% to 38% above that of `--max-faulty 1`, which is the same rule without echoes.
So the echoes are not free on these machines. Either their hop of about 2 ms outlasts the log's write, or their packets delay the others. These runs do not tell which.

Two thirds of the peak's latency lie outside that row. Without the group interval, the first row was 12.0 ms, so it is not that interval. The client's hops take about 4 ms at 3,000/s, and the rest is unexplained.

## A trace of single appends

The questions for separate machines were: where do a median and a slow append wait, and which waits does the product control? A disposable build (the commit "Add the patch that traces single appends") logged
one entry in 128 at the client, and every batch, proposal, echo, write and vote at the nodes. The least delay in each direction gave the clocks' offsets.
The voter's steps are those of the vote that completed the origin's certificate. *Median* is the mean of the middle half of the appends, and *tail* that of the slowest 3%.

Each column has two to four runs, with three generator machines. The hosts withheld 1.4 to 2 of each machine's 8 cores on average, and between none and 65% of a single machine's time.

| Step, in ms | Slow disk, peak: median | Tail | Peak: median | Tail | 3,000/s | Sites, peak | Sites, 3,000/s |
|---|---|---|---|---|---|---|---|
| The client's queue, group and signature | 7.8 | 21.4 | 4.8 | 7.3 | 0.5 | 6.2 | 0.8 |
| Hop to the origin, and the wait for its next batch | 6.8 | 43.5 | 4.3 | 39.4 | 2.1 | 5.6 | 3.9 |
| The origin verifies | 0.8 | 2.2 | 0.4 | 4.9 | 0.1 | 0.5 | 0.1 |
| Hop to the leader, which verifies | 4.8 | 18.9 | 2.8 | 16.6 | 1.5 | 4.3 | 2.0 |
| The wait for a proposal, and its signature | 2.7 | 2.6 | 2.1 | 2.7 | 1.9 | 2.8 | 2.3 |
| Hop to the voter | 4.4 | 5.8 | 3.3 | 6.2 | 2.4 | 4.0 | 3.4 |
| The last batch, and validation | 2.4 | 3.9 | 2.0 | 4.4 | 0.9 | 1.6 | 0.8 |
| The log's write, and the wait for the previous one | 11.5 | 12.7 | 2.8 | 4.3 | 1.5 | 2.3 | 1.3 |
| The wait for the lock, or for the previous counter write | 1.3 | 2.6 | 2.8 | 2.8 | 1.6 | 5.3 | 4.9 |
| The counter's write | 5.6 | 6.9 | 2.4 | 2.8 | 1.3 | 1.9 | 1.8 |
| Hop to the origin, and the certificate | 4.7 | 12.0 | 3.2 | 10.5 | 1.9 | 5.2 | 3.7 |
| The index | 0.9 | 1.9 | 0.5 | 2.3 | 0.2 | 0.5 | 0.1 |
| Hop to the client, which verifies | 5.5 | 21.9 | 2.7 | 8.6 | 1.3 | 4.9 | 3.2 |

- **Five hops are half of the median,** and the protocol has none to spare. A hop takes 1 ms between quiet machines, and 3 to 5 ms on loaded hosts.
- **The log's 6 ms were the test's disk.** The first series kept the ledgers on a loop device, where a write takes 9 requests. On the machines' own disks it takes 4, and its median is 0.7 ms. All later series use those, with the same syncs.
- **A fast disk exposes the echo round.** With `enclave-only` the ninth row is 0 to 0.7 ms. So the rule costs one hop less the log's write: 1.5 to 2.5 ms on a LAN, and 4 to 5 ms across sites, where the quorum needs all five near nodes twice. Sending the echo sooner cannot hide that. A vote whose counter write does not wait for the lock is unsound ([echo-round.md](echo-round.md)).
- **The tail is a slow machine at either end of the client's connection,** and not the commit rule. In one run, a generator whose host withheld 7% of its time measured 22 / 40 ms, while one with 65% measured 100 / 230 and then fell behind for good.
- **I found no cause for a p99 above that of 0.7.0, and it recurred in one of four clusters.** Its median was 242, 64, 58 and 100 ms, against 154, 84, 86 and 127. I had suspected hedges and the moves of writers. There were at most 3 hedges and 30 moves a second, and without either the tail was no shorter.

## Variants that take turns every 400 ms

Runs that alternate every 10 s could not resolve 20%, because a host changes its speed within seconds. So the disposable build chose its settings by the wall clock, on all machines at once, and
13 variants took turns within runs of 40 s. Each slot's median, without its first 90 ms, was divided by the median of the 12 slots around it. About 125 slots per variant,
at the peak on a LAN and across sites, gave a standard error of 1.2%. The p50 was 30 and 48 ms.

| Change, alone | p50 | Kept |
|---|---|---|
| None | -0.5% | |
| **Half the batch interval**, which was near its limit of 4 ms | -5.6% | As a limit of 2 ms, or a quarter of the group interval if that is longer. One machine is below the first at the peak, and above the second on 4,000 connections |
| Twice the batch interval | +10.5% | |
| **A group interval that shrinks with the square root of the group's size above 4** | -4.2% | Yes. The writer scaled it in this test. The node does now, so every client gains |
| Half, and twice the group interval | -1.0%, +1.7% | No |
| Half, and twice the block interval | +3.2%, +0.1% | No |
| The leader does not wait for its disk | -0.8% | No |
| Followers read batches at once | -1.1% | No |
| The echo's request precedes validation, and a batch goes to the leader first | -2.3% | No: within two standard errors of no change |
| Votes for nodes without a role wait for the next echo's packet | -0.9% | No |
| SDK turns of 600 µs, not 200 | -0.5% | No |

A model of 400 Poisson writers with Zipf rates had predicted the second gain. At 35,000 submissions a second, one interval for all makes an entry wait 3.1 ms on average, and one that follows
the square root of the writer's rate 2.6 ms. A least gap between sends, in place of a wait from the first entry, gives 3.8 ms.

## Designs that need a run each

Four or five rounds each. The cells are median p50 / p99 at the peak, and one round's ratios varied by a factor of 2.

| Design | Without | With | Result |
|---|---|---|---|
| Constant intervals of 1.5 and 2 ms, and groups of 3 ms | LAN 27 / 70, sites 29 / 54 | 26 / 64, 30 / 54 | No gain |
| The shortest waits everywhere: 0.5, 1 and 1 ms | LAN 26 / 112, sites 55 / 275 | 59 / 165, 60 / 125 | **Worse: one run collapsed to 1.2 s.** The intervals that follow the latency are what keeps a loaded host stable, so they stay |
| Also a consensus thread that spins for 3 ms | | 133 / 720, 70 / 369 | Worse. The host withholds more from a machine that uses more |
| 3 ingress nodes, a collector and handovers, on the most loaded hosts | 110 / 231 | 48 / 107 | I took this for the design. It did not recur |
| 3 ingress nodes and handovers, on quiet hosts | 18 / 33 | 19 / 73 | No gain |
| 4 ingress nodes, with the ranking of [large-cluster-tails.md](large-cluster-tails.md), in runs of 40 s | LAN 32, sites 50 / 148 | 33, 47 / 135 | Within the noise, with 5 to 18 changes of roles per run. It stays off up to 12 nodes |
| A collector of echoes across sites | 30 / 54 | 35 / 83 | Worse by its hop |
| Votes only to the leader and ingress nodes, echoes to all | LAN 26 / 64, sites 30 / 54 | 27 / 54, 29 / 50 | No gain |
| No write of the counter's mirror, as a bound | 19 / 73 | 25 / 47 | No gain |
| Six generator machines, not three | 59 / 242 | 60 / 118 | Used from then on |

One series lost its nodes' traces, which exceeded the limit for results.

## Result

[The manual](../docs/reference/performance.md#separate-machines) has the three rounds of 23c70913, with both changes. The median ratio of its p50 to that of 0.7.0 in the same round was 0.73 and 0.77 at 3,000/s,
0.75 at the peak on a LAN, and **1.28 at the peak across sites**. At the peak, its p99 was higher in both clusters, and its p50 was 1.4 and 2.5 times that of `enclave-only`, and 1.08 and 0.98 times that of `--max-faulty 1`.
So both targets are still missed. On loaded hosts the fifth vote, and not the echo, is the difference: it must come from a slower machine than the fourth.

Three rounds cannot tell whether the 1.28 is noise, so twelve follow below. Four earlier ratios across sites were 0.66 to 0.83, without the two changes. Those add packets, and a slot of 400 ms does not show
what a host withholds after seconds of more load. They were also measured only alone. Runs of 10 s with and without them, on loaded hosts, would decide it.

## The peak, in twelve rounds

The question for separate machines: is that higher p99, and the 1.28, noise, a result of the two interval changes (9ba96191, 0374eb18), or older?

Two clusters, each of seven nodes and six generator machines, ran twelve rounds side by side, with each order of three programs twice. A run had 3 s of warmup and 5 s at 150,000/s, on the machines' own disks.
The hosts withheld a median of 1.4 to 1.6 of 8 cores, as before. 0.7.0 and ab03e22a, which precedes both changes, were release builds.

**The third program was not the binary of the three rounds,** which had been deleted, and a new build did not finish in time. It was a build without LTO of 8dcf53fc, which has both changes,
with a draft of "Bound the time of one key's reads on the shared threads". It lacks the later ranking of nodes (8f4c00dc). So its ratio to ab03e22a covers every commit between them and the build profile.

| Program: median (worst), in ms | LAN, p50 | p99 | Sites, p50 | p99 |
|---|---|---|---|---|
| 0.7.0 | 38.9 (60.4) | 136 (318) | 43.8 (66.2) | 134 (239) |
| ab03e22a | 35.3 (51.1) | 114 (237) | 39.5 (69.2) | 94 (186) |
| 8dcf53fc | 27.9 (40.6) | 89 (306) | 39.3 (77.0) | 123 (369) |

No append failed or was refused, and the generators found no invalid receipt, fork or stale read. No view changed in a measured phase. One changed in a warmup of 0.7.0 on the LAN, and one in a warmup of ab03e22a across sites.

| Ratio within a round | Median | 95% interval of the geometric mean | Rounds 1 to 12 |
|---|---|---|---|
| LAN, p50: ab03e22a / 0.7.0 | 0.99 | 0.80 to 1.07 | 0.97 1.01 1.03 1.11 1.06 0.75 0.71 1.27 0.61 0.79 1.19 0.85 |
| LAN, p99: ab03e22a / 0.7.0 | 0.86 | 0.77 to 1.28 | 1.21 1.65 0.87 1.54 0.76 1.26 0.78 1.93 0.86 0.74 0.54 0.66 |
| LAN, p50: 8dcf53fc / 0.7.0 | 0.74 | 0.65 to 0.92 | 0.75 0.71 1.12 1.21 0.63 0.74 0.77 1.01 0.58 0.49 0.91 0.67 |
| LAN, p99: 8dcf53fc / 0.7.0 | 0.76 | 0.57 to 1.05 | 0.71 0.74 1.12 1.92 0.37 0.53 0.85 1.36 0.54 0.43 0.96 0.79 |
| LAN, p50: 8dcf53fc / ab03e22a | 0.80 | 0.73 to 0.96 | 0.77 0.70 1.08 1.10 0.59 0.99 1.08 0.80 0.95 0.63 0.76 0.79 |
| LAN, p99: 8dcf53fc / ab03e22a | 0.67 | 0.57 to 1.06 | 0.59 0.45 1.30 1.25 0.49 0.42 1.09 0.70 0.63 0.58 1.80 1.19 |
| Sites, p50: ab03e22a / 0.7.0 | 0.90 | 0.78 to 1.13 | 0.80 0.68 1.35 0.84 1.02 0.56 1.00 1.51 0.80 1.36 0.84 0.95 |
| Sites, p99: ab03e22a / 0.7.0 | 0.79 | 0.61 to 1.12 | 0.97 0.53 0.68 0.89 1.07 0.50 1.16 2.13 0.56 1.48 0.68 0.45 |
| Sites, p50: 8dcf53fc / 0.7.0 | 0.93 | 0.75 to 1.07 | 0.50 0.69 0.76 1.13 0.70 1.16 1.02 0.84 1.21 0.80 1.28 1.03 |
| Sites, p99: 8dcf53fc / 0.7.0 | 1.05 | 0.79 to 1.63 | 0.76 0.60 0.46 1.97 0.97 1.26 1.18 1.02 0.90 1.08 3.44 2.26 |
| Sites, p50: 8dcf53fc / ab03e22a | 1.01 | 0.72 to 1.27 | 0.63 1.01 0.57 1.34 0.69 2.07 1.02 0.55 1.51 0.59 1.53 1.09 |
| Sites, p99: 8dcf53fc / ab03e22a | 1.08 | 0.84 to 2.25 | 0.79 1.13 0.68 2.21 0.91 2.53 1.02 0.48 1.62 0.73 5.04 5.06 |

- **On the LAN, the higher p99 was most likely noise.** It was below that of 0.7.0 in nine rounds, and the p50 is lower than that of both older programs.
- **The 1.28 across sites did not recur,** and lies outside the interval of 0.75 to 1.07. No gain is shown there either.
- **Nothing points to an older cause.** The median p99 of ab03e22a was below that of 0.7.0 in both clusters.
- **The p99 across sites stays open.** Its median ratios are 1.05 and 1.08, but the intervals reach 1.6 and 2.3. The two worst runs of that cluster, 265 and 369 ms, were those of 8dcf53fc in the last two rounds,
  at five times the p99 of ab03e22a. I did not trace them. One build that switches only the two intervals, in turns of a few seconds, would separate them from the hosts' changes in speed.
