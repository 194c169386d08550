# The fixed cost of a block

## Problem

At 3,000 appends/s a block has six entries, so nearly all of a node's time is the cost of blocks and batches as such. The targets there are a p99 of 6 ms on 2.8 cores for seven nodes, and a third of the device bytes of 0.7.0.
`vote-writes.md` had found no hot spot. This record measures one block, to find what a redesign could remove.

## Method

`benchmarks/measure_block_cost.py` divides each thread's CPU time and wake-ups, the messages and the device's requests by the blocks and nodes. The shares by kind are from `perf record` in another run, which the profiler slowed by a quarter.
A C program timed single operations on the same machine, 1,000 times each with 1 ms of sleep in between, so that caches are as cold as in a node. The machine was a quiet 32-core AMD virtual machine without IFMA, and all nodes share its disk.

## The table of 96e092ba

Single runs of 5 s, without link-time optimization. One node and one block, in µs of CPU time and wake-ups:

| Thread | 3,000/s | Of the cluster's time, by kind | 150,000/s |
|---|---|---|---|
| `consensus` | 1,005; 5.2 | Sending 8%, signatures 3%, waking and being woken 5%, receiving and TLS 4%, other code 19% | 1,451; 5.6 |
| `payload`, three | 444; 5.0 | Signatures 4%, wake-ups 4%, receiving and TLS 2%, other code 6% | 1,873; 6.7 |
| The enclave | 277; 5.4 | Disk and its wake-ups 6%, signing 1% | 332; 5.5 |
| `append` | 236; 1.4 | Sending 4% | 1,074; 1.9 |
| `log-write` | 165; 3.6 | Disk and its wake-ups 6% | 296; 4.8 |
| `committer` | 111; 1.1 | Sending 1% | 646; 1.0 |
| Reads and the rest | 118; 1.4 | | 403; 2.5 |
| **All** | **2,356; 23** | 7.8 cores at 473 blocks a second | **6,075; 28**. 15.1 cores at 356 |
| Messages sent | 17.5: six votes, five echoes, 4.7 batches, one proposal | | 21.6 |
| Requests to the device; bytes | 5.9; 30 KB, of which 4 are entries and 12 the counter | | 7.5; 274 KB |
| p50 / p99 in ms | 5.3 / 7.4 | | 12.8 / 19.1 |

No function outside the kernel has 3%. The limit of the present pattern of messages and writes follows from the single operations, and from estimates for the signatures:

| Operation | CPU time, µs | Per block | Sum |
|---|---|---|---|
| A TCP message to a thread that is awake, both sides. To one that waits, 38 | 18 | 17.5 | 315 |
| A wake-up by a message, the enclave or another thread | 14 to 20 | At least 8 | 140 |
| The log: a write and a flush, 204 µs elapsed | 77 | 1 | 77 |
| The counter: two writes and a flush, 264 µs elapsed | 108 | 1 | 108 |
| Signing; verifying in vector lanes | 12; 10 | 2; 14 | 165 |
| **The limit**, without any code of ours, TLS or clients | | | **805** |

So a block costs 2.9 times its limit. At 473 blocks a second the limit alone is 2.7 cores, which is the whole target.

The critical path, as means in ms:

| Step | 3,000/s | 150,000/s | Limit | What it waits for |
|---|---|---|---|---|
| The client, its group and both of its hops, from p50 | 0.8 | 3.8 | 0.1 | At the peak, the group interval |
| Forming a batch | 0.1 | 0.4 | | |
| From the batch to its validated block | 2.3 | 3.7 | 0.1 | The next proposal for 1.05 and 1.4, the enclave for 0.23 and 0.36, and six hand-offs between threads |
| The log's write | 0.66 | 2.0 | 0.2 | The other six nodes' requests: the virtual disk serves one at a time |
| The counter's write | 0.81 | 1.5 | 0.26 | The same |
| The fifth vote, and the commit | 0.7 | 1.4 | 0.05 | The fifth node's writes |

At 3,000/s the slowest 1% are 2.1 ms slower than the median, and half of that is a whole interval between blocks in place of half of one.

## Bounds from the outside

Which part of the excess is the code's, and which the cold start of each thread? Single runs. The first two columns ran at real-time priority on a machine that was busy with builds, so only their ratio counts.

| Experiment | Busy machine: µs per block and node | Without it | Quiet machine, after the change below: p50 / p99 on cores |
|---|---|---|---|
| The executable's code in huge pages, through a preloaded library | 3,450 | 3,590 | 4.9 / 7.1 on 6.8, against 4.8 / 7.3 on 6.5 |
| Each node and its enclave pinned to one core; to two | 2,680, with a p50 of 10.4 ms against 6.5 | 3,590 | 4.0 / 6.4 on 5.5 with two |
| One payload thread for all peers | 3,120 | 3,590 | |
| No payload thread: the consensus thread reads the batches | 2,720 | 3,590 | |

So sharing a core or a thread pays, and the address translation of the code does not matter. Pinning is left to the operator, because a node cannot know which cores are its own, and needs more of them within a millisecond of a rise.

## Short batches on the consensus thread

A payload connection with little traffic moves to the consensus thread's event loop, with its buffer. That removes five wake-ups of the payload threads, and two hand-offs on the way to the leader's proposal and to each follower's write.
It must not let a peer delay votes (`peer-channels.md`), so it moves back:

- At a frame above 8 KiB, before that is decoded. One turn reads 8 KiB per peer, so it verifies at most twice that.
- When those reads exceed a quarter of the thread's time by 2 ms, in CPU time. Bytes would not bound the work of compressed batches or of invalid signatures, and elapsed time would count a preemption.
- At a backlog in either direction, and while it holds batches of the next epoch.

