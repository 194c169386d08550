# Tails of large clusters

## Problem

With [roles](large-cluster-roles.md), the medians of 31 and 100 nodes were near the floor, and the tails were not. One machine cannot show why: its nodes are equally fast, and share a disk.
The questions for separate machines were: which rule changes the leader of a healthy cluster? Which step of a block makes the slow appends? What collapses with `f` nodes down, and after a pause?

Figures are p50 / p99 in ms, from 8-core virtual machines whose hosts withheld up to 5 of their cores. One group of 31 machines differed from itself by a factor of 2 within
a minute, and by 8 with `f` nodes down. So each finding rests on a trace of every block on every node, and the comparisons of whole builds only confirm it.

## What the traces showed

| Finding | Evidence | Change |
|---|---|---|
| Every leader change of a healthy cluster began with a handover, which went to the next node in turn | Up to six changes in 4 s. The slowest successors then failed to start their views | The leader nominates the fastest node |
| The time from a proposal to a vote ranks badly | All votes wait for one lock, which is sent in the order of the IDs. All eight ingress nodes had an ID under 18, and three of them got proposals 12 to 28 ms late at p99 | Nodes are ranked by the time that they report for their own part of a vote: about 1.3 ms on the best machines, 3 to 5 at the median and 40 on the worst, and steady for seconds |
| With `f` nodes down, the collector lost its role every 250 ms, until the slowest machines had it | Its lock was late because the slowest echo was | It has failed only if the leader completes a lock first, or has one that others lack |
| **A node that lagged by 300 ms offered batches that the others had committed and dropped. All 99 fetched each from it** | At the peak, 66 fetches per offer and 4,000 to 8,000 per second, nearly all to the four slowest nodes. Those then fell seconds behind | A node offers no certified batch, and ignores the first offer of one that it has dropped |
| While commits were slow, every node offered a batch at every scan | 400 to 1,100 broadcasts per second, each answered by all | One offer at a time for batches that are proposed |
| A slow quorum made the leader send four blocks and then wait | Gaps of 6 ms at p50 and 67 ms at p90 | Four blocks per round, evenly, with a depth of 12. At most eight batches per commit latency |

The fourth row was the tail of 100 nodes, and I found it last. I had first blamed the relays, and spent two designs on them.

Each change's own effect, by the quantity that it governs:

| Change | Before | After |
|---|---|---|
| The offers: from a proposal until a quorum of 100 has its batches, at the peak | 19 to 44 / 220 to 727, with 4,400 to 7,700 fetches per second. A noisier cluster | 3.0 to 3.4 / 8 to 9, with 160 to 280 |
| The collector's rule and the ranking: role changes in a run of 31 nodes that loses ten | 43 to 48 | 8 to 20 in the same cluster. 38 to 54 remained where the quorum's slowest machine could not keep up |
| Pacing: from a batch to its block with ten down, beside the time from there to the commit | 41 beside 74 | 55 beside 327, on other machines |
| A slow node waits twice its own vote latency before a fetch: fetches per second of 100 nodes at 3,000/s | 115 | 12 to 29 |

The longer batch interval and the loss reports below have no gain of their own that exceeds the noise.

## Trusting a node's own report

A faulty node can report any latency, and so get a role or the leadership. It could before, by being fast. It loses a role by what others observe, and the leadership by V1.
Faulty leaders could pass the view among themselves before any verdict, so followers accept nominations at intervals that double from 1 s. All references have a rank above `f`.

A new leader is compared with the fastest third for 3 s, and later with one and a half times the median. With one threshold near the median, a quarter of the runs had a handover after their start.

## What did not work

