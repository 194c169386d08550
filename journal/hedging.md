# Leaving a node that is slow or withholds batches

## Problem

In the timed simulator, most faults that kept p99 above 50 ms were not faults of consensus. The cluster committed in 7 to 18 ms, and
writers stayed on a bad node. Two causes showed in the seconds after the fault:

- A hedge's commit answers both calls. A node that withholds its batches answers first, so the standby never won, and the backlog drained
  one hedge at a time. [Earlier attempts](bugs/bug-writers-stay-on-withholding-nodes.md) guessed the cause from timing.
- A node that lags steadily never stalls a writer. It may double the hedge delay once, and two such nodes raised it to 100 ms and held it there.

## Design

| Part | Rule |
|---|---|
| Origin | A response says whether the node's own batch appended the submission. The standby wins if it did, whoever answers first. A standby can lie, but it is asked only while the current node is overdue, and could already win by answering first |
| Comparison | A process keeps each node's fastest receipt per 100 ms. A node whose fastest one is over 25 ms and twice the others' in two periods loses its writers. A stall or one member's backlog leaves a minimum low, and no node can lower its own without committing |
| Revocation | A node that loses a writer in either way gives back its doubling of the hedge delay. Otherwise each later return to it cost 50 or 100 ms instead of 25 |
| One node in use | Such a process has no comparison, so it tries one other node at the second late receipt, if it has at most 128 KiB in flight |

The origin replaced the rule that counted a late receipt for a standby that had won before.

## Results

Simulated on `lan` with one seed: 400 members, two faulty followers, and the worst p99 in ms of the seconds from 1 s after the fault.
"Separate" gives each member a process of its own. An empty cell was not run.

| Fault | Before | Hedging by age | Origin and comparison | With revocation | With the rule for one node |
|---|---|---|---|---|---|
| `withhold-batches`, 20,000/s | 1,466 | 12 | 71 | 12 | 12 |
| The same at 150,000/s | 5,669 | 11 | | | |
| `forge-origins`, 20,000/s | 1,253 | 12 | 105 | 12 | 12 |
| Processors 10 times slower, 20,000/s | 1,958 | 14 | 14 | 14 | 14 |
| The same, separate | | | 1,950 | | 14 |
| Sending 20 ms late, 150,000/s | 75 | 75 | 18 | | |
| Links of 500 Mbit/s, 150,000/s | 840 | 18 | 19 | | |

The last two columns come from one build. Each rule is credited with the rows that it was written for.
On `three-sites` and `measured`, withheld batches had cost 3.8 and 4.7 s. They now cost one second of 126 and 74 ms, when writers try their preferred node again.

## What failed

**Hedging by age** (commit "Hedge a submission by its age, and raise the delay only after a lost hedge") made the oldest submission overdue although
receipts kept arriving. It needs no comparison, so it would serve a process with one writer too. It lost twice:

- Under a steady lag the oldest submission is always about to be answered, so its hedge loses, and the loss raises the delay.
- After all nodes were down for 5 s on `measured`, the longest wait rose from 6.8 to 8.2 s, because the backlog was hedged throughout.

Moving an overloaded writer early resent its whole window. A unit test of lasting overload then committed 277 entries instead of 285, which is why the rule for
one node has a byte limit.

## Open

A process with one writer stays on a node that is at most 50 ms late: two nodes that send 20 ms late give a p99 of 45 ms.

## One latency limit

**Problem.** The comparison above caused a regression. On `measured`, at 127,500/s on 4,000 connections, seeds 1 and 5 have two machines that cannot keep up. Once the writers
had left those, they sent no receipts, so the next two slowest nodes took their ranks. Over 1,000 writers a second then left healthy nodes in turn, each herd saturated its next node,
and p99 exceeded 1 s without a fault. Counting the moves by their cause showed that, and switching the comparison off confirmed it. No bisection was run.

The hedge delay failed in the backlog of an outage. It fell while no receipts arrived, and then doubled only once per latency, so 20 to 34 of the 80 MB/s that the nodes originated were hedges.

**Design.** Both estimators measured the cluster's latency. One remains: the slowest recent receipt of each node, of which the third highest sets the limit. A node that the writers have left keeps its rank.
It replaced the doubling levels, the rule for a node that is late again, the revocation and the rule for one node in use.

Simulated, with all nodes down from second 4 to 9. Each cell has seeds 1 and 5. "Before" is the p99 in ms of second 2, where a value over 5,000 means that entries were still waiting at the outage.

| Design | Before | Failed in a run of 12 s | Failed in 17 s |
|---|---|---|---|
| Two estimators | 7,667, 7,077 | 2, 259 | 9,279, 2,189 |
| Without the comparison | 835, 501 | 65, 0 | |
| The same with half the credit | 1,114, 569 | 78, 0 | |
| The same with a quarter | 7,897, 7,929 | 90, 2,983 | |
| No hedges and no moves | 9,699, 9,240 | 1,467, 337 | |
| One limit, at twice the reference | 7,143, 1,019 | 0, 0 | |
| The same, and one win moves a writer | 1,019, 643 | 2,465, 0 | |
| The same, and a node sheds any number of writers at once | 6,422, 514 | 3,625, 0 | |
| **One limit, at 1.5 times** | 565, 720 | 26, 0 | 209, 0 |

[outage-recovery.md](outage-recovery.md#stragglers) has the remaining failures.

**Cost.** A lone writer on a cluster that always takes over 25 ms tries two other nodes every 30 s. In a large cluster, three faulty nodes can raise the limit of a process that uses no others, for that long, [up to 100 ms](faulty-role-holders.md).
