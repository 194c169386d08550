# Stalls at the peak on one machine

## Problem

Three runs of 15 s at 150,000/s on a quiet 32-core machine had a p99 of 17, 327 and 3,772 ms. One run of `enclave-only` had 6,500 ms and 8,365 failed requests. Release 0.7.0 stalled too, but only for up to 975 ms.
Runs of 4 s never did. The suspects were the build's dirty pages, huge pages, preallocation, index flushes, the deletion of the previous ledger, and the disk.

## Method

`benchmarks/trace_stalls.py` prints, for each second, the p99, one node's stage times, the device's bytes and requests, page faults and pressure. Two processes beside the ledger time a synchronous overwrite of
4 KiB and a sleep. Without a ledger, seven plain writers append 256 KiB with `O_DIRECT` and `O_DSYNC`.

## The disk has a step

| Load | Before: MB/s | Written until the step | After: MB/s |
|---|---|---|---|
| Plain writers at the peak's rate | 665 | 12.6 GB | 403 to 430 |
| Plain writers without a limit | 1,430 to 1,660 | 8.5 GB | 396 to 464 |
| Plain writers that overwrite 1.8 GB | 657 | None in 16 GB | |
| The peak, six runs | 680 to 700 | 8.5 to 14 GB, or none in 11 GB (two runs) | 470 to 550 |
| ISO 20022, two runs | 740 to 760 | About 8.5 GB | 380 to 550 |
| 400,000/s | 1,590 | 13.5 GB | |

**The virtual disk takes new blocks at 1.6 GB/s for 8 to 14 GB, and then at about 420 MB/s.** (On a busier host, the step came after 4 to 5 GB.) Seven nodes need 695. Overwrites are not limited, so the host probably provisions memory for each new block.
Deleting the files, which discards their blocks, restored the rate. In another run it also came back by itself.

In the second of the step, the probe's write went from 3 ms to between 33 and 100, and the log's write from 2 ms to 100 or more. The sleeping probe, the page faults before it and the stolen time showed nothing. Until then, the peak's p99
was 15 to 28 ms in each second, except in the first three after a build. On tmpfs it was 18 ms.

## Our stalls were not longer

From the step on, this is an overload, and the delay grows until the load ends. So a run's p99 tells how early its step came. Fair queuing gives the backlog to the busiest members, who send over 1% of
the entries. Their delay therefore jumps to the rest of the run, and their appends fail at the timeout of 10 s.

To compare the releases at one rate, a preloaded library passed all writes of seven nodes on tmpfs through one simulated queue. Single runs of 8 s on a busy machine, p50 / p99 in ms:

| Simulated disk | 0.7.0 | ab03e22a |
|---|---|---|
| 450 MB/s | 789 / 4,911, and 2,254 failed | 722 / 4,502, and none failed |
| 300 MB/s | 3,637 / 10,002, and 80,134 failed | 4,596 / 10,043, and 163,619 failed. Its warmup was disturbed |

Both wrote at the disk's full rate. Three alternating runs on the real disk, after 16 GB of other data, gave 3,435, 1,490 and 24 ms for 0.7.0, and 17, 868 and 8,163 ms for this version. They had 0, 1 and 0 leader changes
against 0, 3 and 4, which is not explained.

## What follows

- Seven nodes on such a disk can be measured for about 8 GB: 10 s at the peak after its warmup. A node with its own disk writes 100 MB/s, a quarter of the lower rate.
- Writing the space beforehand would hide the step from a benchmark, and no ledger could do that for long.
- With a slow disk, the whole credit of 16 MiB waits in the logs' queues. A commit then took 450 ms in both releases, for small members too.

## Wrong guesses

The step seemed to follow the deletion of a ledger, because only the long rows of a series had it. And 3,772 ms beside 975 looked like a regression, from three samples of a random start.

## Capacity

Before the step, the ledger uses the disk's whole rate. Each pair is plain writers for 5 s, and then the ledger. The host withheld 1 to 7 cores, and all four of these runs reached the step within 4 s.

| Offered | Plain writers, MB/s | The ledger's last whole second before the step, MB/s | Its p99 in ms |
|---|---|---|---|
| 400,000/s | 1,210 to 1,379 | 1,583 | 59 |
| 400,000/s | 1,273 to 1,381 | 1,589 | 48 |
| 500,000/s | 1,184 to 1,425 | 1,872 | 383 |
| 500,000/s | 1,320 to 1,359 | 1,704 | 1,171 |

On the first machine it held 400,000/s for 7 s at 1,590 MB/s, with a p99 of 43 to 59 ms, where plain writers reached 1,430 to 1,660. A node writes 570 bytes per entry of about 500.