| Option | Result |
|---|---|
| Votes to the leader alone, which sends certificates to the ingress nodes | The only change that kept the simulated profile `measured` stable at the peak (40 / 57 against 200 / 900), where an ingress node's tunnel is the limit. On real machines it added 2 to 3 ms at 3,000/s, and gained nothing at the peak |
| Fetching and reporting a relay only after twice the commit latency | No better in the simulation. On real machines the delay feeds itself, and an overloaded relay keeps its load |
| No suspensions of relays | Better in the simulation, where they move load to slower nodes. Silent relays need them. So a fetch no longer suspends a relay, and a report follows only if no second copy arrives within a fetch delay |
| Suspensions of 32 batches; 8 groups of 31 nodes; only the fastest 55% as relays | No gain, or worse |
| Sorting the relays anew each period | Equal machines then swap ranks, and origins keep meeting silent relays that they have not tried. Similar scores now keep their order |

## `f` nodes down

Every commit then needs the slowest machine. In one trace, 62 of 67 nodes had a block's batches within about 10 ms, and one took 560 ms, because it could not receive the peak.
The floor has the same limit. One run each, on the same machines within a minute:

| At the peak | Healthy | Seconds 3 to 5 with `f` down | The floor, healthy | The floor with `f` down |
|---|---|---|---|---|
| 100 nodes | 33 / 82 | 94 / 157 | 54 / 283 | 355 / 613 |
| 31 nodes, three groups of machines | 27, 34, 25 | 70 / 137, 727 / 3,711, over 1,000 | 24, 44, 27 | 99 / 209, 453 / 851, over 1,000 |

Bytes limit only this case. With a fifth of the bytes, as with coded shards, the floor of 100 nodes with 33 down took 159 / 272 instead of 355 / 613.

## A pause of all nodes

After 3 s at the peak, 230 MB wait in the clients, and the machines commit about twice the peak. So the backlog takes 3 to 4 s. With 100 nodes, the p99 of the entries that arrived
in the following seconds was 3,195, 2,408, 1,671, 1,073, 373 and 87 ms, against 3,408, 2,621, 2,097, 1,507, 635 and 101 ms before. With 31 nodes, one group of machines recovered sooner than before, and one later.

## Result

Alternating runs of 10 s per rate, on the busiest hosts of the five clusters. Only the earlier build, ab03e22a, had link-time optimization. The 31-node runs are of three groups of machines.

| | 3,000/s | 150,000/s | Leader changes |
|---|---|---|---|
| 100 nodes | 32 / 82, 31 / 53, 31 / 67 | 65 / 136, 52 / 92, 52 / 116 | 1, 0, 2 |
| The earlier build | 28 / 41, 27 / 41, 31 / 57 | 50 / 163, 54 / 290, 55 / 92 | 1, 0, 0 |
| 31 nodes | 20 / 37, 17 / 30, 27 / 57 | 49 / 113, 33 / 70, 65 / 205 | 0, 1, 0 |
| The earlier build | 19 / 41, 23 / 53, 26 / 56 | 37 / 84, 48 / 129, 52 / 150 | 1, 4, 6 |

**The healthy medians did not improve, and 100 nodes at 3,000/s were worse.** I do not know why. The old ranking favored low IDs, which get every broadcast first, and that may have been worth
more than I thought. In a quieter cluster, with equal build profiles and single runs of 3 to 5 s, 100 nodes had 25 / 44 and 36 / 83 against 25 / 74 and 41 / 184.

## Open

- Broadcasts should reach the nodes with a role first, and then the others by score.
- On the profile `measured`, a leader of 31 nodes that adds 60 ms stayed for 5 s in two of three seeds, although the proposal limit is now 16 ms lower. Only six nodes have writers, and a sample proves too little of the delay.
- Origins give every relay the same share. Shares that follow each relay's queue would raise the capacity, which shortens the recovery from a pause. The simulated profile `measured` needs them at the peak, with or without silent relays.
- A writer that leaves its node tries a random one, which may be slow. It should try another ingress node first.
- The lock takes 4 to 8 ms longer than the log's write at 100 nodes, most of it in two broadcasts of 99 packets. Two collectors that start at opposite ends would halve one of them.
