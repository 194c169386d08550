# Roles in large clusters

[Scores and nominations](large-cluster-tails.md) have since replaced this design's ranking and handover.

## Problem

On separate 8-core machines, 31 nodes took 57 / 102 ms (p50 / p99) at the peak, and 44 / 69 ms even at 3,000/s. So waits and rounds were the limit,
more than bytes. Every node was an origin, so packets forced long intervals, and those followed the latency that they caused. Only the leader
formed certificates.

One machine has one disk and no network, and the simulation was calibrated on 4-core machines. The questions for separate machines were: what do
ingress nodes, a collector and constant intervals gain at 31 and 100 nodes, each alone? Do bytes limit 100 nodes? Do faults at that size fail appends?

Figures are p50 / p99 in ms, from separate 8-core virtual machines unless they are marked as simulated. Their hosts withheld between a tenth and half of the
CPU time, and over two thirds on single machines, so compare only within one table. Builds had no link-time optimization, apart from the earlier design's.
The *floor* is a program with only the messages, CPU time and writes of a commit. Its roles are fixed, on the machines that were fastest at the start.

## Design

[The manual](../docs/internals/liveness.md#large-clusters) has the rules. The leader assigns the roles, because it alone times every node's vote against
its own clock, and because nodes need no agreement protocol to follow it. A role changes only routing, so a faulty leader gains only delay by it.
Deriving roles on every node from certificates was not built: nodes see different certificates, and a certificate says only who was not last.

The design removed these rules: intervals that follow the latency, a relay's wait for a second batch, the delay of the leader's own batches, offers of
unproposed batches, the longer gap timeout, and three filters by which each origin chose its relays.

## 31 nodes: the leader's machine decides

Two runs of each variant, of 2 to 2.5 s per rate, with 8 ingress nodes and 4 fixed groups. The last column is the leader's time for its log and counter at the peak, where the median node took 5 to 10 ms.

| Variant | 3,000/s | 150,000/s | The leader |
|---|---|---|---|
| The earlier design, one run | 45 / 79 | 118 / 290 | |
| Roles, with two-round commits | 41 / 64, 68 / 169 | 78 / 129, 62 / 107 | Changed in both runs |
| Roles and echoes | 40 / 92, 20 / 47 | 91 / 187, 38 / 159 | 47, 9 |
| The same, with the leader as the collector | 31 / 57, 22 / 50 | 51 / 184, 37 / 59 | 9, and 30 then 4 |
| No ingress nodes | 24 / 64, 22 / 44 | 59 / 227, 41 / 101 | Changed to a fast one in both runs |
| 4 ingress nodes | 29 / 75, 31 / 63 | 55 / 94, 69 / 148 | 20, 34 |
| 6 groups | 19 / 29, 30 / 55 | 41 / 187, 59 / 606 | 4, 9 |
| The floor | 23 / 182, 23 / 57 | 269 / 988, 199 / 1,000 | |

**I had expected the settings to matter, and none shows through the leader's speed.** At this size, neither the collector nor the ingress nodes have a measured gain.
A slow leader stayed within V1, and its own measurements could not show it: its delay is in every node's latency. Followers therefore report their
own vote latency, and a leader well above the median hands over. Followers could instead skip the nodes that the last leader had called slow, but a faulty leader would then choose its successor.

## 100 nodes

One cluster on a quieter day, with the handover. Runs of 1.5 to 2.5 s per rate. The reference has 6 ingress nodes, 7 groups, a batch every 5 ms and a block every 8 ms.

| Variant | 3,000/s | 150,000/s |
|---|---|---|
| The earlier design | 46 / 92 | 74 / 112 |
| The reference | 23 / 51, 22 / 47 | 32 / 91, 33 / 117 |
| The leader as the collector | 42 / 95 | 74 / 473 |
| **8 ingress nodes and 10 groups** | 22 / 42 | 38 / 68 |
| 12 groups, a block every 10 ms | 24 / 41 | 37 / 63 |
| 4 ingress nodes | 24 / 40, 22 / 54 | |
| The same with batches every 3 ms and blocks every 5 ms | 23 / 39, 25 / 46 | |
| The same with blocks every 12 ms | 25 / 37 | |
| 2 ingress nodes, batches every 2.5 ms | 19 / 37 | |
| The floor | 25 / 61, 27 / 52 | 39 / 139, 47 / 230 |
| The floor with coded shards | | 44 / 67, 41 / 98 |

The collector halves the latency here: with both broadcasts, the leader made 24,000 socket writes a second. The intervals are flat over a factor of two, so constants suffice.

**Bytes do not set the median.** The peak adds 10 ms to it. With coded shards, an origin sends the leader its batch and every other node a 34th of it, and pays 3 ns per byte
for the code. That gained nothing at p50, because an origin then sends 99 packets per batch. It cut p99 by half, because no slow relay remains.

## Relays

All simulated: 31 nodes on `measured` with 8 cores at the peak, where a node's tunnel is near its limit. The figures are of the last second, for three seeds.

| Step | Result |
|---|---|
| The earlier design, one seed | 121 / 453 |
| Roles with the fixed groups, one seed | 502 / 1,524. One group had only slow nodes left to relay |
| Groups that are dealt from the leader's ranking, with echoes and 4 ingress nodes | 522 / 1,720, 619 / 1,458, 391 / 2,048 |
| At most a third of the relays are suspended | 404 / 1,647, 198 / 1,532, 297 / 1,188 |
| Later fetches while fetched batches arrive twice | 141 / 983, 375 / 1,901, 168 / 518 |
| 6 ingress nodes and 5 groups | 114 / 528, 133 / 1,720, 48 / 144 |
| Suspended relays are left out before the groups are formed, and a congested node fetches only without progress | 42 / 63, 195 / 375, 46 / 108 |

A late batch was fetched from its origin, then from the leader, and still arrived from its relay. That tripled the traffic of whichever node was already behind.
My first suspension rule made it worse: under congestion it suspended every relay, and then sent everything to the one whose suspension ended first.

Ten silent relays at 75,000/s gave a p99 of up to 133 ms before the last step, and 46 ms after it. Ten slow ones gave 181 and 45 ms.

## Result

Separate 8-core machines, at e85e4503 without link-time optimization, beside the release build of 3be7fd95 and the floor. The product ran three times for 10 s per rate, with
400 members and no reads. The earlier build ran once for 2 to 2.5 s per rate, and the floor twice for 3 s. No append failed, in the fault runs either.

| | 3,000/s | 150,000/s |
|---|---|---|
| 31 nodes | 12.6 / 24, 12.4 / 104, 13.4 / 23 | 20.9 / 42, 21.0 / 35, 21.8 / 41 |
| The earlier build | 23.7 / 41 | 41.4 / 66 |
| The floor's p50 | 36.6, 22.3, and 15.5 before its machines were ranked | 17.5, 26.6 |
| 100 nodes | 22.2 / 54, 23.5 / 47, 21.7 / 44 | 32.7 / 120, 34.6 / 83, 32.0 / 66 |
| The earlier build | 47.8 / 76 | 75.3 / 120 |
| The floor's p50 | 23.1, 22.3 | 34.6, 36.9 |

In one run of 2 s per rate, 100 nodes had a p99 of 48, 67, 49, 47, 49 and 52 ms at 10,000, 25,000, 50,000, 75,000, 100,000 and 125,000/s.

Faults at the peak, one run each. The columns are the first second, and seconds 3 to 5.

| Fault | 31 nodes | | 100 nodes | |
|---|---|---|---|---|
| `f` killed | 257 / 614 | 42 / 99 | 531 / 3,310 | 237 / 1,469 |
| `f` paused | 66 / 424 | 36 / 58 | | |
| `f` silent relays | 26 / 53 | 22 / 35 | 70 / 261 | 46 / 176 |
| `f` slow relays | 23 / 43 | 23 / 60 | | |
| `f` nodes equivocate | 54 / 189 | 30 / 55 | | |
| All paused for 3 s: seconds 5 and 6 after it | | 47 / 887 | | 100 / 1,120 |

Simulated, 31 nodes at 3,000/s: a killed collector raises that second's p99 from 26 to 27 ms, a paused one to 36 ms, and a paused ingress node to 83 ms.

## Open

- With `f` nodes down, every commit waits for the slowest machine. In another cluster, whose hosts withheld half of the CPU time, own batches then took 1 to 2 s.
- The healthy runs of 31 nodes had two or three leader changes each. Whether all were handovers was not examined, nor whether one caused the p99 of 104 ms.
- In the simulation, a leader of 31 nodes that delays batches by up to 60 ms raises p50 from 23 to 58 ms, and is not replaced.
- Below 20 nodes the intervals still follow the latency. With 7 simulated nodes, constants of 0.5 and 1 ms were equal on a LAN, and gave 11.2 / 26 against 12.4 / 31 in three sites. They were not measured where CPU time is the limit.
- Opening a stream took a client about 60 ms of one thread at 100 nodes.
