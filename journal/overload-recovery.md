# Whose appends fail after an outage, and why an overload lingers

Every figure is simulated on `measured`, one run each, with 400 members of Zipf rates at 150,000 appends a second. Those machines commit about 200,000 at most, so they
stand for the busy hosts on which [1,614 appends timed out](slow-seconds.md#the-final-series). Three of seven nodes are down for 5 s.

## The cause

[The earlier work](outage-recovery.md) used equal rates. With Zipf rates, 89% and 80% of the failed appends of seeds 1 and 2 were the busiest member's, which offers 15% of the load.
After the outage it got 5% to 7% of the commits until all others had drained their backlogs. Three limits each did that:

- The fair queue gives it one share of 400, although its backlog is 60 times the average.
- With the cluster's whole budget in use, a member's share of the commits is its share of that budget: a tenth through one node.
- A writer's window of 4 MiB carries 13 MB/s only below 300 ms.

## Options

Seed 2. A cell has the failed appends, or else the longest wait. These builds had the detector of the last section, which turns a starved member's timeouts into refusals.

| Order of admission, and limits | 4,000 connections | 400 connections |
|---|---|---|
| Equal shares | 42,039 | 40,794 |
| Equal shares, half of the cluster's budget | 35,297 | 62,140 |
| Equal shares, twice a member's budget and window | | 9,327 |
| Arrival | 33,834 | |
| Weights by each member's past bytes, twice its budget, and on 400 connections its window | 36,594 | 42,418 |
| Arrival, half of the cluster's budget | 24,088 | |
| **Arrival, twice a member's budget, and on 400 connections its window** | 6,914 | 7.8 s |

Arrival order is unfair under overload, so it applies only after an outage: for four times its length, at most 20 s. A node that restarts assumes an outage.
A member that floods in that time gets a third of the budget, and the order protects nobody from three such members.

In that time the earned credit also ignores the commit rate, which is zero when an outage ends. With that limit, the same build failed 1,294 appends of seed 2, and without it none.
I first deleted the limit altogether, and the next table is of that build. An idle cluster then admitted a burst of 20 MB at once, and a node on a link of 250 MB/s received 36 MB for it.
At 10 MB/s, one member's overload also queued for 344 ms in a unit test, against under 200.

| Seed, connections | Before | After, with [the new routing](hedging.md#moves-only-after-a-comparison) |
|---|---|---|
| 2, 4,000 | 49,178 failed | 9.6 s |
| 3, 4,000 | 9.7 s | 8.1 s |
| 2, 400 | 9.8 s | 7.2 s |
| 3, 400 | 6.3 s | 9.0 s |
| 1, 4,000 | 136,433 failed | 134,555 failed, in an earlier build |

The first two and the last "before" runs had 4 s more load. Seed 1 has two machines that cannot carry the peak, and commits no more than is offered after the outage. No order helps there.
Seed 3 on 400 connections got worse, which I did not trace.

**The latency is not back within the outage's length.** At 82,500 appends a second, p99 was under 1 s after 5 s before, and after 6 s in an intermediate build. The links allow 4 s, and the first two seconds after the restart commit
a third of the capacity, with three to five leader changes.

## A short queue under overload: built, and removed

A writer under overload keeps half a timeout of commits, so its backlog drains for about 8 s. I tried a tenth. A fixed fraction collapses once the commit latency exceeds it, so the writer filled its queue
and let it drain in turn, and the first entry of each turn measured that latency. The verdict required a queue that had grown by a quarter of the timeout.

| A rise from 75,000 to 375,000 a second in 20 s | Failed | Of those, after the overload | p99 after 6 s |
|---|---|---|---|
| Half of the timeout | 124,611 | 0 | 2.4 s |
| A tenth | 246,339 | 61,441 | 1.2 s |

Each writer needs 6 s for its verdict, because a slowdown of 5 s is no overload. The writers that exceed their share last get it after the overload has ended, and then refuse entries that would have committed.
The backlog is mostly what they accepted before it. A writer with a few entries in flight and commits of 1.2 s also got false verdicts.

So no rule in the writer alone has p99 back in 3 s. What remains to try is a flag in the node's responses: its whole credit has been in use for 5 s, without an outage. A writer could then refuse as soon as its own wait reaches a second.

## One member's overload

With one member at 500,000 a second, the others' median was 139 ms. Their p99 of 2.3 s is probably the second member's, which offers 62,000 a second and so exceeds its own budget. The median is the queue of the first
member's credit on links that it saturates. Less credit shortens that queue, and is what starved the busiest member above. I changed nothing for it.
