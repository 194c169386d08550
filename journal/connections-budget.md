# 4,000 connections: where the time goes

## Problem

150,000 entries/s, evenly on 4,000 connections, had a p99 of 61 to 98 ms on one machine, against a target of 50. Each writer has an entry every 27 ms, so a submission
carries only two, and seven nodes and the generator kept 24 of 32 virtual cores busy.

Unless stated, figures are p50 / p99 in ms, from quiet 32-core AMD machines without IFMA. Each run has a new ledger and seed, and lasts 4 s after a warmup. The variants of a table
ran alternately on one machine, three times. Thread times are the scheduler's, per committed submission and summed over all nodes.

## Budget and roofline

The first column is a build without LTO, on a slower host, at 73,000 to 76,000 submissions a second. The second has the changes below, at 77,000 to 78,000 with a fixed group interval of 24 ms.

| Threads | Before: µs; cores; cores waiting to run; wake-ups a second | After | Limit in µs | Largest parts |
|---|---|---|---|---|
| The SDK's 16 writers | 101; 7.5; 4.5; 33,000 | 76; 5.9; 1.5; 17,000 | 17 | `send` 18%, wake-ups and `epoll` 15%, the signature 14%, `recv` 6%, the Merkle proof 7%, TLS 5% |
| `payload` | 70; 5.2; 3.1; 11,000 | 67; 5.2; 2.0; 19,000 | 28 | Curve arithmetic 40%, wake-ups 14%, SHA-256 8%, SHA-512 4%, finding keys 8% before and 4% after |
| `consensus` | 36; 2.7; 2.2; 10,000 | 39; 3.0; 1.4; 17,000 | 2 | Wake-ups 19%, `send` 17%, streams' heads 5% |
| `append` | 37; 2.7; 1.3; 4,000 | 36; 2.7; 0.6; 6,000 | 6 | Sending batches 15%, curve arithmetic 14%, wake-ups 9%, `recv` 8%, TLS 8% |
| `committer` | 33; 2.4; 1.2; 3,000 | 29; 2.2; 0.5; 4,000 | 1 | The receipt's `send` 44%, four maps of streams 15% |
| Enclaves and `log-write` | 16; 1.2; 2.4; 20,000 | 19; 1.5; 2.3; 29,000 | | Two synchronous writes per block |
| Pacing, reads and the subscriber | 31; 2.3; 2.2; 20,000 | 27; 2.1; 1.7; 23,000 | | |
| **All** | **331; 24.4** | **295; 23.0** | **54** | |

The limit has one signature of 11 µs, seven verifications of 3.6, the hashes and AES, and no system call. **The whole is 5.5 times that.** The parts come from `perf` on a busy machine with IFMA, with the
AVX2 verifier forced, at 100,000 entries/s. Its timer inflates the wake-ups. Two thirds of the excess are spread over hundreds of functions and the kernel, on memory that no cache holds:
a lookup in a map of 4,000 streams takes 140 to 220 ns. The four system calls of a submission on its own connection take about 45 µs.

Where an entry waits, in ms. The last row is the remainder: the generator's pacing, the SDK's turns, and the socket until the node's next batch.

| Step | Before, mean | After, mean and p99 |
|---|---|---|
| The group interval, for a group's first entry | About 27, from the rate | 24, fixed |
| The node reads and verifies a batch | 1.5 to 1.9 | 0.5; 2 |
| From sending it to validating its block | 6.1 to 7.4 | 3.8; 11 |
| Writes and votes | 6.8 to 8.1 | 4.6; 11 |
| Whole entries, p50 / p99 | 46 / 83 | 35 / 44 |

The slowest 1% are first entries of groups whose commit was slow. Threads waited for a core for 17 cores' time while 7 cores were idle. Commits wake all writers' threads at once, and blocks all `payload` threads.

## Each change

| Change | Without | With | Kept |
|---|---|---|---|
| **Turns of 1 ms in the SDK, in place of 200 µs**, at a fixed interval of 24 ms | Writers 89, 92, 91 µs. p99 45, 48, 47 | 76, 78, 75 µs. 44, 45, 43 | Yes, as 6 µs per writer with unfinished entries |
| Keys and their tables are found without a lock | 8% to 10% of the samples of `payload` | 4% | Yes. Only profiled, and not timed alone |
| Batches every 2.5 ms and blocks every 3 ms, where the rules gave about 1.9 and 2.7 | Nodes 16.0, 15.8, 15.7 cores. p99 44, 45, 43 | 14.4, 15.2, 14.0. 42, 46, 43 | No: no rule for it was timed. It is the next thing to try |
| Prefetching the due writers' state, the calls that a node reads or answers, and a block's streams | Writers 79, 76, 75 µs. `committer` 30, 29, 28 | 76, 78, 75. 29, 30, 29 | No. Single runs on the busy machine had shown 6% |
| A stack of freed blocks per thread in front of mimalloc, which has 6% of the samples | All threads 23.1, 23.0, 22.8 cores | 23.1, 23.0, 22.7 | No, for the second time |
| 8 SDK threads in place of 16 | p99 44, 45, 43 | 58, 57, 89, on 0.4 cores less | No |
| Six `payload` threads in place of three | 67, 67, 66 µs | 73, 74, 73 | No |
| Scheduler slices of 100 µs for the threads of a vote and a receipt | p99 44, 45, 43 | 58 with steal time, 44, 45 | No |
| `SCHED_BATCH` for `payload`, readers and writers | The same | 47, 43, 44 | No |

