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

## Moves only after a comparison

**Problem.** The latency limit moved a writer to an arbitrary node, without evidence that it was faster. For a process with one writer it was 25 ms, so at the peak that writer left two healthy nodes every 30 s, and met the faulty ones.
On 100 separate machines, a stall of the whole cluster moved the writers from the ingress nodes to all others, and they did not return, because each move marked its node for the whole process.

**Design.** Receipts move no writer. They only decide when it hedges, and two won hedges move it. Three things had made a hedge no fair comparison:

| Flaw | Change |
|---|---|
| Against a node that lags steadily, the oldest submission is about to be answered, so its copy loses | The standby gets every submission that has had the *head start*, and the last one decides |
| Both nodes see the same commit, so between equal nodes the first answer is chance | A standby that only answers first must lead by half of the head start |
| A delay that follows the writer's own receipts lets a faulty node raise it | A *race*: when a node's latency has doubled, and every 20 s, one writer hedges after the head start, to two standbys in turn. None is needed within twice the latency of `f + 1` nodes |

Deleted: the move at the limit, the rank that a node keeps after its writers have left, the sampling of unconfirmed latencies, the test for a cheap move, the rule for late receipts, and the three exceptions above 150 ms.
A lost hedge now clears the node's mark. The group interval no longer counts as latency, and a writer follows it only up to its hedge delay.

Options that lost on paper: a delay that each lost hedge raises can be ratcheted up by a node that is always just fast enough. A trial of another node is a move without evidence.

**What failed**, simulated on `measured` unless stated:

| Attempt | Result |
|---|---|
| Hedges by age also in a backlog, and a race after each move | An overloading writer wins on any idle node. In an overload, 835 of 4,672 MB sent were copies, and moves resent more. Without that, 158 of 2,824 in a milder one |
| A fixed head start of 25 ms | On links that the load almost fills, noise won races, and one seed of eight failed appends |
| Half of the latency, and races at every doubling | That seed passed, and another had a median of 521 ms against 255 |
| A fixed margin of 25 ms | Writers stayed on two nodes that send 20 ms late |
| One standby per race | A writer whose standby was faulty too stayed for a second, while its own receipts raised its hedge delay |
| One win per move, or a delay of 1.5 times the latency | No better on five and two seeds, with up to twice the moves |

**Results.** p99 in ms of one run each, with a fixed head start. The changes after it ran only in the tests.

| Case | Before | After |
|---|---|---|
| Two nodes withhold batches, a process per member, seeds 1 to 3 | 1,397, 279, 151 | 109, 563, 173 |
| No fault, 4,000 connections, two machines that cannot keep up, seeds 1 and 5 | 949, 992 | 1,691, 208 |

So the simulations show no gain beyond their noise in those cases. Against scripted nodes, a lone writer on a cluster of 26 to 300 ms never moves, and opens at most eight calls a minute.

**Costs.** A faulty node can add one hedge delay to its writers' groups, and keep them while it is less than twice as slow as the others, or 25 to 38 ms later. A standby can still win by lying about `is_origin`, and a race now asks one while the writer's node is healthy.
A return to the preferred node and a suggested move still have no comparison before them, and one win undoes them.

## Limiting one node's group interval by the others'

A faulty node can suggest a long group interval and keep its writers, because that wait is no latency that a hedge could beat. I built a limit for each process: twice the `f + 1`-th highest suggestion of the last second, plus 2 ms,
once `2f + 1` nodes had made one. Against scripted nodes, it lowered the faulty node's interval from 25 to 2 ms in a process with seven writers. A lone writer has no comparison, and kept 25 ms.

Simulated on `measured` without a fault, at 127,500/s on 4,000 connections for 4 s. Cells are p50 / p99 in ms:

| Seed | 0 | 1 | 5 |
|---|---|---|---|
| Without the limit | 101 / 420 | 255 / 742 | 167 / 428 |
| With it | 101 / 406 | 384 / 1,089 | 175 / 628 |

Seeds 1 and 5 have two machines that cannot keep up. They probably suggest the longest intervals, and need them. That was not traced, and such seeds are noisy. The limit saves some processes 23 ms under a faulty node and may cost honest clusters more, so it was dropped.
