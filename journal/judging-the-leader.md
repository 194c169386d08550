# Judging the leader

## Problem

One limit on the commit latency had to be tight enough for a leader that adds 60 ms, and loose enough for slow disks. It
[could not be both](bugs/bug-overload-replaces-honest-leader.md). Three more faults had the same root, that a node blamed the leader for a delay without knowing whose it was:

| Fault | Cause |
|---|---|
| Under saturation, 8 of 9 timeouts were for an omitted batch | The batch was waiting for verification on every node |
| A slow leader stayed while at most `f` followers had writers | Only own batches were timed. A peer's batch proves nothing, because its origin may have withheld it from the leader |
| A leader without links to two followers delayed their writers by seconds | Two timeouts end no view. Peers offered their batches one at a time |

Large clusters have 4 to 8 nodes with writers, and `f` is 10 or 33, so there the second fault would be the normal case.

## Design

- **Proposals have a limit of their own.** A proposal waits for no write, so that limit includes a vote only as far as that outlasts the pipeline. The commit limit
  then only has to catch a leader that proposes on time, and allows eight slow writes. The separate limit for one-round commits is gone.
- **Offers are confirmed.** The leader owes a batch from when a quorum holds it. The offer travels behind the sender's batches, so the confirmation includes the
  recipient's backlog of verification, for this batch and not as an average.
- **A node without writers samples.** Once any node has timed out, it offers a peer's batch with its predecessors to all, and times that like an own one. A healthy cluster sends nothing for this.
- **Blocks and batches go around a missing link.** A follower fetches a block for which more than `f` nodes have voted. A node offers the leader the whole backlog of an origin that reaches a quorum and not the leader.

These options were only argued:

| Option | Why it lost |
|---|---|
| Idle nodes send empty test batches | One faulty node could keep an idle ledger writing |
| Time the oldest batch of each peer | Under a constant delay it is always about to commit |
| Time any new batch of a peer | Its origin can delay a predecessor, and so frame an honest leader |
| Subtract the node's own write time from the commit latency | The commit waits for the quorum's slowest write, and the difference is as large as the slow leader's delay |

## Results

Simulated, one seed each.

| Case | Before | After |
|---|---|---|
| Two slow leaders in a row at 20,000/s: the second is replaced after | 1.1 s | 0.6 s with a limit of 300 ms of slow time. It is now 400 ms for both limits |
| A slow leader with one writer | It stays | It is replaced |
| All disks 100 times slower at 2,000/s | The leader changes | It stays |
| The same at 20,000/s, which exceeds those disks | 2 changes, 12 timeouts | 1 change, 4 timeouts |
| Two followers without a link to the leader: the longest append | 3 s | Under 1 s. With one direction cut, every receipt takes under 50 ms |
| A burst on a needed link of 1 MB/s: silent leaders at 60 ms, leaders that send only timeouts, a restarted node | Each missed its target | Each meets it. Fewer views fail during the transfer, so the backoff is lower after it |

The last row is sensitive to timing: its cases changed sides several times during this work.

## Wrong guesses

- **That a proposal may take a whole vote longer.** With disks 30 times slower, that hid a leader which adds 60 ms.
- **That any holder may confirm.** A node on a saturated link held the offered batch and lacked the rest of its block. Views then ended in the middle of the transfer.
- **That forwarding any stale backlog is harmless.** A leader on a slow link fetched it although it was in flight, and carried 14.6 MB for 10.
- **That this also explained 24.5 MB in another case.** There one peer served three offered batches that no block named yet, and so counted as flooding after 3 MiB. A batch that more than `f` peers offer now counts as needed.
- **That takeovers of pages made a catch-up under 80% of padding take over 60 s.** A factor of 3 instead of 2 changed nothing. The view no longer failed, so its leader's heartbeats took a
  fifth of the remaining link. A node that has paused the live traffic now gets none, and the four cases take 39 to 44 s.

A leader that shows its blocks to only a quorum no longer forces a second round, because the others fetch them. One test requires a latency under 25 ms then. Another sends the votes
through the leader, and requires its replacement.

## Framing through a confirmed offer

A node without writers has no round trip in its view timeout, which is then 100 ms. With round trips of 60 ms, a leader that must fetch an offered batch needs longer. Two origins that sent their
batches to only some followers so caused 1 to 4 view changes in 10 simulated seconds, in 7 of 8 cases. An offer is now due three of its own round trips after it was sent, as a sample is, and none does.
Three round trips from the confirmation were too many: a quorum with a lagging node missed its 2 s.

## Open

With 31 nodes, `commit_allowance` is 45 ms, so on the profile `measured` a leader that adds 60 ms stays within the proposal limit.

Leaders that send only timeouts still get the extended timeout after [a long outage](bugs/bug-faulty-leaders-get-the-backoff.md), and can hide [a slow disk](bugs/bug-silent-voters-hide-slow-counter.md).

## A shorter verdict

Two slow leaders in a row, on a quiet machine at the peak, one run each. With 400 ms of slow time the second is replaced after 0.86 s, and the first two seconds have a p99 of 152 and 18 ms.
With 240 ms it is 0.60 s, and 138 and 16 ms. Both meet the target, so the limit that is less likely to blame an honest leader stays.

Two leaders that run `repackage-batches` are replaced after 0.89 s, but p99 is 1,950, 1,319 and 342 ms in the first three seconds. [faulty-origins.md](faulty-origins.md) has the cause.
