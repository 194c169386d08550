# Draining the backlog of an outage

## Problem

All nodes were killed for 5 s under `uniform.toml`: 150,000 appends a second on 4,000 connections, on one machine of 32 cores.
Up to 4,068 appends reached their timeout of 10 s. The nodes' metrics, sampled every 100 ms, gave this timeline:

| From the restart | What happens | Minimum |
|---|---|---|
| 0 to 0.9 s | The nodes replay their logs and rejoin | About 0.3 s |
| To 2.5 s | Writers reconnect. All cores are busy, half of the time in the kernel's zeroing of new pages, and 180,000 entries a second commit | 0.1 s for the handshakes |
| To 6 s | The backlog of 880,000 entries drains at 400,000 a second, while nodes are marked slow and their writers move | 2.5 s at the disk's 500,000 a second |

The rate was thus near its limit, and the order was wrong. Each writer sent its whole backlog as one submission of 110 KB, so the
last writer's oldest entry waited for everything else. In the order of arrival, no entry waits much longer than the outage.

## Changes

One run each. A p99 is "back" within 1.5 times the healthy one.

| Design | Failed | Longest wait | Writers that move | p99 back after |
|---|---|---|---|---|
| Before | 4,068; 195 | Timeout | Not counted | 7 s |
| At most 1 s of a writer's arrivals in flight | 0 | 9.9 s | Over 6,000, and it did not end | 8 s |
| Writers judge no node after an outage | 1,977 | Timeout | Not counted | 8 s |
| **Both** | 0 | 8.0 s | 760 | 5 s |

The last two rows include the two fixes under "A loop of moves".

The limit is a time and not a byte count, so a busy writer gets as far in a round as a small one does. TCP's slow start was rejected
on paper: the busiest member would need eight rounds of 400 ms to reach its rate. Half a second would double the signatures of the backlog.

A writer infers an outage from two failed or timed-out attempts, which one faulty node cannot cause. A first version excused each
receipt that shortened the writer's backlog. It failed, because the writers that waited longest did not shorten theirs, and one of
them sufficed to mark the node for the whole process.

## A loop of moves

Moves continued after the backlog had drained, with commits of 8 ms. A node that writers have left suggests no group interval, so
its latency is a tenth of the others'. Two such nodes and one that was filling again were the median, against which the next loaded node was
slow. The reference is now the slowest node that is not among the `f` slowest, the judged one included.

A quarter of the returns to a preferred node also failed their trial of 25 ms, and marked that node again. The writer was still waiting
out the previous node's group interval, and had sent nothing.

## After a partition

A dial waited 1 s for its first packet, which is also when the kernel repeats it, and then 250 ms more. On separate machines the first commit
came 1.1 to 1.3 s after the heal. Attempts now overlap, 250 ms apart. Between network namespaces the first commit follows the heal by 0.3 s.

## Wrong guesses

- That handshakes or the retry budget limit the reconnects. All 4,000 writers are connected 1 s after the nodes serve, and
  handshakes take 5% of the CPU time.
- That small resent submissions cost much. There is about one per writer.

## Stragglers

With [one latency limit](hedging.md#one-latency-limit), the backlog drains without hedges, and a few writers still timed out on `measured`. The first guess was a node that lags. A trace of those writers
showed hedges that won within 120 ms: a node shares its credit by member, so a member with many connections on one node waits two or three times as long as the others. That is under the hedge delay of 2 s.

Failed appends of seeds 1, 5 and 6, simulated. The other three seeds had none.

| Design | Failed |
|---|---|
| One latency limit | 209, 0, 0 |
| Catch-up also yields if the backlog preceded it. It had taken up to 260 MB/s | 152, 15, 0 |
| Also, the span covers the previous round | 172, 0, 12 |
| Instead, a hedge is due after half of the entry's remaining time | 33, 0, 0 |
| Both, with a span of 500 ms | 1,045, 1,112, 0 |
| Also, overload is not detected in the 5 s after an outage | 0, 9, 0 |
| **Also, a third of the remaining time** | 0, 0, 0 |

The thousands were refusals. Rounds of over 1 s had restarted the detection of overload by accident, and the shorter ones did not.
A span of 250 ms lowered the longest wait further, and slowed the drain. A fixed span cannot follow the arrivals once a commit takes longer than it, hence the previous round.
The margin is small: these machines drain at 1.1 to 1.6 times the arrival rate.

## A backlog on slow links

A span that equals the previous round commits only what arrives. With 95 ms of delay between seven processes and a pause of 5 s, appends still waited 3.5 s after 30 s.
With the earlier span of 1 s, the wait was under 1.5 s after 7 s. That is one run each on a busy machine. Against scripted nodes with a latency of 450 ms, the backlog took 30 s instead of 3 s.

Adding 250 ms to every round failed 286 appends of seed 1 above. Adding 500 ms once the backlog has lasted for 5 s failed 23 of seed 5 (commit "Lengthen the span once a backlog has lasted").
Neither is kept, and the unchanged span was not simulated beside them.

## A span from the shortest round

All figures are simulated, with the outage test's load. A cell has the longest wait in s, or else the failed appends. The timeout is 10 s.

| Design | Seed 1 | Seed 5 | Seed 11 |
|---|---|---|---|
| The previous round, which never drains on slow links | 7.9 | 8.0 | 8.8 |
| Plus an eighth of the remaining time | 45 failed | 1,836 failed | 458 failed |
| 1.25 times the previous round | 69 failed | 8.4 | 8 failed |
| Or 1.5 times the shortest round | 71 failed | 9.2 | 8.5 |
| The same with [two standbys](faulty-origins.md) | 9.9 | 9.5 | 8.2 |
| Also, entries with under 4 s left are not held back | 8.6 | 9.2 | 8.3 |
| Instead, the backoff restarts | 7.8 | 9.7 | 7.8 |
| **Both** | 7.9 | 8.4 | 7.5 |

A span that grows with the remaining time favors the writers that are ahead. One that multiplies the previous round grows without bound on a saturated cluster. The shortest round does neither.
These runs let it age by 5% per round, which took 13 s to follow a tripled latency. It is now the shortest of the last four.

**The thin margin was not the span's.** A trace of the slowest writers showed that they first sent 2 to 3 s after the nodes served. Each had tried two or three nodes that still refused, and waited out the outage's
backoff of up to 1 s after each. The backoff now restarts once another client of the process has an answer. In seed 1, a writer came within 2.7 s of its deadline 38 times in place of 367.

The final design ran on twelve seeds that no experiment had used, 101 to 112. No append failed. The longest wait was 6.6 to 8.0 s in eleven, and 9.9 s in seed 104, whose cluster was overloaded before the outage.
Against scripted nodes, a backlog of 5 s drains within 20 s at latencies of 300 to 900 ms.
