# Figures of earlier releases

The [manual](../docs/reference/performance.md) has the current figures. These were not measured again by the same method.

## Latency against rate

![p99 against rate for release 0.1.0, enclave-only and PirateShip](latency-by-rate.svg)

The plot shows release 0.1.0 on one machine, in runs of 4 s. PirateShip 459624c ran on the same machine in the same hour, with 7
nodes, 512 B entries, Byzantine commit, every block signed and closed-loop load. With p99 under 50 ms it reached 102,000/s with
fsync patched in, and 173,000/s as shipped, without fsync. Its best known figure with fsync on this kind of machine is 163,000/s.

## A needed node on a slow link

Seven processes of the test build ran on one idle machine, once per cell. One node's link had the stated rate and a round trip of 60 ms,
through the proxy of `bench --faults`. The quorum needed that node, because two others were killed or had links of 20 kB/s.
The percentage is the payloads' share of all bytes that the link carried to it.

| The node restarts, and lacks | Link | Two nodes killed: share, current after, next commit after | Two nodes slow |
|---|---|---|---|
| 10 MB | 1 MB/s | 94%, 10.9 s, 11.2 s | 97%, 10.7 s, 11.5 s |
| 100 MB | 15 MB/s | 99%, 7.4 s, 7.8 s | 99%, 7.4 s, 7.6 s |
| 250 MB | 250 MB/s | 99%, 2.0 s, 2.4 s | 99%, 2.1 s, 3.8 s |

| The node is current, and one writer appends | Link | Two nodes killed: share, last receipt after | Two nodes slow |
|---|---|---|---|
| 6 MB | 1 MB/s | 84%, 8.1 s | 87%, 8.6 s |
| 30 MB | 15 MB/s | 91%, 3.7 s | 92%, 3.7 s |
| 30 MB | 250 MB/s | 94%, 1.8 s | 97%, 1.8 s |

