# A third of the nodes fail at the peak, and return

## Questions for separate machines

One machine cannot run 31 or 100 nodes at the peak, and the timed simulation at a tenth of the peak failed no append.

1. With 33 of 100 nodes down, what limits the busiest member: its window, its node's credit, a relay, or the slowest machine?
2. When they return, which nodes serve them, what limits each returning node, and what delays the commits?
3. After the changes: does any append fail, is each node current within its absence, and how far does p99 rise, with 7, 31 and 100 nodes?
4. Do an outage and an overload recover in time?

All machines had 8 cores, and shared their hosts with others. The first two series ran a build that logs each node's messages, bytes and state once a second. `f` nodes were killed at the peak on 400 connections, and started 15 s later.

## What the first run showed

One run of 100 nodes with bf10fef6. 1.8 million of 8 million appends failed, and the leader changed 13 times. The hosts withheld 4 to 5 cores from three of the 67 survivors.

| Phase | Finding | Evidence |
|---|---|---|
| The kill | Two survivors were behind, and the quorum now needed them | No commit for 3 s |
| `f` down | **The leader's pacing capped the throughput.** It allowed 2.5 blocks of 8 MiB per round, and a round took a second | 12 to 50 MB/s in 2 to 5 full blocks a second, with 55 MB in every pool. The slowest machine had carried 75 MB/s just before |
| | **Writers left the ingress nodes** during the stall, also for starved machines | All 67 nodes became origins. The busiest member used five nodes in turn, whose credit started at 0.64 MiB, and committed under 1 MB/s of its 11 in most seconds |
| The return | **A transfer of long blocks ignored its buffer** | One node received 870 MB in 4 s, committed 37 MB, and grew to 1,269 MiB. Its consensus thread was at 100%, and 95% of the bytes were fragments |
| | All 33 nodes asked the 34 lowest IDs | The leader sent 262 MB/s instead of 26 |
| | **A node that lacked one committed batch stood still** | 5 s at one height while its pool grew to 196 MB. Nodes that had never been down fell a million entries behind in the same way |
| | Nodes that were behind led views, and their rejoin records ended further ones | Views 18, 21, 24, 27 and 30 had leaders that had just returned |

The first two causes of the second phase have their own entries: [the pacing](quorum-response-time.md), and the writers' routing. The busiest member fails first because members get equal shares of a cluster that is too slow.

Wrong guesses: the busiest writer's window of 4 MiB, which it never filled at that rate; the low priority of the catch-up threads, which used under half a core; the hashing of fragments on the consensus thread,
which took 55% of it at 150 MB/s; and the rate's feedback, which had already been removed.

## Changes

| Change | Gain by itself |
|---|---|
| [One horizon](bugs/bug-transfer-of-long-blocks-ignored-its-buffer.md) limits new and continued items alike | Simulated, 1.6 GB in blocks of 8 MB from 99 unequal peers on a link that needs 8 s: 15.8 s and 446 MiB before, about 10.5 s and 103 MiB after |
| Peers are ranked: those that catch up, the relays, the rest, and last the leader and the collector | See the next table |
| [A backlog of 24 MiB ends the wait for a fetch](bugs/bug-node-that-lacked-a-committed-batch-stood-still.md) | Not measured apart |
| [A node that catches up has no role](bugs/bug-returning-nodes-had-roles-and-ended-views.md), no turn as leader, and ends no further view | Not measured apart. With the pacemaker's probes, a return costs one or two leader changes instead of 13 |

Deleted: the buffer's rule that later items count half, and the permanent ban. Added: the ranking and the backlog's limit. "Catching up" is no new state: it is the existing pause of live traffic, and joins "disconnected" in three rules.

## Options

One run each, on one group of machines per size, with drafts of the new pacing and routing. The runs without any option lost their generators, which had too little time to open their streams.

| Nodes | Option | Current after, in s | Highest p99 of a second: the last 5 s with `f` down; the return |
|---|---|---|---|
| 31 | **Returning nodes serve each other first** | 6 to 17, median 11 | 213; 684, in the second of the leader change |
| 31 | The same, limited to 90 MB/s above the ledger's growth | 14 to 21 | 131; 2,621 |
| 31 | Relays first, with that limit | 10 to 22 | Appends failed while `f` were down; 2,097 |
| 100 | **Returning nodes serve each other first.** One of four generators was lost | 5 to 13, and 19 and 25 on two starved machines | No report. The leader's mean commit took 79 to 93 ms, and then at most 108 |
| 100 | Relays first, with that limit | 11 to 18, and 27 and 33 | No report. 326 to 467 ms, and then at most 621 |

