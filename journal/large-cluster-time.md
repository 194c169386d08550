# Where the time goes in large clusters

The questions for separate machines: in which step do the median and the slowest appends of 31 and 100 nodes wait, healthy and with `f` nodes down?
What do the order of a broadcast, a second collector and other intervals gain, each alone? One machine has no network, and its nodes are equally fast.

## Method

106 virtual machines with 8 cores and without AVX-512 served as 100 nodes, and as three groups of 31. The build was f88168b3 with the [trace](time-breakdown.md), without link-time optimization.
Each group ran 4 s at 3,000/s and 4 s at 150,000/s. Figures are in ms, and each cell of 31 nodes is the median of the three groups.
A second cluster, with IFMA and busier hosts, gave the one trace of 100 healthy nodes. At the peak, a tenth of its nodes and one generator could not keep up.

## Time and limit

| | 31 nodes, 3,000/s | 150,000/s | 150,000/s, ten down | 100 nodes, 3,000/s | 150,000/s | 150,000/s, 33 down |
|---|---|---|---|---|---|---|
| p50 / p99 | 21 / 38 | 39 / 120 | 52 / 115, 131 / 650, and one group that could not carry it | 35 / 63 | 90 / 1,066, and 62 / 367 in 56 s of the first cluster | 1,198 / 4,965 |
| The limit | 10 | 10 | 10 | 11 | 11 | 11 |

The limit is seven hops of 1.2 ms, which is half of the least round trip of the median pair, one write of the counter, and four quorums of signatures in series. It has no queue, no batching and no slow machine.
By bytes, a node receives 80 MB/s, and a relay sends up to 150, of the 200 to 550 that a link carries.

## Single appends

The mean of the middle half, and of the slowest 1%. The voter is the one whose vote completed the origin's certificate. Ten down is the group with 131 / 650.

| Step, 31 nodes | 3,000/s | 150,000/s | Its slowest 1%, range of the groups | Ten down | 100 nodes, 3,000/s | 150,000/s |
|---|---|---|---|---|---|---|
| The client queues, groups and signs | 0.3 | 4.4 | 6 to 28 | 12 | 0.7 | 11 |
| Hop to the origin, and its next batch | 2.9 | 5.6 | 10 to 73 | 12 | 3.9 | 10 |
| Hop to the leader, which verifies | 3.0 | 6.2 | 13 to 27 | 4 | 5.4 | 9.7 |
| Wait for a proposal | 2.6 | 3.5 | 3 to 6 | 13 | 5.1 | 7.6 |
| Hop to the voter | 2.3 | 3.1 | 4 to 7 | 9 | 5.0 | 6.7 |
| The last batch, and validation | 0.5 | 2.1 | 7 to 23 | 37 | 0.7 | 24 |
| Log write | 1.0 | 1.9 | 2 to 5 | 9 | 1.2 | 4.9 |
| Wait for the lock, and for the previous vote | 3.1 | 3.8 | 2 | 4 | 6.5 | 2.1 |
| Counter write | 1.1 | 1.6 | 2 to 3 | 5 | 1.4 | 2.7 |
| Hop of the vote, the certificate and the index | 2.2 | 4.5 | 4 to 19 | 14 | 2.8 | 14 |
| The response | 1.5 | 2.8 | 3 to 4 | 5 | 1.7 | 5.6 |
| An answer from another node's batch | 0 | 0 | 5 to 29 | 5 | 0 | 0.5 |

## Phases

When half, 90% and the last of the nodes had finished, as the median over the blocks. The first row counts from a batch's sending, and the others from the proposal's.
A node without a role learns of a commit from a later proposal, and no client waits for it. *Never* means that it fetched the committed block.

