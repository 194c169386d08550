# What the fixes cost together

Each series has three runs that alternate with an earlier release on an idle machine: 0.8.0 for 0.9.0, and otherwise 0.3.0. The fixes were not measured one by one.

## 0.9.0

96e092ba (0.8.0) and 0e655c6a (0.9.0) alternated on a quiet 32-core machine without IFMA, with release builds, each one's own generator, and a new ledger and seed per run.
The first five rows ran on one machine, and the last four on another, in this order. Runs last 10 s after a warm-up of 2 s, unless stated. The difference includes all changes of 0.9.0, not only its fixes.
The writer's later change in 90ec4998 was not timed. Cells have the p50 / p99 in ms of every run, in order.

| Load | 0.8.0 | 0.9.0 |
|---|---|---|
| 150,000/s, the peak, for 15 s | 11.2 / 279.6, 11.3 / 526.3, 11.5 / 409.3 | 12.4 / 124.9, 13.4 / 361.7, 12.8 / 742.4 |
| 3,000/s | 4.8 / 6.8, 5.0 / 7.3, 4.6 / 6.6 | 4.5 / 7.1, 4.5 / 10.8, 4.5 / 6.7 |
| The peak, evenly on 4,000 connections | 37.5 / 66.9, 40.6 / 68.6, 37.5 / 96.2 | 34.5 / 48.6, 36.9 / 72.8, 34.9 / 63.9 |
| The peak with two followers down | 9.7 / 14.2, 10.0 / 15.2, 9.4 / 13.7 | 11.5 / 18.6, 10.3 / 20.2, 10.1 / 15.2 |
| `envelopes.toml` at 15,000/s, for 15 s | 11.1 / 90.8, 11.3 / 50.9, 10.8 / 61.2 | 9.8 / 46.8, 9.2 / 71.4, 8.7 / 45.9 |
| The peak on tmpfs, for 15 s | 7.7 / 21.6, 6.8 / 11.9, 7.7 / 13.0 | 6.7 / 11.4, 6.9 / 11.8, 7.4 / 12.5 |
| The peak with `enclave-only`, for 15 s | 10.4 / 252.9, 10.5 / 411.4, 12.6 / 837.6 | 11.1 / 327.7, 11.0 / 17.9, 13.7 / 707.6 |
| 31 nodes at 15,000/s | 24.9 / 56.9, 24.9 / 62.4, 25.8 / 47.5 | 30.0 / 51.3, 26.3 / 38.2, 27.6 / 43.6 |
| 400,000/s | 721.9 / 10,002, 792.6 / 9,576, 34.1 / 5,464 | 30.5 / 4,190, 890.9 / 10,002, 83.3 / 8,167 |
| Its failed requests | 164,305, 15,924, 0 | 0, 329,813, 0 |

No other request failed, and no view changed. The same runs took these cores for all nodes and enclaves, and this memory for the largest node at the end:

| Load | 0.8.0: cores | 0.9.0: cores | 0.8.0: MiB | 0.9.0: MiB |
|---|---|---|---|---|
| The peak | 14.6, 13.6, 13.2 | 14.4, 13.6, 13.1 | 356, 378, 367 | 339, 381, 442 |
| 3,000/s | 6.9, 7.1, 6.6 | 6.7, 6.4, 6.8 | 206, 208, 208 | 217, 236, 218 |
| 4,000 connections | 15.7, 15.7, 15.9 | 16.4, 16.1, 16.1 | 346, 348, 367 | 362, 367, 374 |
| Two followers down | 10.7, 10.9, 10.7 | 10.6, 10.7, 10.8 | 279, 302, 277 | 318, 328, 313 |
| `envelopes.toml` | 13.8, 14.2, 13.6 | 15.6, 15.5, 15.0 | 329, 321, 320 | 442, 429, 418 |
| tmpfs | 16.9, 15.8, 16.4 | 16.0, 16.2, 16.7 | 315, 274, 304 | 344, 344, 343 |
| `enclave-only` | 13.8, 12.3, 11.9 | 12.5, 13.3, 12.0 | 354, 366, 385 | 382, 304, 513 |
| 31 nodes | 22.2, 22.2, 22.5 | 19.3, 21.1, 20.3 | 323, 307, 278 | 312, 299, 294 |
| 400,000/s | 3.6, 3.5, 10.8 | 12.7, 3.5, 8.7 | 383, 395, 381 | 403, 374, 382 |

While CPU time was sampled, the host withheld 2.4 cores in the first run of 0.9.0 with 31 nodes, and 0.5 in the second of 0.8.0 on 4,000 connections. In the third runs on tmpfs and with `enclave-only`, it withheld 0.8 from 0.8.0,
and 0.3 and 0.2 from 0.9.0, whose third run of 31 nodes lost 0.4. Every other run lost at most 0.1.

- **Latency.** The median is 1.5 ms (13%) higher at the peak, 0.6 ms (6%) with two nodes down, and 2.7 ms (11%) with 31 nodes. Those ranges do not overlap. With two nodes down, p99 is 4.4 ms (31%) higher, and the ranges only touch.
  On tmpfs the peak's median is not higher, which suggests a cost in disk writes. That was not traced, and it ran on the other machine.
- **CPU time and memory.** The envelopes take 12% more CPU time and 34% more memory. Memory is 13% higher on tmpfs, and 14% with two nodes down. 4,000 connections take 3% more CPU time.
- **Gains.** The median is lower in every run at 3,000/s (6%), on 4,000 connections (7%) and with envelopes (17%). 31 nodes take 9% less CPU time. The ranges of those rows' p99 overlap.
- **Not ranked.** Both versions have a p99 of hundreds of milliseconds at the peak on the disk, and at most 22 ms on tmpfs. That fits the shared disk's [slowdown](stalls.md), as do the runs at 400,000/s.

## 0.5.0

The series is of 0fd5c59c. Against 0.3.0, its median is equal at the peak, 1.8 ms higher at the average rate,
and 7.2 ms higher with two nodes down. A series takes 3 s longer. One run of each version changed its leader at the peak, and the cause was not examined.

The earlier 12517d2 had a p50 / p99 of 14.3 / 23.7 ms at the peak, 5.3 / 8.4 at the average rate, 64 / 192 on 4,000 connections and 20.7 / 29.6 with two nodes down.

- Against 0.3.0, the median is 2.5 ms higher at the peak, 2.1 ms at the average rate, and 7.4 ms with two nodes down.
- That is 0.5 to 2.5 ms more than 0.4.0 added, in another series. The counter's synchronous mirror is the likely cause, but it was not measured alone.
- A series takes 2 s longer than that of 0.3.0, and no longer 13 s. That fits the shared quorum queries of concurrent opens.

## 0.4.0

b9387b5 had a p50 / p99 of 13.8 / 23.1 ms at the peak, 4.8 / 7.9 at the average rate, 61 / 208 on 4,000 connections and 18.5 / 26.0 with two nodes down.

- The median rose by 1.5 ms at the peak and at the average rate, and by 4.9 ms with two nodes down. That fits a second synchronous write per
  vote, which a commit in two rounds pays twice.
- The p99 at the peak is unchanged.
- Each series took 13 s longer. In the row with 4,000 connections, the machine was still mostly idle when 0.3.0 was at full load. Opening a
  stream now asks a quorum for its head, which is the likely cause, but the opening was not timed by itself.
