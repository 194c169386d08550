# Flow control in the client and the ingress

## Problem

A pause of 1 or 2 s left thousands of connections in a reconnect storm, and a partition of 3 s failed appends for 8 to 12 s.
Three things fed each other. Writers left their node after 250 ms and readers after 500 ms, dropped the connection, and sent
everything again. A node freed admission after 2 s for bytes that were still in every pool, and batched the copies. And a
stalled writer kept signing, up to 64 submissions of one entry each. The policies first moved unchanged into `flow`, so that
the timed simulation could run them.

## Design

`docs/architecture.md` has the rules. These options were argued and not built:

- **A fixed credit per origin.** The busiest of 100 nodes needs about 2 MB, and 100 times that is the backlog to avoid.
- **A window that follows latency over its minimum**, as the old admission did. It throttles a busy origin whenever load
  alone raises the latency, and needs rounds and flags. A fixed part plus the bytes committed within a target latency has the
  same equilibrium, and the sum over all nodes is bounded whatever the skew.
- **Refusing at the node under overload.** A node cannot tell overload from the backlog of an outage. The writer knows its
  timeout and its own commit rate, so it decides.
- **Moving to whichever node answers first.** At the end of an outage that is a coin toss, and half of the writers resend.

## Results

Simulated, one seed each. "Old" is 0f2e908, which has the same consensus and the old client and ingress.

| Case | Old | New |
|---|---|---|
| `peak`, `measured`, 3/4 partition for 3 s: failed of 2.25 million, largest pool | 1,091,346, 164 MB | 0, 11 MB |
| `uniform` (4,000 connections), `lan`, power loss of all nodes for 5 s: failed | 930,424 at ad3ee51 | 0, and p99 is 12 ms from 3 s after the restart |
| `many-readers`, `lan` with 2 cores, pause of 2 s: connections opened, seconds with a p99 over 100 ms | 43,396, 4 | 8,495, 3 |
| `overload` at half its rate for 5 s, `measured` with 8 cores: failures of the small members | 6,152 | 0, at a p99 of 411 ms |
| `peak`, `measured`, 31 nodes with 10 down, timeout of 3 s: failed of 898,021 | 204,611 | 49,866 |
| `peak`, `three-sites`: p50 / p99 | 25.9 / 39.0 ms | 21.5 / 33.1 ms |
| `peak`, `lan`: p50 / p99 | 4.7 / 6.8 ms | 4.7 / 6.9 ms |

Each part's own gain, by switching it off alone. The case is the power loss unless stated.

| Without | Result | With |
|---|---|---|
| The credit | 1,448,187 failed, and 1,893,913 in the partition | 0 |
| Holding entries behind an overdue submission | p50 43.3 ms. At 31 nodes, 80,348 failed | 8.6 ms, 49,866 |
| The retry budget | 16,943 connections, and the backlog drains 0.7 s later | 15,290 |
| The margin of 1.5 ms in the queueing delay | `lan` 5.3 / 7.6 ms, `three-sites` 22.8 / 34.8 ms | 4.7 / 6.9, 21.5 / 33.1 |

The fair queue, the probes and the skip allowance have unit tests and no such measurement.

Real processes, one run each, on a machine that other work kept at a load of 30 to 80 on 32 cores. Only the counts mean much.

| Case | f7e13bc | New |
|---|---|---|
| 4,000 writers at 30,000/s, pause of 2 s | 202 failed, p99 over 0.7 s for 16 s | 0 failed, for 3 s |
| 2,400 connections, 4,000 reads/s, pause of 1 s | 94,931 appends and 58,498 reads failed | 0 and 405, with a saturated generator |

Clients of f7e13bc work against the new nodes, and keep their own reconnect storm: none of their appends failed on 1,200
connections, and 35% did on 4,000 at a machine load of 69, where p99 was in seconds before the pause.

## Leaving a slow node

The search found these cases in which writers stayed too long. All figures are simulated p99s of the seconds from 2 s after the fault.

