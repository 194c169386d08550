# The processor time of an append

## Problem

At 150,000 appends/s, seven nodes and the generator took 24 of 32 virtual cores, five to eight times the roofline. On 4,000 connections p99 was 127 to 411 ms, against a target of 50.

Unless stated, figures are from quiet 32-core AMD machines without IFMA, in runs of 4 s, as p50 / p99 in ms. One table's rows ran alternately on one machine. A change that saves
time mostly shows as more submissions and blocks, because groups shrink with the latency. So cores alone hide a gain, and differences under 10% in latency are noise.

## Budget and roofline

The roofline is 7 × (0.95 + 4.6 `s`) + 0.55 + 15 `s` µs per entry, for `s` submissions per entry, with IFMA and without system calls. That is 3.3 cores at the peak and 5.3 on 4,000 connections.

A profile on an Intel machine with IFMA, at the peak with 58,000 submissions a second, before this work:

| Kind | Cores | Limit |
|---|---|---|
| Kernel: sending, receiving, the disk | 3.7 | Not in the roofline |
| Kernel: waits, wake-ups and the rest | 3.3 | Not in the roofline |
| Verification; signing | 3.5; 0.9 | 1.9; 0.6 |
| Allocation and copies | 2.8 | About 0.3, for one copy per node |
| SHA-256; TLS | 1.7; 1.1 | 1.1 together |
| Consensus, index and flow control; other code | 1.5; 3.8 | Cache misses, spread over hundreds of functions |

By thread on 4,000 connections, without IFMA, in µs per submission. The first column already has huge pages and the frames' buffers. The second was taken before the echo round.

| Thread | 80,000 a second | 80,000, later | Its largest parts then |
|---|---|---|---|
| `payload`, on six nodes | 84 | 74 | Signatures 45, kernel 9, SHA-256 8, copies and allocation 7 |
| The SDK's writers | 73 | 73 | Kernel 24, the signature 15, SHA-256 6 |
| `append` | 33 | 34 | Kernel 10, signatures 7, TLS 4 |
| `committer`, on seven nodes | 32 | 29 | Kernel 15, which is one `send`. The streams' maps 5 |
| `consensus`, on seven nodes | 29 | 29 | Kernel 10 |

**Most items are still more than twice their limit.** Outside the arithmetic, no function has over 1% of the whole.

## Each change

| Change | Without | With | Kept |
|---|---|---|---|
| A frame is assembled in the buffer that its batch keeps. With the writes of `vote-writes.md` and a faster verifier (`signatures.md`) | Peak 13.5 / 20.5 on 18.0 cores. Connections 68 / 189, 78 / 411 | 11.3 / 16.8 on 16.5. 46 / 75, 40 / 86 | Yes. Not measured alone |
| Huge pages for the heap | Peak 11.3 / 16.8, 15.0 / 25.2. Connections 46 / 75, 40 / 86. 18,000 to 23,000 page faults a second on seven nodes | 10.6 / 15.7, 14.5 / 27.2. 38 / 69, 35 / 72. Under 2,000 | Yes, except in short commands |
| Also never purging | 38 / 69, 35 / 72 | 37 / 71, 35 / 64 | No |
| A follower pauses after each read of batches (ae413229) | Peak: 15.7 and 14.4 node cores | 15.5 and 14.2 | No: a block that waited for one thread ended the pauses of all |
| A follower delays each read by up to 1.5 ms, unless a block waits | Peak 9.9 / 14.7 on 15.0, 10.0 / 15.7 on 15.4 | 10.5 / 15.2 on 13.8, 12.2 / 29.3 on 14.1 | Yes |
| 3 ms in place of 1.5 | 10.5 / 15.2 on 13.8 | 11.2 / 16.9 on 13.2 | No |
| A group interval of 2 ms at the peak, where there was none | 10.5 / 15.2 on 13.8, and 6.0 in the generator | 10.4 / 15.0 on 12.9, and 5.3 | Yes |
| An interval from the first submission in flight (8470033a) | Simulated sites under light load: p50 under 31 | 31.5 | No: the first 100 stay free |
| One turn interval in the SDK, in place of one that grew with the writers | Connections, 500 µs: 32 / 54 | 150 µs: 33 / 54 | Yes, at 200 µs: one rule less |
| Constant batch and block intervals of 1 and 2 ms, and no wait for the leader's disk | Peak 10.5 / 15.2, 13.0 / 19.4 | 11.0 / 16.1 | No: no gain, and the rules are for slow networks, where this was not tried |
| 12 SDK threads in place of 8 | Connections: p99 43 to 50 | 44 to 54, and 0.7 cores more | No |
| Prefetching the next writer's state | The same | 46.5 | No |
| One encoding of a certificate per commit, no copy into the request's frame, one check of a role per epoch, no lock for the entry limit | Together 0.2 cores in a profile | Not measured | Yes, except the check per epoch. `nuvale block` changes no epoch, so a blocked key kept appending on its open connections |
| `TCP_QUICKACK` off, in a model of the traffic | 2.41 segments per submission | 2.37 | No |

