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
