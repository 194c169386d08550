# Bulk transfers without a rate

## Problem

Catch-up and history had [a rate that followed the commit latency](catch-up.md#a-rate-that-follows-the-commit-latency). Where the latency varies by itself, that rate fell to its minimum, and a returning site was not
current within 14 s. On one machine the history still doubled p99, at a third of the disk's rate.

## What delays a vote

A synchronous write of 4 KiB beside other I/O on the busy machine's virtual disk, for 0.7 s each:

| Other I/O | MB/s | The write, p50 / p99 in ms |
|---|---|---|
| 24 reads of 1.5 MiB at once, as six peers served pages | 4,000 | 26 / 32 |
| The same and a writer, all in the kernel's idle I/O class | 3,770 | 24 / 44 |
| 6 reads of 1.5 MiB | 3,490 | 6.6 / 13 |
| 6 reads of 256 KiB | 4,200 | 0.9 / 2.2 |
| One writer of 4 MiB | 1,580 | 1.3 / 5.0 |

The bytes in the device's queue set the delay, and the rate does not. An I/O priority changes nothing, because the queue is beyond the scheduler.

## Design

| Part | Rule |
|---|---|
| Rate | None, unless an operator sets one. The controller, its two messages and the history's copy of it are deleted |
| Disk | A background thread splits a long read into parts of 512 KiB, and a node has one such part in the device |
| Processors | Pages are read and hashed by threads of a low priority |
| Reads per page | One. Each block used to cost a read of its segment's header and one of the certificates after it, which the page's read had already covered |
| Signatures of the history | The three `catch-up` threads verify them, in place of the one thread that executes |

**Question for separate machines.** Is a site that returns after 30 s at the peak now current in 10 s, at an unchanged p99?
And which share of the link does the history reach? One machine cannot tell: its disk would write seven copies of the peak and two of the gap.

## Separate machines

Seven nodes and four generators of 8 cores, without link-time optimization. Two nodes were down for 30 s at the peak. Then one was erased, and fetched 3.8 GB at 3,000 appends/s. The builds alternated, and no append failed.
"Withheld" are the cores that the host took from a returning node. Five plain senders reached 548 MB/s to that node in the second cluster, and 480 in the first. Its disk wrote 1,350.

| Cluster | Build | Current after, in s | Withheld | Median p99 in ms before; meanwhile | History, MB/s | Median p99 before; meanwhile |
|---|---|---|---|---|---|---|
| Second | New | 6.2, 6.4 | 0.2, 0.1 | 97; 87 | 522 | 20; 25 |
| | | 6.6, 7.2 | 0.7, 0.8 | 38; 37 | 412 | 30; 32 |
| | | 5.8, 7.4 | 0.1, 0.9 | 128; 83 | 465 | 24; 29 |
| | Feedback | 5.6, 7.6 | 0.1, 1.0 | 33; 46 | 403 | 16; 20 |
| | | 9.8, 8.6 | 2.4, 0.7 | 56; 72 | 387 | 39; 44 |
| First | New | 8.8, over 18 | 0.7, 4.5 | | 111 | |
| | | 14.2, 12.8 | 2.6, 2.1 | | 339 | |
| | | Over 18, 15.6 | 3.1, 2.5 | | 158 | |
| | Feedback | 7.4, over 18 | 0.2, 4.0 | | 138 | |
| | | 13.0, over 18 | 1.2, 3.4 | | 225 | |
| | | 17.8, 17.8 | 1.1, 1.1 | | 320 | |

The load fell to 3,000/s 14 s after the return, which flatters the longer times.

| Where a return's 6 to 7 s go | Measured | Limit |
|---|---|---|
| Start | About 1 s | 0.6 s |
| 2.9 GB over the link | 900,000 to 1,100,000 entries/s, or 500 to 600 MB/s | 548 MB/s, so 5.3 s |
| Hashing; executing; indexing; writing, in cores | 1.35 of 3; 0.53 of 1; 0.28 of 1; 0.11 of 1 | |
| A peer's reads, in cores | 0.15 to 0.28 | |

The link is the limit, and its tunnel uses the node's cores. **The guess that the feedback explained the slow runs was mostly wrong:** both builds follow the withheld cores, and the new one's gain is within the noise.
It needs no controller for the same result.

## One machine

The quiet machine without IFMA, 2,000 MB, and one run per row. Its disk wrote 2,220 MB/s by itself, and p99 was 8 to 10 ms before.

| Design | MB/s | p99 in ms | CPU seconds of `catch-up`; `history` |
|---|---|---|---|
| No rate limit, and nothing else | 487 | 15 to 29 | 7.1; 4.4 |
| **All parts** | 556 | 14 to 17 | 8.6; 2.3 |
| Without the low priority and the split reads | 538 | 15 to 17 | 8.9; 2.4 |
| With the reads per block | 541 | 15 to 17 | 9.1; 2.4 |
| Signatures on the `history` thread | 496 | 15 to 16 | 6.8; 4.5 |
| Two or six `catch-up` threads | 492, 548 | 13 to 15, 15 to 17 | 9.2; 2.4 and 9.5; 2.5 |

Only the signatures and the third thread gain more than the noise. The generated ledger has no certificate records, so it cannot show the reads per block. The split reads gain nothing at this rate, at which few pages are read at once.

Another machine of 32 cores, with IFMA and a disk of 3,290 MB/s, and one run of 1,500 MB per row:

| Design | MB/s | The device reads; writes, in MB/s | It is busy | p99 in ms, after 6 to 10 |
|---|---|---|---|---|
| **Unchanged** | 704 | 983; 879 | 99% | 11 to 13 |
| The envelope index waits for the whole history | 715 | 798; 897 | 98% | 10 to 14 |
| Writes of 1 MiB in place of 4 | 537 | 841; 701 | 98% | 10 to 12 |
| Writes of 512 KiB, and the index waits | 375 | 459; 516 | 94% | 8 to 10 |

**What stands in the way.** The one device serves six peers' reads, the history's writes and seven nodes' votes, and is never idle. The rate follows the length of the history's writes, of which one is in progress at a time, and
so does a vote's wait. Several writes at once would raise both. No thread is saturated, but 10 CPU seconds per GB would need 16 cores at 70% of that disk.

Without a limit, two followers that restart after 1 s on a shared disk give one second with a p99 of 63 and 72 ms. With 100 MB/s it was 37 ms, and with the feedback 48 to 83 ms.