Huge pages cost a node 130 to 170 MiB, probably because each of its threads fills whole pages of every size class. Retaining fewer pages and purging in smaller units changed nothing.

## Result

Three alternating runs against release 0.7.0, with the other changes of this release, such as the echo round and the new verifier. Cores are those of nodes and enclaves.

| | 0.7.0 | Four payload threads | Two |
|---|---|---|---|
| Peak | 13.6 / 22.3, 12.5 / 20.7, 13.1 / 21.6 | 10.2 / 26.6, 9.9 / 14.4, 10.8 / 15.9 | 10.0 / 14.4, 10.0 / 14.4, 10.5 / 15.1 |
| Its cores, and MiB | 18.2 to 18.3, 207 to 220 | 15.0 to 15.6, 389 to 398 | 14.2 to 14.8, 374 to 407 |
| 4,000 connections | 52 / 127, 56 / 135, 52 / 130 | 28 / 58, 30 / 55, 30 / 50 | 27 / 43, 30 / 50, 29 / 49 |
| Its µs per submission, with the generator | 358 to 375 | 265 to 276 | 256 to 264 |

One payload thread saturates at the peak: p99 was 78 to 230 ms. With two, the only run of `iso20022.toml` held 26 ms for 12 s and then rose to 3 s. The cause was not found, and four had not
done that in runs of 10 s. The default is therefore three, which was not timed on a quiet machine in this form.

With two threads, `deadline.toml` gave 26 / 78 and `combined.toml` 115 / 1,106, in one run each. In the second, reads and their handshakes took 13 cores, and threads waited for 64.
Its 45,000 reads a second wake the read pool 45,000 times. That is the next bottleneck.

## On separate machines

Question: is the p99 of 4,000 connections above 50 ms only because the clients share the nodes' processors? Seven nodes and four generators ran on 8-core machines with IFMA and round trips of 2 ms,
four times alternately for 10 s, before the echo round.

| | p50 | p99 |
|---|---|---|
| 0.7.0 | 53.5 (50.1 to 63.8) | 103 (77 to 117) |
| This work | 44.3 (42.5 to 46.4) | 96 (65 to 130) |

No. Nodes used at most about 4 of their 8 cores, and the hosts withheld up to 2. No append failed.

## Wrong guesses

- **A batch's fixed cost is 5 cores, and reading in turns removes it.** It removed 1.2. I had charged all time above the ideal verification to the wake-up.
- **Allocations per submission matter.** One that is freed at once reuses a cached block. What the profile charges to the allocator and to copies is probably the first touch of cold memory.
- **A failing fault test came from the longer groups.** It failed with another seed without them. A writer that had moved from one starved node to a second one stayed there for seconds.