The writer was pinned to a node with a fast link. The share is lower if many writers each hedge a long submission, because
each hedge is another batch. The [threat model](../docs/reference/threat-model.md#slow-links) has that limit and the delays that faulty peers can add. At 1 and 15 MB/s the view advanced by 3 to 9 during a burst, skipped views included.
Peers that stay connected and silent [cost more](catch-up.md#what-a-faulty-peer-gains-from-saturation).

```sh
cargo test --workspace --test processes -- transfers --ignored --nocapture --test-threads 1
```

## Archiving

These figures are of 0.3.0, on one machine with AVX-512 IFMA, from builds without link-time optimization. Each is the median of three runs, with the worst in parentheses.

Seven nodes take 50,000 appends/s for 14 s, which is 11 times their `max_local_bytes` of 39 MB. They [archive](../docs/operate/archive.md) to a MinIO server on the same machine, on tmpfs and at idle priority. The runs alternate.

| Nodes that archive | p50 (ms) | p99 (ms) |
|---|---|---|
| None | 8.9 (9.6) | 14.8 (19.9) |
| One, so that the disk has one archiver, as with a machine per node | 9.9 (10.0) | 17.2 (23.5) |
| All | 13.2 (13.8) | 25.1 (25.7) |

So p99 misses the goal of at most 10% more. The shared disk is never idle, and this limit makes segments 2.4 MB long: [journal/archive.md](archive.md#the-cost-in-latency) has the trace.
At the peak, seven archivers on that disk fall behind. A disk per node and a store on another machine were not measured.

In one run of 200 s at 40,000/s with a limit of 448 MB, the nodes archived 11.7 times that. From the second quarter to the last, the largest node's disk use went from 413 to 416 MB.
Its memory rose for 80 s, and then stayed between 424 and 447 MB. No append failed, but the last second had a p99 of 5.2 s, for an unknown reason.
The limit of 39 MB was exceeded by up to 15 MB, because the newest file of each table stays local.

## Audit

The same machine and method. The ledgers come from `generate_ledger`, and no run finds their files in the page cache. Rates are GB/s of payload.

| Ledger | Payload | Target | Data directory | Directory archive | MinIO |
|---|---|---|---|---|---|
| 150 entries per block, as at the peak | 0.5 GB | 1.1 | 1.43 (1.15) | 1.37 (1.36) | 1.29 (1.15) |
| | 5 GB | 1.1 | 2.13 (1.83) | 2.11 (1.97) | 1.62 (1.61) |
| 3 entries per block, as at 3,000/s | 0.2 GB | 0.5 | 0.51 (0.46) | 0.60 (0.58) | 0.49 (0.47) |
| | 2 GB | 0.5 | 0.63 (0.57) | 0.74 (0.72) | 0.58 (0.57) |

On a busier host, single audits from MinIO reached 1.07, 1.10, 0.45 and 0.61 GB/s. The audit of 0.2 GB lasts under half a second, so its start counts. Each block has six signatures, so shorter blocks are slower: about 0.3 GB/s with one entry each.

## Separate machines with 0.8.0

Each column had its own seven nodes and six generator machines, with release builds in alternating runs of 10 s: four at the peak, and three at 3,000/s. The sites have 3, 2 and 2 nodes, and round trips of 3, 10 and 10 ms.
The hosts withheld between 2% and half of a node's CPU time, and one program's runs differ by up to a factor of 2 in p50 and 3 in p99. The build preceded a correction to how starved nodes are found.
Each cell is the median p50 (the worst) / the median p99 (the worst), in ms. No append failed.

| Program | LAN, peak | Sites, peak | LAN, 3,000/s | Sites, 3,000/s |
|---|---|---|---|---|
| 0.8.0 | 26 (36) / 82 (117) | 32 (35) / 56 (63) | 10.2 (11.6) / 26 (30) | 30 (31) / 63 (70) |
| With `enclave-only` | 22 (34) / 71 (86) | 27 (30) / 66 (72) | 9.8 (11.2) / 27 (29) | 18 (22) / 54 (70) |
| With `--max-faulty 1` | 24 (29) / 80 (90) | 28 (33) / 61 (73) | 8.9 (9.8) / 24 (27) | 19 (21) / 51 (51) |
| Release 0.7.0 | 30 (35) / 68 (145) | 34 (51) / 73 (169) | 12.1 (13.0) / 29 (32) | 24 (26) / 68 (78) |
| Its `enclave-only` | 24 (26) / 73 (90) | 28 (35) / 63 (172) | 9.5 (9.9) / 26 (26) | 21 (23) / 59 (65) |
| 0.8.0's p50 as a multiple of its `enclave-only`; of 0.7.0's `enclave-only` | 1.16; 1.06 | 1.20; 1.16 | 1.04; 1.07 | **1.68**; 1.43 |
| As a multiple of 0.7.0's in the same round | 0.90 | 0.93 | 0.85 | **1.14** |

In one run each at the peak on 4,000 connections, the LAN had 44 / 106 and the sites 83 / 177, against 62 / 167 and 99 / 234 for 0.7.0. For 4 s, they carried 300,000/s at 27 / 126 and 49 / 256. At 400,000/s a backlog grew,
and appends failed after their timeout.

Hops take over half of an append's time, and the slowest 1% mostly wait for a starved machine. The [journal](time-breakdown.md) has each step beside the hardware's limit.

## Large clusters with 0.8.0

A release build ran on separate machines with 8 cores and IFMA, with 400 members and no reads, through [`compare_builds.py`](../docs/reference/benchmarking.md#comparing-builds). The hosts were busy: over its worst 10 s, the median machine lost 3 of its cores.
Each cell has the p50 / p99 in ms of three runs, of 10 s at the lowest and the highest rate and of 5 s between. The 31 nodes ran on three groups of machines. No append failed.
The *floor* is a program that has only a commit's messages, CPU time and writes, and ran for 3 s.

| Appends/s | 31 nodes | The floor's p50 | 100 nodes | The floor's p50 |
|---|---|---|---|---|
| 3,000 | 18 / 41, 18 / 44, 19 / 152 | 22, 23 | 24 / 62†, 33 / 62†, 25 / 62 | 31 |
| 50,000 and 25,000 | 25 / 52, 29 / 72, 35 / 167 | | 26 / 43†, 34 / 74†, 27 / 87 | |
| 100,000 and 75,000 | 34 / 76, 37 / 147, 69 / 280 | | 32 / 66†, 43 / 81†, 30 / 98 | |
| 150,000 | 46 / 125, 39 / 80, 50 / 228 | 76, 95 | 53 / 184†, 39 / 64†, 42 / 207 | 166 |

† One of six generators did not start in time, so the rate was a sixth lower. The cell is the median of the other five, of which one had 1,089 / 1,799 at the peak.
In the third run one generator was much slower than the others, whose p99 was under 50 ms up to 75,000/s. The 31 nodes kept their leader, and the 100 changed it once or twice per run.

On these hosts, the highest measured rate with p99 under 50 ms is 3,000/s for 31 nodes, in two of three runs, and none for 100 nodes. On quieter hosts, single runs of an earlier build
reached 150,000/s with 31 nodes (20 / 33 for 2 s), and 50,000/s with 100 nodes (30 / 48 for 5 s). The journal has [where the time goes](large-cluster-time.md).

## One machine, before format version 3

The medians of three alternating runs, with the worst p99 in parentheses. Another machine had 35.7 / 49.5 (70.1) ms on 4,000 connections.
At 400,000/s, 13% to 24% of the appends failed in each run on one machine, and 3% in one of three runs on another.

| Load | p50 / p99 (ms) | Cores; MiB | 0.7.0, alternating: p50 / p99 (ms) | 0.7.0: cores; MiB |
|---|---|---|---|---|
| 150,000/s, the peak, for 15 s | 11.3 / **488** (543) | 12.9; 392 | 14.0 / 893 (1,133) | 16.2; 339 |
| The same with `enclave-only` | 10.7 / **585** (1,118) | 13.0; 363 | 13.7 / 932 (1,622) | 16.4; 333 |
| The peak with two followers down | 9.6 / 14.2 (14.2) | 10.4; 289 | 19.9 / 28.1 (28.3) | 11.1; 270 |
| The peak, evenly on 4,000 connections | 33.4 / 47.6 (48.4) | 15.9; 366 | 56.9 / 172 (268) | 18.7; 356 |
| 3,000/s, the average | 4.1 / 6.0 (**6.2**) | 5.9; 214 | 5.3 / 17.5 (27.0) | 8.2; 158 |
| 31 nodes at 15,000/s | 19.6 / 34.6 (**69.5**) | 21.9; 303 | 69.0 / 163 (202) | 22.8; 181 |
| 400,000/s, above the disk's rate | 1,022 / 10,002 (10,002) | 3.3; 397 | 186 / 2,650 (10,011) | 10.8; 326 |

## Format version 3 on a slower disk

A build of 0.9.0 before the fixes of progress, on one machine. Cells are medians of three runs of 10 s, with the worst p99 in parentheses. The first row was not traced. An earlier build had 9.0 / 19.2 ms in one run of 15 s in memory.

| Load | p50 / p99 (ms) | Cores; MiB | 0.8.0, alternating: p50 / p99 (ms) | 0.8.0: cores; MiB |
|---|---|---|---|---|
| 150,000/s, the peak | 12.5 / **612** (735) | 12.5; 399 | 10.6 / 208 (664) | 14.1; 316 |
| The peak with two followers down | 11.3 / 17.4 (20.2) | 10.3; 302 | 9.8 / 14.3 (18.8) | 10.4; 293 |
| The peak, evenly on 4,000 connections | 32.4 / 42.7 (**50.7**) | 15.9; 366 | 33.9 / 52.0 (54.9) | 15.6; 349 |
| 3,000/s, the average | 4.5 / **7.0** (7.0) | 6.6; 212 | 4.6 / 6.6 (6.6) | 6.4; 205 |

## Format version 3 before the last fixes

a9681353 on a quiet 32-core machine. Cells are medians of three runs of 10 s, with the worst p99 in parentheses. No request failed.

| Load | p50 / p99 (ms) | 0.8.0, alternating |
|---|---|---|
| 150,000/s, the peak | 11.3 / 16.8 (17.5) | 10.3 / 15.7 (17.9) |
| The peak with two followers down | 10.7 / 15.6 (16.0) | 9.2 / 13.6 (13.7) |
| The peak, evenly on 4,000 connections | 34.6 / **50.4** (51.6) | 33.5 / 51.0 (55.0) |
| 3,000/s, the average | 4.3 / **6.5** (7.1) | 4.6 / 6.6 (6.7) |
| 15,000/s with recipients, keys and references | 9.2 / 49.3 (54.1) | 10.0 / 36.5 (41.2) |

At the peak, the largest node has 322 MiB, and that of 0.8.0 has 274. The last row takes 15.1 cores and 430 MiB, against 12.8 and 319.
