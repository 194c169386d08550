# Large clusters

[Roles](large-cluster-roles.md) have since replaced the fixed groups, the choice of relays and the intervals of this design.

## Problem

31 and 100 nodes should carry 150,000 entries/s with a p99 under 50 ms. With fixed relay groups they did not even carry the
rate on separate machines: 9% to 26% of the appends timed out after 3 s, most of them the busiest member's.

All measured figures are from 4-core virtual machines on shared hosts, whose traffic passes a tunnel in user space. They are
p50 / p99 in ms at the peak, from single runs of 3 to 6 s unless stated. Each table is one cluster. Clusters differ by a factor of
two, and runs on one cluster by about 10%. `docs/performance.md` has the final figures.

## What the machines allow

A program with only the messages, CPU time and writes of a commit, and evenly loaded origins, tried the patterns first.

| Pattern, p50 | 100 nodes | 31 nodes |
|---|---|---|
| Batches directly to all, a block every 10 or 5 ms | 135 to 155 | 53 to 61 |
| At most 2 or 3 blocks without a quorum, and the leader gets each batch last | 114 | 53 |
| Instead of that order, the leader proposes only what 70% of the nodes report holding | 119 | |
| Direct batches, and the leader originates none | 92, with relayed proposals | 50 |
| Relay groups | 105 | 65 |
| Relay groups, and the leader neither originates nor relays | 94 | 52 |
| The same with half the blocks | 78 | 47 |
| The same with proposals through the groups | 82 to 87 | 50 |
| The same with votes gathered per group | 83 | |
| Erasure-coded blocks from the leader | Collapse | |

**The leader's packet rate is the first limit.** A round trip to the leader took 15 to 32 ms, and 3 to 9 ms between other nodes.
Relaying proposals or votes removes that queue and adds a hop of the same cost, so fewer blocks do as well. With almost no payload,
the best pattern still took 61 ms at 100 nodes: no design reaches 50 ms on these machines.

## Designs that were built

| Design | 100 nodes | 31 nodes | 31 nodes, a second cluster |
|---|---|---|---|
| The floor: the first pattern above | 132 / 255 | 82 / 157 | 40 to 46 / 365 |
| A. Fixed relays. A large batch first goes to a pseudorandom node | 1,347, 26% failed | 263, 12% failed | 281, 9% failed |
| B. Small batches directly to all, large ones through one pseudorandom node | 1,078, 34% failed | 225, 10% failed | |
| C. Origins choose their relays, and avoid the leader and nodes without recent votes | 492, 9% failed | 169, 3% failed | 198 / 2,425 |
| D. C, and they avoid nodes that report a high vote latency | | | 116 / 204 and 120 / 220 |
| E. D with batches every 10 ms, blocks every 8 ms at depth 4, and client groups of 20 ms | | | 84 / 140 and 84 / 135 |
| F. E, with batches under 45 KB directly to all | | | 96 / 156 |

E is the product, with intervals that follow the commit latency: fixed ones of that size took the p99 of the simulated LAN from 40 to over
50 ms at 100 nodes with 33 down. In the last column C to F also have a credit target of 500 ms, which ended nearly all failures.
The product derives that target from the time in which the cluster commits 64 MiB, so that it cannot overfill the pools.

**Slow nodes are the second limit, and I had missed it.** A host takes 0.4 to 1.5 cores from about one node in five. A block
waits for its slowest batch, so any such relay delays every round. Missing votes show only the worst of them, because a group enters
or misses a certificate as a whole. The time that a node needs to write a block and sign its vote separates them well: 5 to 10 ms
against 15 to 35. The slowest nodes now send 4 to 17 MB/s, and the others up to 150.

Each change alone, on the second cluster:

| Change | From | To | Kept |
|---|---|---|---|
| Client groups of 20 ms | D | 93 / 153 | As a limit that follows the latency |
| Batches every 10 ms instead of 3 | D | 112 / 229 | Yes |
| Both, and every batch waits half a round delay at the leader | D | 104 / 154 | No |
| Fetching after a tenth of the commit latency | D | 132 / 2,152 | No |
| A lower priority for the payload threads | D | 181 / 2,785 | No |
| Only the leader's own batches wait half a round delay | E | 74 / 137 | Yes |
| Depth 8 | E | 105 / 472 | No |
| Ignoring which votes the certificates have | E | 85 / 235 | No |
| Not using a proposal's certificate before its batches arrive, which D and E did | E | 77 / 117 | Yes |

Waiting for every batch shortened a round from 33 to 18 ms together with the longer intervals, and alone gained nothing (124 / 254). Relayed proposals made no clear
difference at 100 nodes (574 against 492, and 363 against 352 at depth 1), and let a relay hide a proposal, so they were removed.

## Origins behind relays

A recipient knew only which relay had delivered a batch. A faulty node could name another origin, and so make the leader defer that
origin's batches, suppress its acknowledgements, or keep its parked batches waiting.

| Option | Why not, or why |
|---|---|
| The origin signs each batch | Up to 10,000 more verifications a second on every node, where CPU time is the limit. It also needs protection from replays across restarts. Not built |
| An honest relay checks the origin, and recipients keep one account per relay and origin | A faulty node has n accounts, and an origin's batches are spread over several queues. Not built |
| One HMAC per recipient, with keys from the TLS exporter | Chosen: 40 bytes and one short hash per copy. Keys end with their connection, so a window of sequence numbers stops every replay |

Consensus then sees what it sees in a small cluster: one queue per origin, in order. A batch that a node sends in another's name
without a tag, as it does to answer a fetch, is proposed only once a quorum holds it.

## Silent relays

A group used to fetch from the leader whatever its relay dropped, for as long as the relay stayed connected. Proposals now name the
origins, so that the fetches spread over all nodes, and a fetch is all that an origin needs to demote the relay. It needs no new
message and no timer: with trials after a fixed time, 67 origins would each retry 33 relays, and nearly every block would contain one.

Letting each recipient subscribe to a supplier was worked through and not built. It needs no trust in reports, but a supplier
that survives alone in its set would carry five times its share.

**Open: on slow machines this does not always converge.** With 33 silent relays of 100, the measured latency rose to seconds, most of
it before the proposal. The simulation shows the same on `measured` with seed 0 and 31 nodes, of which 6, 7, 8, 12, 16, 18, 19, 22, 24
and 28 run `silent-relay`. I guessed that the origin's offer comes after the leader's gap timeout, but offering sooner did not help.
Nor did turning off the filters for lagging and slow nodes, which a silent relay passes more easily, or offering all batches again to a
new leader. Two suspects remain: a busy origin uses half of each group even if more are silent, and the leader requeues only one
parked batch for each that it takes. The first was [confirmed and partly fixed](bugs/bug-origins-stay-on-silent-relays.md).

## What limits it now

CPU time. A node uses 2.4 of its 4 cores, 1.1 of them for the tunnel and the kernel, and its threads wait for a core longer than they run.
At 31 nodes a batch takes 7 ms over its two hops, and a round 18 ms, of which the two synchronous writes take 6. The leader
needs another 4 from a quorum to the next proposal. The rest is waiting for the next group, batch and block, and shorter waits
cost more CPU time than they save. With `f` nodes down the slowest remaining node sets the latency.

Not tried: choosing the leader by vote latency, and verifying a proposal's certificate while its block is being written.

## One machine

All nodes share one disk, on which a block costs 2n synchronous writes. With the earlier design, 31 nodes at 15,000/s took 64 / 117
at depth 3 and 41 / 81 at depth 1. The default follows separate machines, and `pipeline_depth` in `node.toml` selects another.