Not tried: signing several writers' submissions in vector lanes, which could save 10 of the SDK's 73 µs and needs constant-time arithmetic of our own, and a TLS record layer without rustls's buffers.

## Mixed workloads, and memory

Quiet machines without IFMA, runs of 5 s, as p50 / p99 in ms. Figures of one row are from one machine. Two machines differed by 20%, and runs during which the host
withheld processor time are left out.

### The budget

Cores of seven nodes and the generator. The roofline of the peak is still about 3.3 cores.

| Threads | Peak, before | Peak, after | 4,000 connections, after | `combined.toml`, after |
|---|---|---|---|---|
| `payload` | 4.4 | 4.1 | 5.5 | Not recorded |
| `consensus`; enclaves and `log-write` | 3.2; 1.6 | 3.1; 1.5 | 2.8; 1.4 | |
| `append`; `committer` | 2.5; 1.6 | 2.5; 1.5 | 2.8; 2.5 | |
| `read-network` and `read` | 0.7 | 0.7 | 0.7 | |
| All of the nodes | 14.4 | 13.7 | 16.2 | 16.0 |
| The SDK's writers; the whole generator | 4.3; 5.6 | 4.1; 5.3 | 6.3; 7.6 | Not recorded; 8.4 |

The later columns are of another machine and include a faster verifier, so **the changes below saved no measurable time at the peak.** There the kernel takes 38%, of which 17 points are wake-ups.
Verification takes 10%, copies 5%, the allocator 4%, SHA-256 5% and AES 3%.

**Most of the nodes' time is the fixed cost of batches and blocks.** With 8,000 submissions a second in place of 45,000 they still take 12.3 cores. Halving the cores therefore costs latency:

| Intervals of batches; of blocks | Peak | Node cores | 4,000 connections |
|---|---|---|---|
| A quarter of the latency | 12.2 / 20 | 13.7 | 30.5 / 58, 36.9 / 69 |
| 1.5 times that, both | | | 30.4 / 57, 32.5 / 58 |
| 2 times; unchanged | 13.4 / 20 | 12.5 | |
| 2.5 times; 2 times | 15.3 / 23 | 10.6 | |

### Each change

| Change | Without | With | Kept |
|---|---|---|---|
| The next five together | `combined.toml` 82 / 1,147. `deadline.toml` 35 / 105. Peak 396 MiB, connections 467 | 46 / 119. 37 / 95. 260 to 274 MiB, and 336 | Yes |
| Locks that are not handed to a sleeping thread, and rows decoded outside the index's lock | The committers waited over 1 ms about 200 times in 5 s, for 0.7 s in all | 30 times, for 0.08 s. That is another machine | Yes |
| A pool that wakes its most recently used thread, two threads for read connections in place of four, and a pool for appends' proofs | 485 MiB in `combined.toml` | Not measured alone. A pool of 4 threads in place of 16 had given 388 | Yes |
| Read threads run in turns (`read-path.md`) | 48 / 119, reads' p99 45, 39 and 83 | 46 / 115, and 36, 27 and 51 | Yes, for the reads |
| An idle writer's proof comes from memory | 49 / 123 | 46 / 115 and 57 / 196 | Yes: no gain shows, but a receipt no longer depends on a disk read |
| The generator spawns reads on their own threads, and wakes at most 40,000 times a second | 0.9 to 1.0 cores for pacing | 0.7 to 0.8 | Yes. It changes the measuring tool, not the product |
| 16 SDK threads above 2,048 writers | Connections: p99 58, 69, and with the longer intervals 57, 58 | 56, 61, and 50, 51. p50 is 2 to 6 ms higher, and the generator takes 1.2 cores more | Yes |
| A node holds back a submission for two latencies if its call keeps losing to another node (the commit "Hold back the copies of a redundant gateway") | `combined.toml` 40 / 129, 43 / 109. `deadline.toml` 34 / 88. `retry-storm.toml` 14.3 / 21 | 39 / 145, 41 / 124. 30 / 74. 12.8 / 19. Simulated, 11% to 13% fewer logged bytes | No: holds expire under saturation, and it has no test under faults |
| A batch does not wake a follower's consensus thread (the commit of that name) | Peak 14.4 and 14.7 cores | 14.9 and 14.6, with a tenth fewer wake-ups | No |
| More credit for a member with little in flight | `deadline.toml` 37 / 95, 30 / 74 | 32 / 77, 30 / 79 | No |
| A stack of freed blocks per thread in front of mimalloc | Peak 12.0 / 17, 11.9 / 18 on 14.9 and 14.6 cores | 11.7 / 17, 11.4 / 16 on 14.2 and 14.7 | No: 2% for 80 lines of `unsafe` |
| jemalloc with huge pages | Connections 30.8 / 53 | 30.6 / 50 | No |
| Keys' tables looked up per thread, and one root per commit's receipts | Connections 33 / 69, 35 / 67 | 31 / 58, 37 / 69 | No |
| Nice 19 for the read threads of nodes and generator | `combined.toml` 39 / 145 | 36 / 90, with three times the reads' p99 | No: one run, and the committer can wait for such a thread |
| `SCHED_BATCH` for every thread | `combined.toml` 46 / 115. Connections 34 / 63 | 50 / 128. 35 / 54 | No |

