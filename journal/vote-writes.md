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