The limit lengthens the time in which the slowest machine is in every quorum, and gained nothing. A node that catches up sends nothing else, and no commit waits for it, so it is the cheapest server.

| Only argued or tried in the unit tests | Why it lost |
|---|---|
| Exactly `f + 1` servers, to spare the leader of seven nodes | 10.2 s instead of 8.4 for blocks of 700 kB. With two nodes down, every commit waits for all five anyway |
| Four servers, and more only without progress | Four faulty peers that trickle would hold all of them |
| A search for slow requests only every 10 ms | It missed the target of one unit test by 1%. The search now shares its work among the peers instead |
| Pages of whole blocks | Release 0.8.0 cannot serve them, and the hashing was not the limit |
| A shorter target for the queue's delay | The pauses of a starved machine alone exceed it, which had ended [the rate's feedback](catch-up.md#what-limits-a-returning-site) |

## The final series

217 machines at once ran release builds of a draft of a40fa890, with the same routing and catch-up, and of bf10fef6, *the earlier build*. **The target is not met.** A node is *current* within 75,000 entries.
Four runs lost their generators, which opened their streams too late, and the generators' reports of 100 nodes were too long to fetch.

| Nodes | Build | Failed appends | Current after, in s | The worst host withheld, while nodes were down |
|---|---|---|---|---|
| 7, absent for 30 s | Earlier | 0 | 8, 11 | 8% to 57% |
| | This | 1,910,031; 12,696 | 11, 11; 10, 11 | 51% to 68%; 36% to 72% |
| 31, for 20 s, and a later outage of 3 s | This | 0; 0; 0 | 11 to 29; 11 to 34; 12 to 21 | |
| 31, for 15 s | Earlier | 13,966 | 11 to 25 | 47% to 58% |
| | This | 0; 100,242 | 7 to 25; 10 to 30 | Second run: 55% to 62% |
| 100, for 15 s | Earlier | Unknown. The ledger lacked about 80,000 | 30 to 45, and four never | 53% to 65% |
| | This | Unknown. The ledger lacked about 1.8, 1.5 and 2.4 million | Median 17, and one never; median 33, and two never; no meaningful figure | 57% to 62%; 58% to 69%; 57% to 81% |

- **The failed appends of seven and 100 nodes are worse than the earlier build's, and I could not separate the builds from the hosts.** The runs with failures had a more starved machine in the quorum, but not by much at 100 nodes.
- In each run of 100 nodes with this build, a survivor was 200,000 to 900,000 entries behind at the kill, against 71,000 with the earlier build, where it had been 371,000 behind 12 s before. In the third, its host withheld 63% to 87%.
  It gained 45,000 entries a second, and nothing committed until the others returned. No protocol that needs that node's vote avoids this, unless a node may vote before it has the earlier blocks.
- The floor with `f` nodes down was 136 / 377 ms on the 100, and about a second or more on both groups of 31. It uses every machine as a relay, and ran at another minute.
- The nodes that took longest to catch up mostly had hosts that withheld 2 to 4 cores.
- `nuvale check` passed on all six generators of one run of 31 nodes, and of one outage of seven. Each needed under 90 s for 7 and 8.5 million entries. The recorded return of seven nodes was among the lost runs.

A last series on 130 machines tried to rank the builds with seven nodes, and to get the missing reports. Its hosts were busier still: they withheld 13% to 31% from the median of seven nodes.

| Nodes, absent for 15 s | Failed appends with this build | With the earlier build |
|---|---|---|
| 7, and two others fail 6 s into the return | 0 | 371,812; 0 |
| The same on other machines | 304,936; 31,068 | 0 |
| 100. Some generators did not finish within 11 s of the load's end | The ledger lacked 1.3, 1.5 and 1.6 million of 7.3 million | Not run |

Of the 33, 18 to 20 were current within their absence, and two to four never: their hosts withheld 3 to 4 cores. The worst host of each second withheld about 60%.
Over both series, seven nodes failed appends in four of five runs with this build, and in one of four with the earlier one. **That may be a regression under a starved quorum.** The next step is a machine that is starved on purpose,
with each change alone: the writers' larger window, the credit that no longer follows the commit rate, the leader's probes, which keep a starved leader, and the backlog's limit of 24 MiB, which starts transfers sooner.

## The comparison of seven nodes

Is a9681353 worse than bf10fef6 when two of seven nodes fail and return at the peak? If so, is the cause in the writers or in the nodes?
Three configurations alternate on the same 7 nodes and 6 generators: the earlier build everywhere, the new build everywhere, and new nodes with the earlier generators.

Each run offered 6.45 million appends at 150,000 a second on 4,000 connections. Two nodes were down from second 6 to 21, and two others from 27 to 35, as in the last series.
All 72 generators reported, and none found a wrong answer. `nuvale check` was not run. Lag and catch-up time come from one sample a second.

| Nodes | Generators | Order | Failed appends | p99, in ms | Leader changes that the generators saw; views entered | Current after, in s: first pair; second pair | Highest lag of the first pair at the second kill, in 1,000 entries | Withheld CPU time: median and worst node; worst generator |
|---|---|---|---|---|---|---|---|---|
| Earlier | Earlier | 1 | 0 | 315 | 5; 5 | 5, 6; 5, 4 | 0 | 21%, 49%; 17% |
| Earlier | Earlier | 6 | 0 | 276 | 2; 2 | 6, 5; 4, 5 | 3 | 21%, 24%; 30% |
| Earlier | Earlier | 8 | 0 | 207 | 3; 6 | 4, 5; 4, 3 | 1 | 12%, 23%; 25% |
| Earlier | Earlier | 10 | 0 | 251 | 2; 2 | 4, 6; 5, 3 | 1 | 18%, 44%; 25% |
| New | Earlier | 3 | 0 | 590 | 3; 4 | 4, 7; 4, 4 | 155 | 19%, 26%; 16% |
| New | Earlier | 5 | 0 | 348 | 2; 2 | 5, 5; 5, 5 | 1 | 22%, 27%; 22% |
| New | Earlier | 7 | 0 | 160 | 3; 6 | 4, 6; 4, 3 | 22 | 13%, 19%; 29% |
| New | Earlier | 12 | 0 | 268 | 4; 5 | 7, 4; 3, 3 | 119 | 12%, 39%; 16% |
| New | New | 2 | 0 | 3,770 | 3; 3 | 7, 8; 5, 4 | 549 | 20%, 29%; 14% |
| New | New | 4 | 0 | 261 | 2; 2 | 6, 5; 4, 3 | 0 | 17%, 24%; 26% |
| New | New | 9 | 0 | 217 | 3; 6 | 5, 6; 4, 3 | 3 | 16%, 46%; 30% |
| New | New | 11 | 0 | 238 | 2; 2 | 6, 6; 5, 3 | 2 | 19%, 31%; 42% |

- **No configuration failed an append, so the regression did not reproduce.** The medians of p99 are 264 ms for the earlier build, 250 ms for the new one, and 308 ms for new nodes with the earlier generators.
- The worst run was the new build's. In run 2, both returning nodes were still behind when the quorum began to need them, by 348,000 and 549,000 entries, and almost nothing committed for 3 s.
- The first pair was current after 5.7 s on average with new nodes, and 5.1 s with the earlier ones. One of them lagged by more than 100,000 entries at the second kill in three of eight runs, against none of four.
  That is too few runs to tell a slower catch-up from the hosts' variation.
- The series does not clear the writers or the admission under a starved quorum: no stall came near the appends' timeout of 10 s. New nodes contain both the new admission and the new consensus, so it does not separate those two either.
  [A later test with a machine that was starved on purpose](starved-quorum.md) found no regression either.

## Open

- A node that cannot sustain the peak lags while all are up, and nothing but its readiness shows that the cluster then tolerates one fault fewer.
- After a lagging node had caught up, commits needed 3 s more. The leader's queries were made cheaper since, and that was not traced again.
- In the timed simulation of 31 slow machines, the return still raises p99 fourfold. Its servers' links are full, and a server has no rule to put its relayed batches before pages.
- Nodes still exceed 1 GiB by up to 14%.