| Case | Cause | Change | Before, after |
|---|---|---|---|
| A busy writer on a node that withholds batches | A writer with 128 KiB in flight gave no sample, and a slow node causes that backlog | Each byte in flight excuses 10 ns | 946, 12 ms |
| A writer with about one receipt a second | A gap of 800 ms restarted the observation, and the average took seven receipts to reach 25 ms | Two slow receipts suffice, if the second was sent after the first arrived | Not measured alone |
| A bulk file on a node that commits one submission per 120 ms | That rule never held, because the latency grew as fast as time passed | Or four receipts | 8,454, 1,368 ms |
| A return to the preferred node after an outage | It resent what was in flight, and new submissions shared a batch with the copies | It waits until nothing is in flight | 13.6, 8.7 ms |

What remains is inherent: a process that appends rarely learns of a faulty node only by using it, and a return tests a node with
real entries. A member that sends 70% of the load as bulk files then had one second at 160 ms.

After a restart of all nodes, each writer connected to whichever node was next in its rotation, and later again to its preferred one.
It now tries that node next once another client of its process has reached it. Of 4,000 simulated writers, 677 then return, not 2,185.

On seven separate machines, a power loss of 3.9 s failed 955 appends, because the last of 4,000 writers reconnected 6 s after the nodes
served. The likely cause: a stalled writer whose data had been acknowledged gets no reset, and the retry budget admits 700 probes a
second. The simulation hid that, because its restarted machines close every old connection. One broken connection to a node now
makes that node's stalled writers connect again.

`outage-recovery.md` continues with what happens while the backlog drains.

## Rules that no test needed

Fifteen rules of the routing, the catch-up and the pacemaker were each switched off. One was deleted: a return had to show eight timely
receipts. Without it no test failed and no simulated p99 rose, and a faulty node can behave for eight as easily as for one. The delay
between returns now keeps doubling instead. Ten others prevent a loop or a repeated timeout, and each got a test.

## What failed

- Counting every committed byte toward the credit. When the whole window commits in one block, it then grows by the fixed part
  each round at any latency. A late batch now counts only by the target's share of its latency.
- Measuring the unloaded latency only after the queue had been non-empty for a second. A call reads ahead one large
  submission, so the queue empties at every commit, and the target rose with its own queue to 726 ms in a unit test.
- The guess that the credit throttled the busiest origin at 31 nodes. A target of 8 ms per node doubled the failures, and no
  credit multiplied them by five. Five leader changes follow the loss of ten nodes there with either client, and none did at
  ad3ee51, before consensus and the peer channels changed.
- The queueing delay without a margin. Disk and timer jitter counted as load, and lengthened the waits on an idle LAN.

## Open

Small members miss 50 ms under overload on `measured`: the links are saturated, and one node falls 1.3 million entries behind.

## Small members under overload

`overload.toml` at 850,000/s for 4 s, on one otherwise idle machine whose disk commits about 500,000/s. One run each.

| Design | Commits per second | Other members, p50 / p99 in ms |
|---|---|---|
| A call queues 32 KiB, and any submission may take the last credit | 400,000 to 530,000 | 134 / 2,081 |
| **It queues 256 KiB, and a long submission waits until it fits** | 400,000 to 530,000 | 61 / 194, and 71 / 250 |
| Also a quarter of the fixed credit under overload | 440,000 to 530,000 | 51 / 715 |
| Also 60% of the target latency | 310,000 to 450,000 | 41 / 1,237 |

The fair queue can share only what is queued. The second member's calls held one submission of 42 KB, and got one per commit,
as the first member's did with 256 KiB. Less credit lowers the median and, against the expectation, raises the tail.

No design reaches 50 ms, and no small member's append failed in any. The disk is the bottleneck: a log write takes 9 to 14 ms and
a counter write 3 to 5 ms, and 450,000/s has a p99 of 73 ms without overload. All members share those writes.

## Credit by share, hedging and placement

**Problem.** Credit was a target latency times the commit rate. A backlog raises the latency, which cut the credit, so the backlog
drained at a fraction of the capacity. Writers judged nodes with probes, trials, a recovery period and a slow period, all fed by
latency estimators, and none of them knew a node's load.

