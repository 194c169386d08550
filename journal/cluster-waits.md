# The waits between a batch and its commit

## Problem

With 4,000 connections at 150,000/s, seven separate machines take 14 to 17 ms from a batch to its commit, where four quiet hops and a counter write need 7.
The intervals between batches and between blocks follow the latency, although a node uses 2 of its 8 cores, and half of a machine's busy time is spent per packet outside the process.

## Questions for separate machines

One machine has no hops and no slow connection. On seven machines at 150,000/s and 4,000 connections: what do shorter intervals, an earlier echo, fewer pure ACKs and larger
socket buffers gain, each alone? Is a late batch held by its socket's window, or by the path? Which of the gains hold across three sites, and with 31 nodes?

## Method

Virtual machines with 8 cores and a user-space tunnel, with six generators per ledger. A disposable build chose a level for each of up to nine settings every 400 to 1,000 ms, by a hash of the wall clock and the setting's name.
The settings vary independently, so every turn measures all of them. [One variant per turn](commit-waits.md#variants-that-take-turns-every-400-ms) would need several times as long for the same error.
Each turn's percentile, from one entry in 128 and without the turn's first quarter, was compared with the eight turns around it, and a robust regression of the logarithms gave each level's effect.

A cell is the change of the appends' p50 in percent, with its standard error. An effect is the average over the other settings' levels. A turn does not show what a change does after seconds, so candidates also ran in whole runs.
The commit "Add the patches with the variants of the waits inside a cluster" has every variant.

| Series | Nodes | Duration | p50 / p99 of the whole run, ms | Batch to commit, p50 |
|---|---|---|---|---|
| LAN | 7 | 160 s | 31 / 95 | 14 |
| Sites, with round trips of 3, 10 and 10 ms | 7 | 130 s | 38 / 97 | 18 |
| Loaded LAN, on overloaded hosts | 7 | Twice 200 s | 64 / 251 and 66 / 214 | 33 and 34 |
| Large | 31 | 200 and 150 s | 43 / 88 and 40 / 74 | 20 and 20 |

## Where the time goes

Medians in ms, from a trace of every batch and block. The two runs of seven nodes had the same machines, four minutes apart. In the first, one host withheld 57% of its node's time.

| Step | Seven nodes, first run | Second run | 31 nodes | Limit |
|---|---|---|---|---|
| The batch's hop to the leader | 2.3 | 1.7 | 2.6 | 0.6 |
| The leader verifies the members' signatures, and hands the batch to its consensus thread | 0.2 | 0.2 | 0.6 | 0.1 |
| Half of the interval between proposals | 1.5 | 1.2 | 3.0 | 0 |
| The proposal's signature | 0.2 | 0.2 | Not traced | 0.1 |
| The proposal's hop | 2.2 | 1.5 | 2.5 | 0.6 |
| From its arrival to the lock: the echo's signature, and one hop, or two with a collector | 3.1 | 2.1 | 5.9 | 0.7 |
| - Meanwhile: the last batch and the validation; the log's write | 0.6; 1.1 | 0.5; 0.8 | 1.6; not traced | |
| The counter's write | 1.0 | 0.7 | 1.1 | 0.4 |
| From a node's own vote to its commit | 2.7 | 1.9 | 4.7 | 0.6 |

The limit has the fastest 1% of these hops. **Four hops are three quarters of the time, and computing is under a tenth.** The batch interval is not in this table, because an entry spends it in the client's socket.
It was 3.5 to 5 ms, and not the 2 ms that I had assumed: the suggested group interval, which was about 18 ms, had raised it to its maximum.

## TCP

| Suspect | Measurement | Result |
|---|---|---|
| The receive window, or the send buffer | In 55 s, the connections that I read were limited by the window for 20 ms in all, and never by the buffer. The kernel had grown the receive buffers to 2 to 8 MB | No cause. The second run above had fixed buffers of 4 MB, but also faster hosts, so it shows no gain |
| The congestion window | 17 to 42 segments of 60 KB, for batches of 15 to 63 KB. The sockets already use CUBIC, which does not pace | No cause |
| A batch's hop has a longer tail than a proposal's | p99 of a batch to a follower, a proposal and a vote: 36, 32 and 33 ms in the first run, and 18, 17 and 17 in the second | **It does not, between the same machines.** When a connection's batches were late, the votes on the other connection of that pair mostly were too. The path stalls, or the recipient's machine |
| One slow path to the leader | 0.2% of the bytes took over 50 ms to the leader, in both runs. Through another node, 0.01% and 0.1% would have | Too few for the p99, so no second route was built |
| Pure ACKs | 14% to 24% of the peer connections' segments | Turning `TCP_QUICKACK` off before each read: -0.3 ± 1.0 and +0.7 ± 0.7. Turning it on, as a bound on their price: +1.0 ± 1.5 |

## Seven nodes

| Change, alone | LAN | Sites | Loaded LAN |
|---|---|---|---|
| A batch every 3 ms | -1.2 ± 1.4 | -2.4 ± 1.0 | |
| **Every 2 ms** | | | **-5.7 ± 2.0** |
| Every 1.5 ms, or 1.4 on the loaded LAN | -3.9 ± 1.4 | -4.7 ± 0.9 | -0.7 ± 2.0 |
| Every 1 ms, or 0.9 | -4.9 ± 1.4 | -3.7 ± 1.0 | +1.8 ± 2.0, and +12 ± 4 at p99 |
| With a batch every 1 ms, the followers' copies leave in one write after 0.8 ms; after 1.8 ms | | | -3.1 ± 1.6; -2.9 ± 1.6 |
| A block every 3 ms, with no wait for the leader's disk | +1.4 ± 1.4 | +1.1 ± 0.9 | |
| Every 2 ms | +2.5 ± 1.4 | +0.5 ± 1.0 | |
| Every 1.2 ms | **+6.2 ± 1.4** | **+3.7 ± 1.0** | |
| The echo's request precedes the validation | -0.7 ± 1.0 | -0.2 ± 0.7 | -0.7 ± 1.5, +2.0 ± 1.3 |
| The leader gets a batch's first copy | -1.6 ± 1.0 | +0.1 ± 0.7 | -1.8 ± 1.4, +2.2 ± 1.3 |
| Followers read and verify batches at once | +1.1 ± 1.0 | 0.0 ± 0.7 | +1.0 ± 1.5, +2.8 ± 1.3 |
| A vote's request precedes the next block's validation | +0.1 ± 1.0 | -0.1 ± 0.7 | +1.9 ± 1.3 |
| The consensus thread polls for up to 0.4 ms while the enclave signs a proposal or an echo | -2.2 ± 1.0 | -0.9 ± 0.7 | +0.1 ± 1.5, +2.1 ± 1.3 |
| And for up to 1.5 ms while it writes the counter | | | +0.3 ± 1.5 |
| A missing batch is fetched after 5 ms, whatever the link's state | -0.4 ± 1.0 | -0.5 ± 0.7 | |

- **More blocks are slower, even on quiet hosts.** At 1.2 ms a batch reaches its validated block 2% to 6% sooner, and the commit follows 18% later. I did not separate the packets from the queues at the log and the counter.
- **Verifying earlier only moves the wait.** A follower's block is validated up to 6% sooner, and then waits longer for its lock.
- **Writing the followers' copies together** returns what the 1 ms had cost on loaded hosts, and no more than a plain interval of 2 ms does. It needs a timer and a second rule.
- **Wrong guesses.** After the first series I had written the earlier echo, the leader's first copy and a limit of 1.5 ms, because their signs were right. Over four series the first two gain nothing.
  The limit of 1.5 ms gains nothing on loaded hosts, and with all three, one of the eight simulated seeds with nearly full links had a p50 of 861 ms instead of about 250.

## 31 nodes

| Change, alone | Large | Its p99 |
|---|---|---|
| An ingress node sends a batch every 4 ms; every 2.5 ms. The rule gave about 6 | -1.3 ± 0.9; -3.8 ± 0.9 | -1.3 ± 1.9; -3.5 ± 2.0 |
| 1.8 blocks per round of votes, not 2.5; 3.5 | -2.4 ± 0.9; +3.6 ± 1.0 | -1.7 ± 1.9; +5.4 ± 2.1 |
| Votes go only to the leader, which sends the certificate to the ingress nodes | -4.3 ± 0.8, -0.8 ± 0.7 | -6.4 ± 1.6, -3.3 ± 1.8 |
| A relay forwards the batches of one read in one write | -1.2 ± 0.7 | +0.1 ± 1.6 |
| With a batch every 2 ms, the relays' copies leave in one write after 1.5 ms; after 3.5 ms | +0.4 ± 0.8; +5.4 ± 0.8 | -1.0 ± 2.1; +6.8 ± 2.3 |
| Followers read at once | -0.1 ± 0.8, -0.5 ± 0.6 | -0.9 ± 1.7, -1.0 ± 1.8 |
| The consensus thread polls while the enclave signs | -0.5 ± 0.8, -0.4 ± 0.7 | -2.4 ± 1.6, -1.2 ± 1.8 |
| A vote's request precedes the next validation | -0.7 ± 0.8, -0.7 ± 0.7 | +1.1 ± 1.6, -1.2 ± 1.8 |

**At an ingress node, the 4,500 votes a second cost about as much as a hop.** Without them its batches reach their validated block 12% to 14% sooner, which pays for the certificate's hop.
So I did not build echoes to all nodes, which would save the collector's hop for twice as many packets.

## After the shorter group interval

A draft of [the group interval that follows the idle time](outside-the-nodes.md) was the base of a third cluster, whose ledgers also had [the counter's witness](counter-witness.md). With it, batches already leave every 2 ms.
Seven nodes ran twice for 230 s, with 24 / 82 and 25 / 72 ms. 31 nodes ran twice for 110 s with six ingress nodes, with 28 / 61 and 32 / 69, and once with ten, with 30 / 83.

| Change, alone | Seven nodes | 31 nodes | With ten ingress nodes |
|---|---|---|---|
| At most 2 ms between batches, whatever the group interval | +1.2 ± 0.7, -0.3 ± 1.2 | | |
| At most 1.4 ms | -1.6 ± 0.7 | | |
| Eight batches per latency, not five | | -1.5 ± 1.0 | +0.4 ± 1.3 |
| A block every 4 ms; every 5.5 ms | +0.6 ± 0.7; +3.1 ± 0.7 | | |
| **2.5 blocks per round of votes, as in large clusters, at least 2 ms apart, and no wait for the leader's disk**; 1.8 | **-3.9 ± 1.3**; -0.5 ± 1.4 | | |
| 2 blocks per round, not 2.5 | | -0.6 ± 1.0 | -2.5 ± 1.3 |
| Votes only to the leader | | +1.6 ± 1.0 | +1.6 ± 1.3 |
| A relay forwards the batches of one read in one write | | +1.7 ± 1.0 | +1.0 ± 1.3 |
| No write of the witness, as a bound | -1.8 ± 0.6, -0.6 ± 1.1 | -1.2 ± 1.0 | +1.2 ± 1.3 |

Two ledgers of seven nodes ran six alternating rounds of 15 s each. Cells are each run's p50 / p99 in ms, and the paired ratio of the p50. No append failed.

| Variant | First ledger | Second ledger |
|---|---|---|
| The draft | 27 / 68, 22 / 48, 26 / 53, 32 / 103, 25 / 90, 23 / 76 | 23 / 45, 23 / 56, 26 / 61, 24 / 84, 26 / 61, 26 / 138 |
| At most 2 ms between batches | 29 / 68, 22 / 47, 25 / 48, 28 / 82, 25 / 52, 25 / 68. 1.00 ± 0.03 | 38 / 94, 27 / 64, 27 / 60, 22 / 74, 28 / 68, 28 / 68. 1.14 ± 0.08 |
| The leader's share of the writers is zero | 23 / 51, 24 / 90, 25 / 57, 29 / 77, 22 / 50, 28 / 83. 0.97 ± 0.06 | 31 / 92, 42 / 147, 24 / 53, 26 / 93, 29 / 105, 31 / 95. 1.23 ± 0.09 |

In one run each on loaded hosts, the limit of 2 ms did no harm. A rise to 750,000/s failed 0.7 million appends with it, and 2.4 million without. Outages of three and of all nodes failed none in either.

## Decision

**Nothing was changed.** The one clear gain, 4% to 6% from more frequent batches, comes with the shorter group interval. The batch interval exceeds 2 ms only together with that interval, so it follows whatever that follows.
The gains at 31 nodes from the votes' routing and from a relay's single write did not recur. Fewer blocks and more batches gain up to 3% there, and were not tried with 100 nodes. Two blocks per round exceed a limit of V1 at that size,
and eight batches per latency [made 31 nodes on one machine unstable](large-cluster-time.md#one-machine).

**The pacing of large clusters is the one open lead at seven nodes.** It would replace the quarter of the latency and the wait for the leader's disk, so all sizes would share one rule. Its 3.9% are from one series on a LAN,
and the best of about 60 comparisons. It has not run across sites, where a round is long without any load, nor under a light load, in whole runs, in an overload or in an outage.

## What stands in the way

- **Hops, and not waits.** A hop takes 1.5 to 2.5 ms at the median, where its fastest 1% take 0.5. The protocol has four between a batch and its commit, and five with a collector.
- **Each interval is at a flat optimum.** A shorter one saves its half, and loses as much in the steps that follow. The tunnel's single thread is busy for 50% to 70% of the time, although the machine is half idle.
- **Hand-offs between threads are small.** The enclave's round trip takes 0.2 ms with both wake-ups, and a batch needs as much from its socket to the consensus thread, with its verification.
- **The tail is the path and the host.** No socket's setting reaches either.
