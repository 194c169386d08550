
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