**Design.** Credit is a constant budget, divided by what each node has originated. A writer hedges after a fixed delay that only
several nodes together can raise. Nodes shed writers by their share of the certificates.

| Wrong guess | What happened |
|---|---|
| The retry budget bounds the connections of an outage | It is per process, and each member is a process. A pause of 3 s opened 4,550 connections for 700 writers, with 100 or with 70 retries a second. Quadrupling the standby timeout brought it under the test's limit of 4,200 (simulated) |
| The node that answers first has done the work | A hedge's commit answers both calls, so a censoring node can answer first and keep its writer: p99 112 ms, simulated. A receipt for a hedged submission now counts for a standby that has won before. A complete fix needs the batch's origin in the response |

## What fails without each adaptive rule

The goal was at most 12 rules that adapt timing or routing to a measurement. **It is missed.** Counting each one that can be switched off
alone, 57e29c2 had 48: 27 in `flow` and 21 in `consensus`. One was deleted, which leaves 47. The limit on attachments for a saturated disk came later, and makes 48 again: see `one-write.md`. Fixed timeouts, the retry budget and
plain retry backoffs are not counted. Nor are two rules of the SDK that no simulation runs: its turn interval, and its order of confirming nodes.

Each rule was switched off alone at 57e29c2, for its crate's unit tests and for runs that aim at its purpose. **Every figure is simulated.**
A run has 1 to 26 s of load and one seed, unless stated. Seeds differ by more than 25% on `measured`, so smaller differences are weak evidence.
The default is 7 nodes on `lan`, and latencies are in ms. A test is listed where no run showed a difference.

