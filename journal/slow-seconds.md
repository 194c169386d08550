# The main job at full size, and its slow seconds

## Questions for separate machines

[The earlier tables](time-breakdown.md) come from runs of 10 s on 400 connections. One machine cannot run the peak for longer, because seven nodes share its disk. So, on 4,000 connections for minutes, on a LAN and in three sites:

1. Where does the time outside the nodes go?
2. What delays the slowest 1%, and what happens in the seconds whose p99 is twice the usual one: the ledger's periodic work, TCP, or a machine's pause?
3. What does each change to those causes gain alone, and does it hold in an overload and an outage?
4. What is the p99 of a healthy minute with 31 and with 100 nodes?

## Method

Seven nodes and six generators, each on a virtual machine with 8 cores and IFMA, ran 150,000 appends a second from 400 members with Zipf rates on 4,000 connections. The sites have 3, 2 and 2 nodes, two generators each, and round trips of 3, 10 and 10 ms.
A user-space tunnel carries the traffic, and the machines share their hosts with others. `break_down_time.py` made the tables. Its trace needed three repairs at this size:

- It did not distinguish a member's ten streams.
- Clocks drift apart by up to 3 ms in two minutes, which made the least hop negative and moved 2 ms from one hop to the opposite one. The offset is now interpolated.
- It had no event for the node's reply.

## The table of 09b6eb2c

One run of 120 s on each network, on different machines. Each had 18 million appends, and none failed.

| | LAN | Sites |
|---|---|---|
| p50 / p99 in ms | 42.6 / 113 | 40.8 / 127 |
| **The limit** | **6.2** | **9 / 16** |
| The median second's p99 | 85 | 71 |
| Seconds with p99 under 50; over 100 | 1; 38 | 0; 30 |

