# The writes of a vote

## Problem

Most of the day has about 3,000 appends/s. Seven nodes on one machine then used 8.6 cores, and wrote 131 MB/s in 36,000 requests a second for 10 MB/s of
entries. A profile showed where: a block cost the cluster about 7 ms of processor time, over half of it in the kernel, and there were 630 to 700 a second.
A vote woke the log's thread 4.7 times, the enclave 5.9 times and its mirror's thread 3.7 times.

The floor for a vote is two writes and two flushes, because the log must be durable before the counter (`one-write.md`). With the counter's three copies, it is five
requests and 16 KiB besides the block. It was eight requests.

## Ways to write

Seven threads on one virtual ext4 disk without a journal, all writing at the same instant, 600 times. Three alternating runs on a busy machine.

| Write | Median until all are done, µs | Processor time per write, µs |
|---|---|---|
| Counter: slot and mirror with `O_DSYNC`, on two threads, as before | 331, 403, 379 | 46, 67, 53 |
| **Two direct writes, then one `fdatasync`** | 349, 356, 336 | 30, 27, 32 |
| Two buffered writes, then one `fdatasync` | 365, 318, 323 | 41, 37, 30 |
| Both through Linux AIO, then one `fdatasync` | 261, 350, 290 | 26, 35, 27 |
| Log: 8 KiB into preallocated space, as before | 448, 466, 405 | 46, 43, 42 |
| **The same, and a write that reaches new pages adds zeros** | 264, 275, 265 | 26, 30, 36 |

The page cache may write neighboring pages with a dirty one, and no write may touch the newest slot. AIO needs `unsafe` and a fallback, for 50 µs. The chosen
way deletes a thread. Its cost is one more request in sequence, which a disk with a long round trip will show.

`storage.md` had zero-filling by another thread, which raised p99 at the peak. Now only a write of up to 32 KiB adds zeros, 128 KiB of them, in the same request. So
it needs no lock, and the peak's writes add none.

## A `stat` made every write record its time

A trace of the block layer showed one write of the inode for each synchronous overwrite, although no size or extent had changed. Since Linux 6.13, a file whose timestamp was read gets
a fine-grained one at its next write, and otherwise one per clock tick of 4 ms. Both writers check before each write that their file is still linked. They now
ask `statx` for the inode number and the length alone. In a loop of 500 writes, 500 writes of the inode became 322. A file system with a journal skips these
writes for `fdatasync` anyway.

## Each change in a cluster

3,000/s on a quiet 32-core machine without IFMA, runs of 4 s, p50 / p99 in ms. Within a group, each row adds to the one above. Faster writes let the leader propose more often,
so the totals hide the gains, and the last column divides by the votes.

| Change | Latency | Cores | Blocks a second | Requests per vote |
|---|---|---|---|---|
| Before | 6.0 / 9.5, 5.4 / 9.7 | 8.7, 8.7 | 548, 630 | 8.1, 8.2 |
| One sync for the counter, and the enclave waits in `poll`. Also a faster verifier | 5.3 / 8.6, 5.2 / 8.7 | 7.9, 8.1 | 612, 627 | 7.2, 7.0 |
| Zeros after short writes | 5.1 / 8.1, 4.8 / 8.5 | 8.5, 8.1 | 691, 718 | 6.1, 6.7 |
| Huge pages (`append-budget.md`) | 5.0 / 7.3, 4.9 / 7.5 | 8.2, 8.2 | 690, 700 | 6.1, 6.0 |
| `statx`, in a later series on another machine | 4.1 / 6.1 | 8.1 | 844 | 5.4 |

Linux wakes a thread that is blocked in `read` on a Unix socket whenever its peer has read, which `poll` does not. That and the mirror's thread were a third of the enclaves' time.

## Fewer blocks

Single runs in that later series, with two payload threads.

| Least time between blocks | Latency | Cores | MB/s | Requests a second |
|---|---|---|---|---|
| 1 ms | 4.6 / 8.1 | 7.7 | 141 | 31,800 |
| 2 ms | 4.8 / 7.0 | 5.9 | 102 | 19,800 |
| 3 ms | 5.6 / 8.0 | 4.9 | 85 | 15,000 |
| 2 ms, and as much between batches | 5.4 / 8.2 | 5.7 | 100 | 19,900 |

At 1 ms, single seconds had a p99 of 12 to 55 ms, probably because the leader's consensus thread was nearly saturated. A constant 2 ms would slow a caller that awaits each
receipt on fast hardware. The leader therefore waits for half of its commit latency, up to 2 ms.

## Result, and what remains

With the echo round, three alternating runs of 4 s against release 0.7.0:

| | Latency | Cores | Blocks a second | Requests a second | MB/s |
|---|---|---|---|---|---|
| 0.7.0 | 4.7 / 7.7, 4.9 / 8.1, 5.0 / 8.7 | 8.3 to 8.4 | 673 to 693 | 38,800 to 40,600 | 139 to 147 |
| Four payload threads | 4.2 / 6.4, 4.2 / 6.5, 4.3 / 6.4 | 8.0 to 8.1 | 691 to 710 | 27,500 to 28,000 | 126 to 129 |
| Two | 4.0 / 5.7, 4.1 / 6.0, 4.3 / 6.5 | 8.0 to 8.2 | 705 to 740 | 27,900 to 28,800 | 128 to 131 |