| Rule | Case | With | Without |
|---|---|---|---|
| **Ingress** | | | |
| Earned credit | `measured`, one member sends 60% of 150,000/s | p99 794 | 2,224 |
| Its limit by the commit rate | Five runs of overload or outage were no worse without it | | A unit test of lasting overload queues for 344 ms |
| Group interval | `measured`, 4,000 writers | p50 108, p99 1,076 | 215, 3,559 |
| Batch interval | `measured`, 31 nodes, 150,000/s | p99 96 | 351 |
| Shedding writers | `measured`, 150,000/s | p99 99 | 889 |
| **Relays** | `measured`, 31 nodes | | |
| Forward interval | 150,000/s. No difference at 100,000/s or at 100 nodes | p99 96 | 113 |
| Block interval | 100,000/s | p99 64 | 72 |
| More relays for long batches | 150,000/s. Two overloaded runs had a lower p99 without it | p99 96 | 117 |
| Avoiding relays without votes | 10 nodes pause | p99 392 | 1,271, and 2 leader changes |
| Avoiding relays with slow votes | 100,000/s | p99 64 | 75 |
| Demoting a relay after a fetch | `lan`, 10 silent or slow relays, last second | p99 9 | 34 |
| **Writers and reads** | | | |
| Hedging, and moving after two wins | One node withholds batches, one pauses | No failure | 8,068 appends fail |
| Hedge delay | Round trips of 60 ms, 40 writers | 12 connections | 136, at the same latency |
| Leaving a node that is late again | Two nodes send 40 ms late, last second | p99 12 | 103 |
| Time allowed per byte in flight | The quorum needs a link of 100 Mbit/s, bursts, three seeds | p99 512 to 582 | 560 to 720 |
| Hedge debt | The same | p50 176 to 225 | 256 to 281 |
| Holding entries behind an overdue submission | Power loss of 3 s. After a partition it gained nothing | Pool of 4 MB | 13 MB |
| Limit on the span in flight | `measured`, partition of 3 s | p99 3,631, pool of 38 MB | 4,051, 57 MB |
| Interval per submission in flight | Round trips rise to 60 ms, the next second, three seeds | p99 158 to 257 | 295 to 350 |
| Rejecting early under overload | `measured`, one member sends 83% of 200,000/s | 1.18 million fail | 1.54 million |
| Proximity | `three-sites` | p99 26 | 36 |
| Remembering faulty nodes | Two nodes are cut off | Reads have a p99 of 2 | 205 |
| Returning to the preferred node | No difference after a restart, where shedding moves writers too | | Three unit tests: a writer never returns |
| Retrying the preferred node first | No difference after a power loss | | In a unit test, 150 of 700 writers reach it, not 500 or more |
| Reconnecting after another writer's reset | The same. Simulated restarts close every connection | | Two unit tests of a power loss |
| Reading at the last fallback node | No clear difference in four runs. It is for a client without a writer, whose node lags | | Only its own unit test |
| **Pacemaker** | | | |
| Limits that follow the round delay | Round trips of 60 ms | p99 182 | 333, and 4 leader changes |
| Backoff after failed views | Disks become 400 times slower, and the leader dies | No failure | No view commits, and 15,028 fail |
| Replacing a slow leader | `slow-leader`, last second | p99 6 | 72 |
| Suspending failed leaders | Two nodes run `abuse-rejoins` | p99 155 | 1,550 |
| Six round trips for a view's first commit | Two tests of `slow_links.rs` | | Both fail, one with 14 leader changes |
| Handover by a remote leader | It fired in none of four runs | | Only its own unit test |
| **Proposer** | | | |
| Waiting for the leader's disk | Disks 8 times slower, three seeds. On `measured`, two seeds of three had a lower p99 without it | p99 34 to 36 | 33 to 36. One real machine needed it: see `event-loops.md` |
| Delay of the leader's own batches | `measured`, 31 nodes, 100,000/s | p99 64 | 96 |
| Deferring late sources | Two nodes withhold batches | p50 4.6 | 35, and 2 leader changes. But see below |
| **Availability** | | | |
| Fetch delay by the round delay | The link of 100 Mbit/s | p99 545 | 1,120 |
| Fetch delay by the commit latency | `measured`, 100 nodes. `large-clusters.md` has a larger effect on real machines | p99 88 | 95 |
| Offer delay by the commit latency | The same | p99 88 | 97 |
| No fetch on a saturated link | A test of `slow_links.rs` | | 3.4 MB carried for 2 MB, and 7 leader changes |
| No fetch while a lagging node progresses | Five of six runs were equal, and one was better without it | | Only its own unit test |
| **Catch-up** | | | |
| Rate that includes the ledger's growth | A test of `catch_up.rs` | | The node loses ground |
| Pausing the live traffic | The same, on a link of 1 MB/s | At least 2.1 MB of 3 MB stored | 0.24 MB |
| Window per peer | Unit tests of transfers over modeled links | | Six fail |
| Taking over a slow request | The same | | Two fail |
| Suspending a slow peer | The same | | One fails |

No test needed the next three, and no simulated run was clearly worse without them. The last is deleted. The first two were deleted and restored:
on separate machines with 75,000 entries of 2 KB a second, three alternating runs had a p50 of 44, 54 and 40 ms without them, and of 38, 39 and 41 ms with them.

| Rule | Runs without it |
|---|---|
| The gap timeout followed the round delay | Equal at 31 and 100 nodes. With 10 of 31 killed at 150,000/s, p99 was 765 against 944, and with 10 paused 431 against 392 |
| Catch-up started after twice the commit latency | Equal with slow links, slow processors and slow disks |
| A read gave its first node twice the latency of the probe that answered | Equal latencies in four runs, and 1.6% more connections after a pause |

The runs also showed two weaknesses, which are open:

- **Two nodes that withhold batches keep a few writers for 3.5 s.** At 20,000/s, p99 is 2.6 s meanwhile, or 1.1 s with a process per member.
  The faulty node answers each hedged submission first, so the standby never wins, and the backlog drains one hedge at a time. Counting every
  receipt of a hedged submission for the standby cut that p99 to 208 ms. But it doubled the pool after a partition, left a node 50,000 entries
  behind, and failed two unit tests. Two narrower conditions failed appends there. The writer needs to know the batch's origin.
- **A leader that sent 10 ms late was not replaced in 26 s.** The likely cause, not confirmed: a node measures its distance only with its own
  batches, and this one's writers had left.