| Phase | 31 nodes, 3,000/s | 150,000/s | 100 nodes with 33 down, 150,000/s | Healthy, 3,000/s | 150,000/s |
|---|---|---|---|---|---|
| Batch verified | 2.7, 5.6, 23 | 6.4, 12, 42 | 25, 43, 179 | 2.9, 7.7, 26 | 9.7, 28, 206 |
| Proposal received | 2.1, 3.5, 16 | 2.7, 5.4, 27 | 3.5, 6.3, 37 | 3.5, 6.5, 22 | 4.2, 17, never |
| Log durable | 3.4, 6.1, 38 | 5.8, 13, 80 | 11, 21, 279 | 5.0, 11, 41 | 14, 283, never |
| Locked | 6.6, 8.3, 23 | 8.9, 12, 37 | 62, 64, 107 | 12, 15, 34 | 14, 29, never |
| Voted | 7.9, 11, 58 | 11, 19, 96 | 64, 67, 294 | 14, 21, 61 | 20, 292, never |
| Committed | 16, 18, 39 | 22, 28, 81 | 350, 377, 548 | 30, 34, 54 | 54, 285, never |

## What the machines did

Shares of all eight cores. *Sending* is the ledger's system calls, the interrupts and the tunnel. An idle node waits for the next message.

| 31 nodes | Computing | Sending | Stolen by the host | Idle | Disk busy | Sent MB/s |
|---|---|---|---|---|---|---|
| 3,000/s, the first 90% | 7% | 16% | 5% | 71% | 19% | 5 |
| 150,000/s, the first 90% | 15% | 23% | 6% | 55% | 25% | 90 |
| 150,000/s, the last 10% | 13% | 18% | **36%** | 35% | 40% | 19 |

- **The last ones are slower machines, with less work.** Two nodes of each group were last in over 80% of the phases at the peak. Their hosts withheld a third to a half of their time. A healthy quorum does not wait for them.
- **The slowest 1% wait at one ingress node.** In two groups, over 70% of them had their longest step at a single origin or its generator. The relays added 7 to 23 ms.
- **With `f` down the same two machines set the latency.** Of 67 nodes, 90% had a block on disk after 21 ms, and the last after 279.
- **The busiest resource is one thread.** At 100 nodes and only 3,000/s, the consensus thread of the leader and of each ingress node ran for 62% to 65% of the time, and that of a follower for 35%. That is 5 and 3 ms per block,
  which has two quorums of signatures, and at a node with a role 100 packets.

## Variants

