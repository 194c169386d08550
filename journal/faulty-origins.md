# Why writers stayed on a faulty origin for seconds

## Problem

Three faults at the peak had a p99 of seconds: two slow disks, two leaders that repackage batches, and two followers that withhold batches on slow machines.
The guesses were that a slow node's credit is too large, and that the backlog of two faulty leaders drains slowly. Both were wrong.
In the simulated second after those leaders, p50 was 7 ms and p99 1,262 ms: the cluster was idle enough, and a few writers were still on the two faulty nodes.

## Where the slowest 1% spent its time

From a trace of every writer's hedges, receipts and moves in the timed simulator. The limit is what the design needs: the hedge delay and two commits, after the last faulty leader.

| Fault | Typical append | Slowest writer | It waited for | Limit |
|---|---|---|---|---|
| Withheld batches, `measured` at 105,000/s | 35 ms | 2,701 ms | Its faulty node, which committed one submission per 40 to 190 ms. Each receipt ended the stall, so it hedged almost never. The rule for growing lag required one more latency to pass, and the latency grew as fast as time | 150 ms |
| The same on `lan`, a process per member | 7 ms | 1,020 ms | A standby on the other faulty node, for 250 to 300 ms. Each late receipt restarted the choice, which gave the same node | 40 ms |
| Repackaging leaders, `lan` | 7 ms | 2,384 ms | The two verdicts, 450 and 280 ms. Then 900 ms for a timer that was set while the stall had raised the hedge delay. Then 1,040 ms for a standby on the other faulty node, which had replaced an honest one | 490 ms |
| The same, a writer with a backlog | | 1,927 ms | 1,450 ms of debt for one hedge of 250 kB, although that hedge had won | 490 ms |
| Slow disks, `lan` | 8 ms | 43 ms for the busiest | The hedge delay and two queries. Such a node answers in time until 64 MiB wait for its log. The modeled disk then stalls for a second, so the writers leave | 35 ms |

No machine was busy in these waits. A real slow disk completes smaller writes, so its node trickles receipts like the first row's.

## Design

One idea covers the first two rows: **a late receipt is no progress.**

| Change | Rule |
|---|---|
| Late receipts | An overdue writer stays overdue, and hedges one submission after another, until a receipt arrives within the hedge delay that made it overdue |
| Growing lag | A node loses its writers after 100 ms of late receipts. The wait for one more latency is deleted |
| Two standbys | The previous standby stays open. With a faulty current node, one of any two is honest at seven nodes |
| Stale timer | A stalled writer reads the latency limit again every 100 ms |
| Debt | A won hedge or a move cancels it. A long backlog may move once a second node's latency is known |
| Severe delay | V1 counts slow time threefold above four times the limit. The repackaging leader evades the rule for offered batches by changing each one's effect, and now lasts no longer than a leader that omits one |

## What each change gains

Simulated, one run per cell: the p99 in ms of the first and second second after the fault. "Separate" gives each member its own process. The build lacked the cancellation by a won hedge.

| Design | Repackaging, seed 0 | Seed 1 | Seed 0, separate | Withheld, `measured` | Withheld, `lan`, separate |
|---|---|---|---|---|---|
| Before | 1,901, 1,262 | | 2,212, 1,688 | 2,441, 1,606 | 885, 18 |
| **All changes** | 602, 10 | 565, 10 | 428, 10 | 266, 59 | 97, 10 |
| Without late receipts | 618, 10 | 1,909, 1,057 | 504, 11 | 301, 58 | 322, 10 |
| Also without two standbys | | 1,909, 1,057 | | | 680, 10 |
| Without two standbys | 598, 10 | | 428, 10 | 261, 63 | |
| Without growing lag | 664, 10 | | 430, 10 | 289, 55 | |
| Without stale timer | 598, 10 | | 428, 10 | 305, 57 | |
| Without debt | 602, 10 | | 1,606, 909 | 266, 59 | 97, 10 |
| Without severe delay | 1,073, 173 | | 913, 177 | 266, 59 | |

The rules for late receipts and for growing lag each suffice for a trickle of this speed. Only the first works within the hedge delay, and only the second if receipts are more frequent than that.
The stale timer matters only for a writer that becomes stalled just after a stall of the cluster, which these runs do not show.

## Real processes

A quiet 32-core machine at the peak, without link-time optimization. Three alternating runs of one build, in which a variable switched the changes off. No append failed.
Each cell has the highest p99 in ms of the seconds from 1 s after the fault.