## Three times the capacity

`overload.toml` for 3 s on the quiet machine, with the ledger in memory, in this order and one run each. The other members offer 17%. Stages are means in ms.

| Offered, and design | Others, p50 / p99 in ms | The busiest commits | Batch | Order | Log write | Certify | Cores busy; waiting |
|---|---|---|---|---|---|---|---|
| 300,000/s, no overload | 9 / 27 | All | 0.2 | 3.5 | 1.4 | 2.7 | 23; 8 |
| 450,000/s, no overload | 18 / 75 | All | 1.0 | 5.7 | 5.2 | 8.2 | 24; 11 |
| 1,200,000/s | 65 / 250 | 429,000/s | 3.9 | 9.0 | 22.9 | 29.6 | 25; 16 |
| Submissions of 64 KiB, and half of the busiest member's credit | 18 / 37 | 425,000/s | 4.1 | 6.6 | 2.7 | 5.1 | 25; 14 |
| The same with a quarter | 14 / 27 | 216,000/s | 4.2 | 5.2 | 1.4 | 3.3 | 24; 12 |
| Submissions of 64 KiB alone | 26 / 48 | 600,000/s | 3.3 | 9.4 | 3.0 | 6.5 | 26; 17 |

The limit is the 27 ms without overload. Beyond it, the small members wait in the logs' queues, behind the 5 MB that the busiest member may have in flight. The last three rows meet 50 ms, but prove nothing:
the third run was the first to touch that memory, which is slow on these machines, and its writes show it. No alternating run followed, so neither change is kept. Both have a cost: a smaller credit halves one member's rate between
sites, and shorter submissions need four times the signatures from an HSM. A credit that follows the commit latency would avoid the first, and was not built.

**Recovery.** A writer kept half a timeout of commits, which takes 7 s to drain beside 150,000/s. A fifth was tried. That alone gained nothing on the quiet machine: by the time of the first verdict, the queue
already held more than a timeout, and appends failed for 4 s after the overload. So the queue also stopped growing at 7.5 s of commits, after 2 s of backlog. Against scripted nodes, a threefold overload then drained in under 2.5 s, with no timeout.

That is not confirmed at full size. On the busy machine at a real-time priority, refusals ended 5 s after the overload, in one run with a stall of 1 s, which postpones the verdict as an outage does.
Simulated on `measured` at 600,000/s, p99 was back after 5 s in one seed of three. In the others the median was back after 3 s, and over 1% of the entries waited for up to 5.6 s until the load ended.
The earlier code failed appends for 4 s after the overload in two of those seeds, as this one does for 2 to 4 s. Both failed appends of the second member in seed 1.

**What stands in the way.** A trace of the slowest writer showed no stall. It had accepted its whole load for the overload's last seconds, so it had lost its limit. The likely cause is that a gap of 1 s between commits
counts as an outage, which clears the limit for 5 s, and leader changes make such gaps. The next step is to keep a limit that is already set. It was not built.

**Both changes were removed**, because each rejects entries that commit in time without it. Commits becae695 and f2792d55 have them. The table counts the rejections of one writer with 50 entries/s and a timeout of 10 s,
against scripted nodes. No accepted entry timed out in any cell.

| Nodes | **Half** | A fifth | Half, and the growth limit | Both |
|---|---|---|---|---|
| A commit latency of 0.9, 1.2, 1.6, 1.9 s for 40 s, at any rate | 0, 0, 0, 0 | 0, 19, 59, 123 | 0, 0, 0, 0 | 0, 19, 59, 123 |
| A tenth of the offered rate for 3, 4, 5, 6, 8 s | 0, 0, 0, 0, 81 | 0, 0, 0, 0, 81 | 0, 21, 71, 121, 221 | 0, 21, 71, 121, 221 |

A queue of 2 s leaves no margin above a latency of nearly 2 s. After 2 s of backlog, a writer cannot tell a slowdown from an overload.
The removal has a cost: after the scripted threefold overload of 12 s, 87 of its 600 entries time out, and none did with both changes.