| Group interval, with turns of 1 ms | Runs | Submissions a second |
|---|---|---|
| **The formula of `group-interval.md`** | 30.4 / 41.5, 29.8 / 39.9, 27.9 / 38.6 | 91,000 |
| The same, with turns of 200 µs, and without the prefetching and the stacks | 39.2 / 65.3, 35.1 / 56.2, 30.7 / 45.5 | 79,000 to 88,000 |
| Fixed at 18 ms | 30.4 / 39.0, 31.6 / 42.2, 29.2 / 37.0 | 87,000 |
| Fixed at 24 ms | 34.9 / 43.8, 35.9 / 44.7, 34.6 / 42.6 | 77,000 |
| A cubic formula, limited to the larger of 23 ms and the commit latency | 31.2 / 40.9, 31.9 / 43.2, 31.2 / 43.5 | 84,000 |

The formula stays. With fewer wake-ups the commits are faster, so it shortens the interval by itself, and the gain of 15 µs becomes 16 ms of p99.

## Wrong guesses

- **Cache misses are the largest item, so prefetching pays.** The samples moved into the prefetching loops, and into the kernel, which prefetching cannot reach.
- **A longer group interval meets the target.** Before the turns changed, fixed intervals of 12, 20 and 28 ms gave a p99 of 153 to 219, 69 to 131 and 58 to 121.
- **The length of a turn does not matter** (`append-budget.md`). That was measured with 8 threads, which were too busy to sleep.

## Release builds

Runs of 10 s after a warmup, unless stated, in the order of their rounds. The first machine alternated a8f0ad45 with 0.7.0.

| Load | a8f0ad45 | 0.7.0 |
|---|---|---|
| 4,000 connections | 33.7 / 48.4, 33.4 / 47.6, 30.4 / 40.4 | 66 / 268, 57 / 146, 56 / 172 |
| 3,000/s | 4.1 / 6.0, 4.2 / 6.2, 3.9 / 5.8 | 5.3 / 17.5, 5.1 / 8.3, 5.3 / 27.0 |
| Two followers down | 9.6 / 14.2, 9.8 / 14.2, 9.1 / 13.0 | 20.1 / 28.3, 19.7 / 28.1, 19.9 / 28.0 |
| 31 nodes | 23.8 / 69.5, 19.6 / 34.6, 18.5 / 30.9 | 80 / 202, 69 / 163, 59 / 140 |
| Peak, 15 s | 11.4 / 369, 11.3 / 488, 10.8 / 543 | 15.9 / 1,133, 14.0 / 22.4, 12.9 / 893 |
| The same with `enclave-only` | 10.9 / 18.0, 10.7 / 585, 10.1 / 1,118 | 14.8 / 1,622, 13.7 / 932, 11.6 / 124 |
| 400,000/s: p50, and failed appends | 2,951, 1,022, 998. 972,250, 506,695, 533,882 | 186, 1,633, 82. 0, 510,478, 0 |

The second ran a37ebb26, in which an overloaded writer queues for longer.

| Load | Runs |
|---|---|
| Peak | 12.7 / 19.1, 11.3 / 16.9, 11.5 / 17.7 |
| Peak of the baseline 3d9851a | 25.5 / 44.0, 26.6 / 46.5, 25.0 / 41.4 |
| 4,000 connections, with 1.1, 0.1 and 0.1 cores of steal time | 42.3 / 70.1, 35.7 / 49.5, 35.2 / 47.9 |
| `iso20022.toml` | 30.8 / 127, 22.5 / 43.5, 23.3 / 53.7 |
| `deadline.toml`, 8 s | 39.5 / 109, 34.6 / 90.8, 29.1 / 84.5 |
| `combined.toml`, 8 s | 51.9 / 145, 50.8 / 139, 40.8 / 103 |
| 400,000/s: p50, and failed appends | 1,301, 926, 592. 130,764, 0, 0 |

At 400,000/s, all six runs of this version had a p50 above 590 ms, and one of three of 0.7.0. The disk's step (`stalls.md`) fits each of them. Whether this version reaches it sooner was not measured.
The audit of 500 MB in blocks of three entries has no figure: with the generation of its ledger, it exceeded a timeout of 60 s in each round.

## What stands in the way

- **4,000 connections have no margin.** The machine still runs 23 to 24 cores, and one core of steal time raises the p99 to 70 ms. The largest items left are the `send` of each submission and receipt, seven verifications, and about 110,000 wake-ups a second.
- **The mixes saturate it with reads.** In `combined.toml`, 47,000 reads a second took 7.3 cores in the nodes and the generator, or 155 µs each. Apart from SHA-256 and system calls, no function has over 4% of that.
- **A bulk file probably waits for the shared disk.** By computation, 1.6 MB with half of it sent twice occupies that disk for 12 ms on seven nodes, and `deadline.toml` has 35 such files a second. This was not traced.
