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

## Not tried

- A trace of single appends through the client, to split that first row.
- Sending an echo before the same step executes the block. The enclave's request now leaves after that.
- Echoes to the nodes of the nearest quorum only, which would save a third of their packets across sites.