They [took turns every 400 ms](commit-waits.md#variants-that-take-turns-every-400-ms). Each cell is the change of p50 at 3,000/s and at 150,000/s against the neighboring turns, in percent. The standard error is 1 to 1.5 at 31 nodes, and 2 at 100.

| Change, alone | 31 nodes | 100 nodes | Kept |
|---|---|---|---|
| None | +2, -1 | +2, 0 | |
| Broadcasts go to the nodes with roles first, and then by score | -1, +1 | 0, -2 | No |
| The same, slowest relay first | 0, -2 | | No |
| A second collector, which starts its broadcast at the other end | -2, -1 | -4, -3 | No: see below |
| **The leader gets a batch's first copy, and the echo precedes validation** | -3, -2 | -2, -6 | Yes. They were not measured apart |
| Those three together | -3, -2 | -6, -6 | |
| 0.6 times the block interval | **+18, +13** | **+39, +23** | No |
| **1.5 times the block interval** | 0, -5 | | As 2.5 blocks per round, not 4 |
| 0.6 times the batch interval | -2, +1 | | No |
| 1.7 times the batch interval | +4, +3 | +2, +7 | As five batches per latency, not eight: see below |
| A quarter as many relays, the fastest | 0, +2 | | No |

**I had expected the order of a broadcast and the relays to matter, and neither does.** So the order of the IDs does not explain why 100 nodes were slower than with ab03e22a. The number of blocks matters, because each one queues at the threads above.

The second cluster varied only the adaptive part of the block interval, with a standard error of 2 to 5 at 100 nodes:

| Blocks per round | 31 nodes | 100 nodes | 31 nodes with ten down, at 50,000/s |
|---|---|---|---|
| 4 | -1, +1 | +5, +4 | +3 |
| **2.5** | 0, -1 | +1, +4 | +4 |
| 2 | -2, +2 | +3, -2 | -2 |
| 1.5 | +3, +6 | -1, +6 | +13 |
| 2, and 1.5 times the batch interval | +4, +3 | +2, +4 | 0 |
| 2, and a second collector | -4, +3 | -5, 0 | -7 |

With IFMA the optimum is flat from 4 to 2, so 2.5 gains only where processors are the limit. Its wait stays within V1's limit for proposals, whatever a write takes, which 2 does not at 100 nodes.

**A second collector gains 3% to 8% at 3,000/s in all four measurements, and nothing certain at the peak.** It costs every node two more packets per block, which was not measured on one machine, and it needs a rule for judging two collectors. It was not adopted.
The commit "Add the patch with the variants of large clusters" has every variant.

## One machine

31 nodes at 15,000/s changed their leader once or twice in every run. The log of such a run showed a handover: a new leader was compared with the fastest third, and leading itself slows a node. That rule went with the [nominations](nominations.md).
While the host withheld 2 to 7 of the 32 cores, views still changed without any handover. Three alternating runs, each p50 / p99:

| Without handovers | Runs | Leader changes |
|---|---|---|
| Before | 58 / 250, 60 / 1,102, 37 / 843 | 1, 2, 0 |
| 1.5 times the adaptive block interval | 59 / 157, 47 / 94, 38 / 358 | 1, 2, 1 |
| Twice the batch interval | 67 / 716, 43 / 83, 44 / 80 | 1, 0, 0 |
| Both | 45 / 171, 31 / 52, 36 / 64 | 0, 0, 0 |

So fewer batches cost about 3% where each node has its own cores, and keep a cluster stable that lacks them. The simulated 31 slow machines agree: at the peak, their first second had 55 / 94 instead of 69 / 868.

The result, in four alternating runs without link-time optimization. The host withheld up to 5.5 cores, and the processor had no IFMA:

| Build | Runs | Leader changes |
|---|---|---|
| 96e092ba | 107 / 759, 36 / 75, 36 / 68, 48 / 92 | 5, 2, 1, 1. Each run had a handover |
| efd4ff4e, which has other changes too | 29 / 57, 34 / 59, 40 / 68, 31 / 57 | 0, 0, 1, 0. That one was a timeout for a lack of progress |

**The target of 50 ms is missed, and I had wrongly taken the leader changes for most of that p99.** Without them, the p99 of each second is 46 to 74 ms, because the median is 30.

## Silent relays on busy hosts

[The final runs](../docs/reference/performance.md#large-clusters) of a8f0ad45 were far worse with `f` silent relays than earlier ones on quieter hosts, and no older build ran beside them. So a regression is not excluded.
I simulated 31 machines with 8 cores at 90,000/s, without and with the changes above and the [sampling of other nodes](faulty-role-holders.md). The p99 of the fault's worst second was 76, 80 and 189 ms before, and 76, 82 and 379 after.
The changes also raised the simulated healthy median by 3 to 6 ms. Alternating runs on busy hosts would decide it.

## What stands in the way

- **Hops.** Seven of them take 2 to 3 ms each at 31 nodes, and a broadcast to 100 nodes takes 5. The protocol has none to spare, apart from the collector's, without which every node would send and receive a packet per node and block.
- **CPU time, on one machine.** The 31 nodes use 21 of the 32 cores, or two thirds of a core each, so every step waits for one. In a profile with IFMA, 39% of it verified and relayed batches, and 32% was the consensus thread. A third of both was the kernel.
- **The slowest machine, with `f` down.** It must receive and verify every byte. The floor has the same limit, so no choice of relays helps, and shares that follow the relays' queues were not built.
  Only fewer bytes per node would help. [Coded shards](large-cluster-tails.md#f-nodes-down) halved the floor's latency there, and [gained nothing at the median](large-cluster-roles.md#100-nodes) of a healthy cluster.
  They are out of reach because a vote says that the node has validated the whole block, and every node serves reads and rebuilds its index from its own log.
- **Silent relays on machines without spare capacity.** Each origin finds them by itself, and the other relays take their load. In the simulation with 4 cores, fewer packets, and more relays per batch, both left p99 at 2.5 to 2.9 s, with two or three leader changes.

## Did the longer intervals make silent relays worse?

The release's figures with silent relays are far above the earlier ones, from quieter hosts, and no older build ran beside them. A simulation shows no difference. It has 31 nodes on the profile `measured` at 75,000/s, of which ten stop relaying.
With seeds 1 to 3, the worst second's p99 was 50, 153 and 700 ms before these changes, and 58, 315 and 201 ms with them. No append failed, and no leader changed. On separate machines the question stays open.