I had expected 500 blocks a second. The leader's latency is under 3 ms there, so the gains went into latency, and the echoes took about 0.9 cores. `block_interval_us = 2000` trades 1 ms of p99 for a
quarter of the processor time.

A p99 of 6 ms and a third of the cores exclude each other on this machine. A block costs at least 6.4 ms, and everything else 2.8 cores, so a third leaves no block at all.
A wake-up costs 20 to 30 µs here, in both threads together, and a node has about 25 per block. Of a vote's 26 KB, 12 are the counter's pages, about 4 the log's repeated last page and 3 the zeros.
Writing sectors in place of pages would lower that count, and not what a flash disk does. The next step would be fewer messages: one or two origins under light load, and votes only to them.

## Messages and origins

Single runs of 5 s on a quiet machine that was about a tenth slower than the last one. The build could assign ingress nodes at seven nodes (`large-cluster-roles.md`). *Routed* means that echoes go to a collector,
and votes to the leader and the ingress nodes, which is 41 messages per block and not 84.

| Variant | Latency | Cores | Blocks a second | MB/s |
|---|---|---|---|---|
| 0.7.0 | 6.2 / 10.8 | 8.7 | 552 | 113 |
| Seven origins. Its first seconds were disturbed, and the others had a p99 of 8 | 4.9 / 16.3 | 8.4 | 609 | 116 |
| Three origins | 4.8 / 7.4 | 8.0 | 649 | 119 |
| Three, and 2 ms between blocks | 5.2 / 7.6 | 6.9 | 478 | 99 |
| Three, routed | 4.5 / 6.6 | 7.3 | 709 | 130 |
| Three, routed, 2 ms | 4.8 / 6.9 | 6.1 | 482 | 101 |
| The same, and certificates only in proposals; also the leader as collector | 4.9 / 7.2; 5.0 / 7.5 | 6.1; 6.6 | 480 | 100 |
| Three, routed, 2.5 ms, and 1 ms between batches | 5.2 / 7.5 | 5.3 | 388 | 89 |
| One origin, routed, with one batch per block, every 2 ms; 2.5 ms | 5.2 / 8.2; 5.2 / 8.0 | 5.0; 3.9 | 450; 369 | 94; 88 |
| The leader as that origin, every 1.5 ms | 4.5 / 6.8 | 5.5 | 586 | 111 |
| Every 2.5 ms | 5.1 / 7.7 | 3.9 | 370 | 85 |
| Every 3 ms | 5.3 / 7.9 | 3.4 | 312 | 78 |

No variant has a third of 0.7.0's cores or bytes, or a p99 of 6 ms. The last has 39% of its cores, at a lower latency. It cannot be the default: three origins already raised the peak's p99 from 16 to 21 ms, and
payment messages at that rate saturated their append threads (3.2 s). A count that follows the load would have to move the writers during a sudden rise.

The leader now waits for its whole commit latency, up to 2 ms, and not for half of it. The rows with and without 2 ms give its gain: 14% of the cores and 17% of the bytes, for 0.2 to 0.4 ms.
The rule itself was not timed, nor with seven origins.

A profile has no hot spot. On a busy machine with IFMA, half of the consensus thread's time is in the kernel, and a twentieth in signatures. So the time follows the number of wake-ups, at 30 to 100 µs each.
A vote writes about 26 KB besides its entries, so a third of the bytes allows about 150 blocks a second.

Not built: sending a light load's batches only to the leader, which would pass them on with its proposal. That has the costs of one origin without moving a writer.

## The writes on separate machines

There the log's stage took 3 ms at 3,000/s and 6 ms at the peak. A C program alternated ten kinds of write on idle machines of that kind, 300 times each. Median µs on two or three machines, and requests to the device:

| Write | ext4 without a journal | ext4 with a journal, on a loop device, where the ledgers were |
|---|---|---|
| Log, 256 KiB into preallocated space | 523 to 732; 4 | 1,162 to 1,443; 9 |
| The same into a file of one extent | 435 to 602; 3 | 1,101 to 1,353; 9 |
| The same over written space | 376 to 567; 3 | 393 to 492; 2.3 |
| Counter: slot, mirror, `fdatasync` | 322 to 471; 4 | 442 to 548; 3.4 |
| Both writes at once through Linux AIO | 275 to 402; 4 | 327 to 398; 3.3 |
| No mirror, as a bound | 251 to 385; 3 | 307 to 380; 2.3 |

The device explains 1.4 ms at most, and two thirds of that came from the benchmark's file system. The rest is probably the wait for the previous write, and wake-ups on hosts that withhold processors: the stage has
two, and one per request. Nothing was changed:

- AIO saves 0.05 to 0.15 ms, and would put `unsafe` code into the enclave.
- With a journal, zeros ahead of long writes would save 0.8 ms, and double the bytes. That suits a node with its own fast disk. It was not measured in a cluster.
- Nodes add their zeros at the same block, so a quorum waits for that write. Random lengths would separate them. Three runs of each could not tell, because the host withheld up to 1.3 cores.