`combined.toml` without its reads has 19 / 51. With them the machine is saturated, by 48,000 reads and about 1,400 handshakes a second, each on both sides.
One run each of the other mixes, with only the turns and the generator's change: `bursts` 23, `heavy-reads` 25, `market-open` 18, `month-end` 12, `payroll` 29, `reconciliation` 29,
`redundant-gateways` 26 and `retry-storm` 18, as the highest p99 of a phase.

### Wrong guesses

- **45,000 reads wake the read pool 45,000 times.** Reads after an append never reach the pool, and turns left their 40 µs in the node unchanged. I did not find which change removed most of the 1.1 s.
- **Credit limits a bulk file.** Simulated, 1.5 MB take 25 ms with or without more credit.
- **The group interval oscillates.** The rate of submissions is steady. My script had started its samples of `combined.toml` before the peak, so the commit latency looked too short.

## Release builds in runs of 10 s

One quiet 32-core AMD machine without IFMA ran the rows below in order, three times for each build, alternately and starting with 0.7.0. Each run had a new ledger, a new seed and a warmup of 2 s.
The workload is `peak.toml` with the stated changes. CPU time is sampled from the seventh second of `nuvale bench` on, and memory is the largest node's resident set after the run. No append or read failed in the 42 runs.

| Load | Build | p50 / p99 (ms) | View changes | Node cores | Generator cores | Steal, in cores | MiB |
|---|---|---|---|---|---|---|---|
| 3,000/s | 91f9362b | 4.9 / 7.2, 4.9 / 7.7, 5.5 / 15.0 | 0, 0, 0 | 6.6, 6.8, 7.2 | 0.7, 0.7, 0.8 | 0.0, 0.1, 0.1 | 210, 210, 205 |
| | 0.7.0 | 5.4 / 13.3, 5.7 / 10.5, 4.8 / 8.0 | 0, 0, 0 | 8.5, 8.3, 8.1 | 0.8, 0.8, 0.7 | 0.0, 0.1, 0.0 | 150, 152, 160 |
| 4,000 connections | 91f9362b | 42.8 / 98.2, 36.6 / 60.7, 51.2 / 83.3 | 0, 0, 0 | 14.8, 15.3, 13.9 | 8.4, 8.8, 8.0 | 1.2, 0.1, 3.2 | 375, 362, 371 |
| | 0.7.0 | 68.9 / 290.8, 90.1 / 334.6, 53.6 / 117.6 | 0, 1, 0 | 18.3, 17.1, 18.7 | 6.3, 5.9, 6.5 | 0.3, 0.5, 0.0 | 371, 356, 345 |
| Two followers down | 91f9362b | 10.5 / 15.5, 9.6 / 17.4, 11.9 / 19.0 | 0, 0, 0 | 10.4, 10.6, 10.1 | 5.4, 5.3, 5.4 | 0.2, 0.0, 0.7 | 286, 295, 293 |
| | 0.7.0 | 20.1 / 32.0, 21.6 / 72.4, 18.8 / 35.0 | 0, 0, 0 | 11.2, 10.9, 10.9 | 5.3, 5.3, 5.2 | 0.0, 0.0, 0.0 | 265, 277, 261 |
| 31 nodes, 15,000/s | 91f9362b | 32.1 / 98.4, 25.6 / 57.1, 29.4 / 60.8 | 2, 1, 1 | 21.5, 22.0, 20.9 | 1.9, 1.9, 1.8 | 1.1, 0.1, 1.2 | 300, 302, 298 |
| | 0.7.0 | 79.3 / 214.3, 81.4 / 235.5, 72.4 / 241.8 | 2, 3, 1 | 22.8, 21.3, 22.8 | 1.7, 1.6, 1.8 | 0.2, 1.6, 0.3 | 189, 179, 180 |
| Peak | 91f9362b | 13.8 / 57.5, 10.7 / 17.5, 10.4 / 15.9 | 0, 0, 0 | 13.2, 14.0, 14.4 | 5.3, 5.4, 5.3 | 1.1, 0.1, 0.0 | 287, 275, 278 |
| | 0.7.0 | 15.0 / 48.9, 15.0 / 26.3, 14.1 / 22.3 | 0, 0, 0 | 17.3, 17.3, 17.5 | 5.5, 5.4, 5.6 | 0.3, 0.1, 0.1 | 280, 259, 256 |
| Peak, `enclave-only` | 91f9362b | 11.2 / 18.9, 10.0 / 16.7, 9.8 / 14.5 | 0, 0, 0 | 13.1, 13.5, 13.7 | 5.4, 5.4, 5.4 | 0.1, 0.0, 0.0 | 276, 272, 273 |
| | 0.7.0 | 14.8 / 73.2, 13.7 / 57.4, 14.2 / 31.4 | 0, 0, 0 | 17.1, 17.5, 17.1 | 5.5, 5.5, 5.4 | 0.5, 0.0, 1.3 | 293, 294, 277 |
| Peak, 15 s | 91f9362b | 11.7 / 444.4, 10.5 / 17.4, 11.5 / 18.1 | 0, 0, 0 | 12.6, 14.2, 13.9 | 4.9, 5.4, 5.4 | 0.2, 0.1, 0.1 | 372, 302, 279 |
| | 0.7.0 | 16.6 / 1004.5, 14.9 / 808.4, 24.3 / 43.5 | 1, 1, 0 | 15.6, 15.5, 14.7 | 5.0, 4.9, 4.9 | 0.4, 0.0, 4.3 | 345, 385, 278 |

- **4,000 connections miss the p99 of 50 ms in every run**, and are slower than the 30 / 55 of the runs of 4 s above. So is 0.7.0, which had 52 / 130, so the machine or the duration may be the cause. No run separated them from the later changes.
  The p50 rises with the steal time. The generator takes about 2 cores more than that of 0.7.0.
- The p99 of 444 ms and 0.7.0's two stalls fit the disk's step (`stalls.md`), but these runs were not traced. Three samples of a random start do not show that either build stalls less.
- The peak's p99 of 57.5 ms coincided with 1.1 cores of steal time.
- At 3,000/s the ranges of the two builds overlap, in p50 and in p99. Only the cores are lower.
- A node takes about 55 MiB more than with 0.7.0 at 3,000/s, and 120 MiB more among 31 nodes.
- 31 healthy nodes changed their view in every run of both builds. The reasons were not recorded.