| Fault | Without the changes | With them |
|---|---|---|
| `leaders:repackage-batches` | 1,098, 1,032, 532 | 18, 27, 24 |
| `followers:slow-disk` | 83, 25, 28 | 22, 29, 26 |
| `followers:withhold-batches` | Not run | 20, 17, 18 |

So slow disks on this machine usually met the target before, and only the worst run shows a gain. The 1.6 s came from separate machines, whose hedge delay exceeds the
interval of a slow node's receipts. That it had the cause of the withheld batches is an inference: those machines were not measured again. Ten runs without a fault had no leader change, and no second above 28 ms.

## Costs

After a stall, a writer can send one more hedge. On `measured` at the peak, all processors were ten times slower for 200 ms, with seven seeds. The median p99 of the second second rose from 101 to 153 ms,
and the highest fell from 893 to 322 ms. The third second's fell from 82 to 72 ms. An eighth seed has two machines below the peak's needs, and has seconds of 250 to 1,400 ms with every variant.

The threefold weight changed no leader change and no latency in eight runs of 7 nodes on `measured`, half of them with that slowdown, nor in three healthy runs of 31 nodes.

## Full links

These rules overloaded honest links. Seven real nodes had links of 20 Mbit/s with a delay of 40 ms, and 40 members appended 2,000 entries a second. The median p50 of ten runs rose from about 0.4 to 1.5 s,
and two runs had over 1,000 timeouts. The former client with the new nodes was not affected. Every node receives each hedge and resend, so they made further writers late.

Simulated, with six seeds. No single rule was the cause:

| Rules that are switched off | p99 in ms |
|---|---|
| None | 584 to 6,660 |
| Debt, or two standbys | 584 to 5,657, and 584 to 5,980 |
| Growing lag | 602 to 2,619 |
| Late receipts | 444 to 3,516 |
| An overdue time that a higher hedge delay does not revoke | 433 to 6,250 |
| Those three | 434 to 580 |
| **Those three, only while the latency limit exceeds 150 ms** | 427 to 783 |

Congestion raises the limit, and two faulty nodes do not. The cost is that on a cluster whose commits always take over 100 ms, a node that trickles receipts holds its writers as long as before. No other threshold was tried.

On real nodes at 1,700/s, three runs then had a p99 of 269 to 389 ms, against 235 to 279 with the former client and nodes. Without the threshold, two of three had over 3 s.
**At 2,000/s a gap may remain:** four of six runs had a p99 over 2 s, against two of six before these rules. With the debt, standby and sampling rules off too, one of eight had. The simulator does not show that gap.

## Options that were only argued

| Option | Why it lost |
|---|---|
| Bound a slow node's credit by its commits | Its submissions commit in time. Only its receipts are late, and less credit would leave the entries waiting in the same writers |
| A node with a full log ends its calls | It covers no node that lies, and pinned writers would get nothing |
| Overdue by age alone | A bulk writer on a distant cluster would pause its signing in every round: see [hedging.md](hedging.md#what-failed) |
| An offer stays due when the batch's effect shrinks | The leader would copy exactly the offered submissions |

## What stands in the way

| Fault | Measurement | Cause, and what was not built |
|---|---|---|
| The leader's and its successor's disks are slow | 393 ms in the second second, in one run | A leader proposes without its own vote until 64 MiB wait for its log, and then stalls. In the simulator it is replaced for an omitted batch, and its successor, whose log is full too, after a view timeout. A node with half of that backlog could hand over and be skipped |
| Two nodes restart | 63 to 72 ms for one second, and 30 to 37 ms with the catch-up limited to 100 MB/s | Their catch-up shares the others' disk, and the leader change of the rejoin follows it. The rejoin record could wait until the log is durable |
| A process with one busy writer, withheld batches on `measured` | Simulated: 319, 281 and 623 ms, against 1,442, 918 and 307 | Its limit is 25 ms until it knows three nodes, so it leaves its honest node and tries the faulty ones |
| Faulty nodes that send only timeouts | Unchanged: [55 s](bugs/bug-faulty-leaders-get-the-backoff.md) and [5 minutes](bugs/bug-silent-voters-hide-slow-counter.md) | Followers see neither reports nor view starts, so they cannot tell a stalling leader from a slow quorum. Sending both to all nodes is a redesign of the leader change |