It returns after 500 ms without any of these. A faulty peer can therefore restore the former design, and otherwise take that quarter. Clusters of 20 nodes or more keep their payload threads: my script gave 31 nodes too little time to open the streams, so the change is not measured there.

One release build with switches ran each row in turn on the quiet machine, for 4 s each, and for 3 s above 3,000/s. p50 / p99 in ms, on the cores of nodes and enclaves:

| Variant | Rate | Runs | Kept |
|---|---|---|---|
| Payload threads, as before | 3,000/s | 5.1 / 7.1 on 7.09, 4.8 / 6.9 on 6.72, 5.0 / 7.1 on 7.14 | |
| The consensus thread, where a follower delays its read by up to 1.5 ms (the commit "Verify short batches on the consensus thread") | | 4.5 / 6.7 on 6.18, 4.5 / 6.7 on 6.14, 4.8 / 7.3 on 6.51 | No |
| By up to 3 ms | | 4.7 / 7.1 on 6.23, 4.7 / 6.9 on 6.08 | No |
| **It reads at once** | | **4.4 / 6.5 on 6.44, 4.1 / 6.1 on 6.10** | Yes: the fastest, with the least code |
| Before; with the delay of 1.5 ms | 10,000/s | 5.5 / 8.0 on 9.51; 5.4 / 8.0 on 8.54 | |
| | 25,000/s | 6.7 / 9.7 on 11.89; 6.6 / 9.8 on 11.37 | |
| | 150,000/s | 11.0 / 16.4 on 14.62; 11.9 / 17.6 on 14.45, 10.6 / 15.5 on 14.77 | The payload threads take as much time as before |

The kept variant has only two runs there. Three further pairs ran at real-time priority beside builds, for 3 s and without link-time optimization: 12.7, 12.3 and 11.5 cores became 10.7, 11.2 and 10.4.
The p50 went from 7.8, 8.1 and 6.7 to 7.0, 6.7 and 7.0. The p99 was 15 to 76 before, and 15 to 29 afterward. The same machine ran two faulty followers at 3,000/s. Other work stalled its disk, so these runs show only that no append failed:

| Behavior | Payload threads | The consensus thread |
|---|---|---|
| `forge-entries` | 7.8 / 16 | 7.0 / 62 |
| `replay-batches` | 8.4 / 25 | 6.6 / 63 |
| `flood-messages` | 13 / 926, 10 / 102, 25 / 661, 11 / 360 | 94 / 1,660, 16 / 855, 11 / 100, 16 / 198 |

**A flood of messages may now cost more at a light load.** It saturates the consensus thread, which then also has the batches. If a quiet machine confirms that, the connections should leave whenever that thread is saturated.

Each of these was added alone to the variant with the delay of 1.5 ms, at 3,000/s:

| Change | Runs | Kept |
|---|---|---|
| Votes go only to the leader and the block's origins (the commit "Send votes only to the leader and the block's origins") | 4.6 / 6.7 on 5.87, 4.4 / 6.7 on 5.77. 15.2 messages in place of 17.6 | No: the mean time from validation to commit rose from 1.9 to 3.0 ms, which readers on the other nodes wait for. At the peak every node is an origin |
| A batch goes to the leader first | 4.5 / 6.6 on 6.26, 4.5 / 6.8 on 6.13 | No gain |
| Up to 1.5 ms between blocks, in place of 2; up to 3 | 4.4 / 6.7 on 7.10; 5.0 / 7.4 on 5.65. Beside 4.8 / 7.3 on 6.51 | No: each gives up one target for the other |
| One code generation unit | The build did not finish in 280 s, beside 174 s for the default | Not measured |

## The table afterward

The mean of the two runs that read at once, beside that of the same rounds' runs with payload threads. Both have link-time optimization, unlike the first table.

| µs per block and node; wake-ups | Before | After |
|---|---|---|
| `consensus` | 877; 5.7 | 1,099; 6.0 |
| `payload` | 397; 5.1 | Under 80 |
| The enclave, `append`, `log-write`, `committer` | 263, 210, 161, 97 | 259, 205, 157, 96 |
| **All**, and as a multiple of the limit | **2,105; 23.8**. 2.6 | **1,920; 19.2**. 2.4 |
| From the batch to its validated block, ms | 2.22 | 1.69 |
| The log's and the counter's write, ms | 0.63 and 0.77 | 0.66 and 0.75 |

## What stands in the way

- **Cores at 3,000/s.** The limit of the present pattern is the whole target, so no tuning of the code meets it. Fewer messages need a collector, which adds a hop to the echoes and another to the votes. On separate machines a hop takes 3.3 ms
  (`time-breakdown.md`), and a node at this rate uses one of its eight cores. Fewer blocks raise the p99.
- **p99.** Of the 6.1 to 6.5 ms, 2 are the interval between blocks, and 1.4 are two writes that take 0.47 on a disk without six other nodes.
- **Bytes.** A third of the bytes of 0.7.0 is about 13 KB per block and node. The counter's three copies alone are 12 KB, and each guards against a rollback.
- **The peak.** This change does nothing there. At 395 blocks a second, the cost of a nearly empty block is about 5.8 of the 14.6 cores. Without all of it, the rest would still exceed the target of 8.6.

Not built: sending a light load's batches through the leader, with its proposal. It would save about three of the 17.5 messages, and would let the leader delay the acknowledgements by which V1 judges it.

## Wrong guesses

- **The consensus thread wakes for each echo and vote.** It is busy for half of the time, so 17 messages and three responses cause five or six wake-ups. The messages themselves are the cost.
- **Delaying a follower's read saves as much here as on a payload thread.** The thread is mostly awake anyway, and the delay puts the verification between the proposal and the log's write.