The limit is counted [as before](time-breakdown.md#time-and-limit): six times the least hop of the median pair, which was 0.86 ms on the LAN, a counter write of 0.8 ms, and 0.2 ms of signatures and hashes. It has no queue and no batching.
With the 1.5 ms that a hop typically takes on idle machines, it is 11 ms.

| Step, mean in ms | LAN: middle half | Slowest 1% | Sites: middle half | Slowest 1% |
|---|---|---|---|---|
| **The client queues, groups and signs** | **12.3** | **46.7** | **11.2** | **46.8** |
| Wait before a hedge or a move, or an answer from another node's batch | 0 | 16.9 | 0 | 1.3 |
| Hop to the origin, and its next turn | 4.2 | 10.4 | 5.3 | 20.3 |
| The origin verifies and batches | 1.2 | 2.4 | 0.8 | 1.1 |
| Hop to the leader, which verifies | 4.0 | 19.3 | 4.5 | 23.9 |
| Wait for a proposal | 2.5 | 3.0 | 2.3 | 6.6 |
| Hop to the voter | 2.8 | 5.3 | 2.3 | 7.1 |
| The last batch, and validation | 1.3 | 8.9 | 0.6 | 3.8 |
| Log write | 2.4 | 3.3 | 1.3 | 2.4 |
| Wait for the lock, and for the previous vote | 2.6 | 2.6 | 3.4 | 3.8 |
| Counter write | 2.0 | 2.7 | 1.0 | 1.5 |
| Hop of the vote | 2.9 | 12.6 | 4.2 | 6.8 |
| The certificate, or the origin's own copy | 0.2 | 7.2 | 0.2 | 1.0 |
| Index | 0.6 | 2.0 | 0.4 | 0.9 |
| The origin's reply | 0.8 | 2.9 | 0.5 | 1.4 |
| Hop to the client, and its next turn | 3.3 | 9.2 | 3.4 | 30.4 |
| The client verifies | 0.0 | 0.2 | 0.0 | 0.7 |
| **Total** | **42.9** | **155.9** | **41.3** | **160.0** |

When the fourth, the sixth and the last of the seven nodes had finished: the median / p99 in ms over all blocks. The first row counts from a batch's sending, and the others from the proposal's.

| Phase | LAN: half | 90% | Last | Sites: half | 90% | Last |
|---|---|---|---|---|---|---|
| Batch verified | 5.1 / 14 | 7.8 / 24 | 12.7 / 90 | 4.6 / 14 | 7.5 / 18 | 9.6 / 45 |
| Proposal received | 2.3 / 6 | 4.2 / 14 | 7.7 / 53 | 1.9 / 9 | 4.8 / 11 | 6.1 / 30 |
| Block validated | 3.2 / 9 | 5.9 / 28 | 11.9 / 121 | 2.6 / 10 | 5.4 / 13 | 7.2 / 44 |
| Log durable | 4.9 / 13 | 9.1 / 40 | 18.6 / 138 | 3.6 / 11 | 6.6 / 22 | 9.0 / 85 |
| Locked | 6.5 / 16 | 8.2 / 21 | 12.0 / 61 | 6.6 / 17 | 8.6 / 19 | 9.5 / 39 |
| Voted | 8.7 / 21 | 13.4 / 50 | 25.8 / 162 | 7.8 / 18 | 9.9 / 30 | 12.3 / 109 |
| Committed | 13.0 / 34 | 14.9 / 42 | 20.4 / 151 | 12.6 / 25 | 13.9 / 28 | 15.0 / 58 |
| Clients answered | 14.2 / 36 | 16.5 / 46 | 22.7 / 164 | 13.4 / 27 | 14.7 / 30 | 16.0 / 63 |

| Machines | Computing | Sending | Stolen | Idle | Paused | Disk busy | Sent MB/s |
|---|---|---|---|---|---|---|---|
| LAN, five nodes | 12 to 14% | 24 to 26% | 6 to 20% | 42 to 56% | 0 to 2% | 26 to 40% | 55 to 164 |
| LAN, the two that were last in 64% to 71% of each phase | 11 to 14% | 22% | **27%** | 37 to 39% | **5 to 8%** | 39 to 48% | 2 and 56 |
| LAN, the generators | 9 to 15% | 13 to 18% | 2 to 18% | 55 to 74% | 0 to 3% | | 16 |
| Sites, six nodes | 12 to 15% | 22 to 29% | 1 to 10% | 52 to 59% | 0 to 1% | 21 to 36% | 22 to 183 |
| Sites, the node that was last most often | 9% | 20% | **29%** | 42% | **6%** | 39% | 12 |
| Sites, the generators | 10 to 13% | 12 to 17% | 4 to 26% | 47 to 73% | 0 to 7% | | 16 |

[The columns](time-breakdown.md#what-the-machines-did) are as before. No thread of the ledger used more than 36% of a core. The tunnel has one main thread, which used 68% of a core on one busy node.

## The slow seconds

I listed every message, write and reply that took over 35 ms, merged them into episodes per link or machine, and set them beside each quarter of a second that had many appends above 90 ms.

| Cause | Evidence |
|---|---|
| **The client's group interval repeats every stall** | It was the longest step of 37% and 41% of the slowest 1%, with medians of 92 and 66 ms on machines without a pause. The interval follows the commit latency, so the quarter second after a stall is as slow as the stall. Without that step, the runs have 30 / 84 and 29 / 94 |
| **One direction of one link is slow for 200 ms** | About 40 times in 120 s on the LAN, between machines without a pause. Its messages are then 60 to 240 ms late, mostly on the control and the payload connection together. On one link this began at 81.80, 92.00 and 102.21 s. That period of 10.2 s is BBR's: the machines' default congestion control sends four packets per round trip for 200 ms, every 10 s. The ledger's sockets use CUBIC, so it must be the tunnel's connection |
| **A starved leader** | Across sites, the first two leaders lost 2.0 to 3.4 cores each, for 7 and 29 s. Without the group, those 40 s had a median of 35 to 49 ms and a p99 of 99 to 152, and the 80 s after them 22 to 30 and 39 to 51. Each had shed its writers, but led until its proposals were late enough for its followers to time out |
| **A starved generator** | One lost 4.4 to 5.2 cores for 20 s. Its p99 was 137 ms without the group, against 76 to 86 for the others |

Wrong guesses:

- **The ledger's periodic work.** In the two runs, with 20 GB per node and so dozens of new segments, snapshots and flushes, the index took over 35 ms three times, and a reply never. Seven episodes of a slow log on a machine without a pause
  hit one node at a time, at no common period or size, and none made a slow quarter second: an origin answers without its own write.
- **The ledger's TCP connections.** A node retransmitted 3 of its 111,000 segments a second. The congestion windows had 34 to 70 segments of 60 kB, with at most 5 in flight.

## What I tried against those causes

[The group interval](outside-the-nodes.md) and [the waits inside the cluster](cluster-waits.md) have their own entries. For the others, two clusters of 13 machines ran side by side. A ratio is the geometric mean over alternating pairs, with its standard error, for each cluster. **None of these changes was kept.**

| Change, alone | Method | p50 | p99 |
|---|---|---|---|
| An origin fetches a missing batch once `f + 1` nodes have voted for its block | Three pairs of 24 s | 1.02 ± 0.25, 1.20 ± 0.21 | 1.03 ± 0.33, 1.44 ± 0.22 |
| | 54 turns of 1 s each, on other machines | 1.01, 1.00 | 1.00 ± 0.05, 1.03 ± 0.05 |
| The same at the first vote | Three pairs of 24 s | 1.14 ± 0.16, 1.14 ± 0.15 | 1.26 ± 0.20, 1.28 ± 0.22 |
| | 55 turns of 1 s each | 0.99, 1.00 | 1.02 ± 0.06, 1.00 ± 0.06 |
| No hedge or move below 250 ms | Three pairs of 24 s | 1.16 ± 0.24, 0.98 ± 0.13 | 1.26 ± 0.46, **1.71 ± 0.18** |
| A starved node sheds a third of its writers per period, not 16 | Two pairs of 10 s, with a follower that signals stop for 4 of every 9 ms on average | 0.89 ± 0.04, 1.35 ± 0.31 | 1.11 ± 0.10, 1.23 ± 0.54 |
| A starved leader hands over | Two pairs of 10 s, with a leader that is stopped in that way | 0.86 ± 0.05, 0.83 ± 0.04 | 1.05 ± 0.14, 0.81 |
| | Three pairs of 12 s, on slower machines | 1.11 ± 0.15, 0.97 ± 0.11 | 1.32 ± 0.33, 1.11 ± 0.22 |
| The same, only to a faster successor | Four pairs of 12 s in one cluster, on loaded hosts. It handed over in two runs | 1.16 ± 0.10 | 1.26 ± 0.11 |

- **Whole runs cannot resolve less than about 25%.** One program's p50 ranged from 30 to 50 ms within seven minutes on the same machines. Only turns within a run reach 5%.
- **The fetch** (the commit "Fetch an origin's late batches from a voter, in turns") needs no timer, which had been [the earlier attempt's](starved-machines.md#one-slow-connection) weakness. It asks a voter whose own batch for that block has arrived,
  so that link is known to work, and it spends a 32nd of the received bytes at most. It raised the fetched batches from 6 a second to between 33 and 70. At the first vote, the share of appends whose origin waited over 25 ms to validate fell from 0.28% to 0.09% in one cluster, and rose from 0.96% to 1.52% in the other.
  The slow link also delays votes, and the appends behind it are only a part of the slowest 1%.
- **Hedges and moves help.** I had suspected that a move which begins 100 ms into a stall of 200 ms only adds handshakes.
- **Faster shedding** doubled the p99 of the three seconds before the fault in all four pairs. I guess that a node which is slow for a moment then moves hundreds of writers.
- **The handover** used the large clusters' rule with the signal of shedding. It gained when the next node in turn was healthy, but starved machines often came in a row, and one run had four changes. Two timed simulations failed too:
  when all disks slow down, a leader's own latency rises before its peers' reports do, and in an overload the view passed through the three slowest machines.
  The commit "Let the slow leader of a small cluster hand over" therefore requires a successor that was much faster in five periods, and passes both. It gained nothing on real machines, and a test of two slow leaders that is expected to fail passed with it, for a reason that I did not find. Skipping slow successors instead would let false reports pass over honest leaders.

## The final series

1d703373 has format version 3 and the counter's witness, and no change for latency. It alternated with 0.8.0 in runs of 60 s. [The manual](../docs/reference/performance.md#separate-machines) has every run.

The first series ran on 158 machines at once. Hosts withheld 29% to 42% of the main job's generators' time on average, against 3% to 20% in my earlier clusters of 26, and I blamed our own load.
In six runs a generator needed over 5 s to open its streams, which lost the whole comparison with `enclave-only`. So I repeated the main job and the outage on 39 machines.
Their hosts were hardly quieter: they withheld 21% to 25% from the main job's nodes, and 13% to 27% from its generators.

| This version / 0.8.0, in the same round | p50 | p99 | Seconds with p99 under 50 ms |
|---|---|---|---|
| LAN, 39 machines, three pairs | 1.05 ± 0.04 | 0.79 ± 0.17 | 0%, and 1% for 0.8.0 |
| Sites, 39 machines, three pairs | 0.88 ± 0.10 | 0.69 ± 0.26 | None |
| LAN, 158 machines, one pair | 0.98 | 0.94 | None |
| Sites, 158 machines, three pairs | 1.03 ± 0.12 | 0.91 ± 0.27 | None |
| 31 nodes, one pair | 0.93 | 0.14 | None |
| 100 nodes, one pair | 1.20 | 2.08 | None |

The run of 100 nodes had five seconds with a p99 of 459 to 1,262 ms, without a leader change, which I did not trace. In the first series, 1,614 appends timed out after the outage with this version, and none with 0.8.0.
Its p99 stayed near 9.5 s for seven seconds, and two leaders were replaced, for slow commits and slow proposals. In three more pairs none failed, but the longest wait was 9.8 s with this version and 9.3 s with 0.8.0, so both have little slack on such hosts.

### Its table

One traced run of 90 s on each network, in the first series: 58 / 164 ms on the LAN, and 100 / 265 ms across sites. **The difference from the first table is the hosts'.** The least hop on the LAN was 1.28 ms, which makes the limit 8.7 ms.

| Step, mean in ms | LAN: middle half | Slowest 1% | Sites: middle half | Slowest 1% |
|---|---|---|---|---|
| The client queues, groups and signs | 15.9 | 48.6 | 26.2 | 109.4 |
| Wait before a hedge or a move | 0.0 | 0.6 | 0.0 | 1.2 |
| Hop to the origin, and its next turn | 7.7 | 33.6 | 8.7 | 17.2 |
| The origin verifies and batches | 1.3 | 1.8 | 1.4 | 4.7 |
| Hop to the leader, which verifies | 5.6 | 12.1 | 11.6 | 38.0 |
| Wait for a proposal | 3.0 | 3.9 | 4.1 | 6.9 |
| Hop to the voter | 3.3 | 4.7 | 6.2 | 5.9 |
| The last batch, and validation | 1.3 | 7.1 | 2.3 | 17.7 |
| Log write | 2.2 | 2.4 | 5.1 | 9.9 |
| Wait for the lock | 2.6 | 3.3 | 9.9 | 21.0 |
| Wait for the previous vote | 0.5 | 0.8 | 1.9 | 4.7 |
| Counter write | 2.0 | 2.2 | 4.8 | 9.4 |
| Hop of the vote | 3.4 | 11.2 | 8.0 | 17.9 |
| The certificate, or the origin's own copy | 0.2 | 5.9 | 0.4 | 8.8 |
| Index | 0.7 | 1.7 | 0.9 | 2.2 |
| The origin's reply | 0.9 | 2.0 | 1.4 | 3.7 |
| Hop to the client, and its next turn | 8.6 | 51.9 | 8.2 | 27.8 |
| The client verifies | 0.0 | 1.4 | 0.0 | 0.2 |
| Answered from another node's batch | 0.0 | 10.2 | 0.0 | 5.6 |
| Total | 59.3 | 205.3 | 101.2 | 312.4 |

| Phase, median / p99 in ms | LAN: half | 90% | Last | Sites: half | 90% | Last |
|---|---|---|---|---|---|---|
| Batch verified | 5.4 / 16 | 8.4 / 33 | 14.9 / 121 | 9.9 / 30 | 21.2 / 154 | 83.5 / 1183 |
| Proposal received | 2.5 / 8 | 4.8 / 21 | 9.6 / 102 | 6.6 / 19 | 15.6 / skipped | Skipped |
| Block validated | 3.3 / 11 | 6.4 / 48 | 15.0 / 715 | 7.8 / 24 | 25.7 / skipped | Skipped |
| Log durable | 4.9 / 13 | 9.2 / 64 | 22.5 / 816 | 10.5 / 29 | 39.0 / skipped | Skipped |
| Locked | 7.1 / 19 | 9.2 / 31 | 14.5 / 109 | 18.5 / 43 | 29.7 / skipped | Skipped |
| Voted | 9.2 / 23 | 14.1 / 83 | 31.6 / 1488 | 22.7 / 52 | 56.6 / skipped | Skipped |
| Committed | 13.9 / 38 | 16.3 / 60 | 23.8 / 715 | 36.6 / 99 | 53.2 / skipped | Skipped |
| Clients answered | 15.2 / 41 | 18.2 / 66 | 26.8 / 780 | 38.9 / 104 | 57.4 / skipped | Skipped |

| Machines | Computing | Sending | Stolen | Idle | Paused | Disk busy |
|---|---|---|---|---|---|---|
| LAN, five nodes | 12 to 18% | 24 to 31% | 2 to 18% | 44 to 61% | 0 to 2% | 24 to 41% |
| LAN, the two that were most often last | 11% | 21 to 22% | **29 to 30%** | 37 to 39% | 7 to 10% | 40 to 42% |
| LAN, the generators | 8 to 13% | 10 to 20% | **16 to 63%** | 20 to 56% | 1 to 34% | |
| Sites, five nodes | 10 to 13% | 24 to 27% | 14 to 29% | 34 to 49% | 1 to 6% | 34 to 49% |
| Sites, the two that were most often last | 7 to 8% | 10 to 16% | **52 to 62%** | 21 to 24% | 23 to 38% | 43 to 56% |
| Sites, the generators | 7 to 10% | 11 to 16% | **1 to 57%** | 24 to 81% | 0 to 29% | |

On the LAN, the longest step of 77% of the slowest 1% was the group or a client's hop, on a machine that lost about 5 of its 8 cores. Across sites, one node lagged so far that it skipped most phases, and the group was the longest step of 55%.

## What stands in the way

| Target, all missed | Obstacle | Measurement |
|---|---|---|
| p50 within twice the limit, on a LAN | Six hops through a tunnel whose one thread handles every packet, and a group that saves packets | Five of them take 17 ms, against 4.3 at the least. The group takes 12 ms. [A shorter one](outside-the-nodes.md) lengthens the commit, and its best rule gained 8% to 16% but failed a simulated outage. [The intervals inside](cluster-waits.md) are at a flat optimum |
| p99 under 50 ms there, overall and in 95% of the seconds | Starved machines, generators included, and links that stall for 200 ms | With the group's wait subtracted altogether, the first table's LAN run still has a p99 of 84 ms, and each of its 12 periods of 10 s has 50 to 149. No change to the nodes reaches a starved client |
| 0.7 times the p50 and p99 of 0.8.0 across sites. The p99 ratio of 0.69 is within its error of 1 | The same. The group is the only large step that is no hop or write | Removing it at no cost would give 0.71 and 0.74 |
| p50 within 15% of `enclave-only` across sites | The echo round | The wait for the lock is 3.2 of 41 ms, and the fifth vote comes from a slower machine than the fourth. The ratio was last 1.2, and was not measured again |
| p99 under 50 ms with 31 and 100 nodes | Two more hops, for the relay and the collector, on the same hosts | The medians alone were 50 and 47 ms. With a draft of the shorter group on quieter hosts, [31 nodes had 28 / 61 and 32 / 69](cluster-waits.md#after-the-shorter-group-interval) |

What the ledger itself adds to the tail is the group interval's reaction to a stall. A starved leader is the other cause within its reach, but only with a choice of the successor that faulty nodes cannot steer.
