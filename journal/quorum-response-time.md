# Judging the leader by the quorum's response time

All figures are simulated, with one seed each.

## Problem

Seven rules tried to tell a slow quorum from a failed leader: announcements of slow writes, their rank among connected voters, their rank among *participants*, a repeated old timeout that kept participants
visible, six round trips for a view, three for a silent leader, and four for an offer. They shared two flaws:

- **Silence counted as speed.** A voter that announced nothing was fast. Two faulty nodes so [hid a slow disk](bugs/bug-silent-voters-hide-slow-counter.md), and each repair only named another message that they must not send.
- **Nothing was measured when it mattered.** The round delay comes from a node's own batches, afterward, and expires after 1 s. So views failed during an overload or on an idle ledger with long links,
  and each failed view raised the timeout that [a faulty leader then inherited](bugs/bug-faulty-leaders-get-the-backoff.md).

## Design

A node that is about to time out asks first. It probes all voters, each responds once its pending writes are durable, and the delay is the leader's only if it exceeds 2 or 8 response times of the fastest quorum.
A missing response is slow, not fast. Faulty nodes can therefore lower the result only by responding, and cannot raise it. A healthy cluster sends one probe per new connection, and no other.

The probe is the existing `Probe` message with the highest bit of its ID set. Release 0.8.0 responds to it at once, so in a mixed cluster its slow disks fall back on the extension, and it does so for those of the upgraded nodes.
A review measured that on real processes, with two nodes down and a needed counter of 1 s per write: four appends took 4 to 8 s each with one release, and 4 to 50 s with both. The announcements therefore [returned for the upgrade](bugs/bug-mixed-releases-hid-a-slow-disk.md).

Three more changes belong to it:

- The backoff and its extension are one counter, which gains [three levels per `f + 1` failed views](bugs/bug-backoff-ignored-the-cluster-size.md).
- Only a rejoin record [skips failed leaders](bugs/bug-timeouts-skipped-unjudged-leaders.md).
- R3 counted a stall from `f + 1` timeouts. Nodes now send none while the quorum needs the restarted node, so `f + 1` probing nodes count too, apart from [the first probe of a connection](bugs/bug-first-probes-counted-as-a-stall.md). One of them is honest and waits for the leader, and the node must still see no new view or certificate for 1 s.

| | Before | After |
|---|---|---|
| Rules in V1 | 37 | 30 |

Deleted: those seven (the announcements are two, with the two writes in the proposal limit), the extension's own counter and decay, the suspension's expiry and doubling, the restart of the watchdog after a lag, the offers' own pause, and the joiners' skip. That is 13.
Added: the probe, the multiple of its result, the result's lifetime, the first probe of a connection, the backoff's period, and [the exception for a node without a connected quorum](bugs/bug-partial-partition-kept-a-useless-leader.md).

| Case | Before | After |
|---|---|---|
| Two nodes send only timeouts, and a needed disk takes 9 s per write | About 5 minutes | Each of three appends within 90 s |
| No view starts for 5 minutes, and then two leaders send only timeouts | 55 s | Under 10 s |
| Two nodes send only timeouts, and a third one's counter hangs for 5 minutes | | No view fails, so no extension is left |
| Seven nodes on `measured`, 2 s at five times the peak | 4 timeouts, 1 leader change | None |

A leader of 31 slow machines that adds 60 ms was listed as staying. It is replaced within 1.2 s in seven runs, with three seeds and 2% to 100% of the peak. The one run of the earlier build replaced it too, so this change may not be the cause.

## What remains, and why

Faulty nodes that respond to probes and do not vote still hide a slow disk, and a faulty leader that responds still inherits the extension of an outage that probes did not show. Both are one dilemma. Take seven nodes, of which H1 to H3 are honest and fast:

| Run | Faulty | H1 to H3 see | They must |
|---|---|---|---|
| S is slow, and the leader waits for it | X and Y, which respond to all and send the leader nothing | S slow, X and Y fast and timed out, no progress | Wait for S, however long |
| The leader stalls | The leader, and S, which feigns slowness | The same | Time out |

Whatever time they grant in the first run, the faulty nodes get in the second, after an equally long series of failed views. A faster extension shortens one case and lengthens the other.
Only transferable proof separates the runs: X and Y would send each report, view start, echo and vote to all, and every node would forward them to the leader, and the leader's messages to them.
That was not built. It needs new messages with n² copies of reports, and is still incomplete: a report's chain may be unavailable, and honest nodes may disagree on a header's time.
Both cases need more than `f` nodes that are faulty or slow at once.

### Four other extensions, tried and dropped

A cell is the time to the first commit. In the second and third case, no view had started for 5 minutes, and two leaders then sent only timeouts and responses. In the third, one of them also responded to a probe from the start of that outage.

| The extension is | Two nodes hide a disk of 9 s | Two leaders stall | They also respond late |
|---|---|---|---|
| **4 s per level, as now** | 256 s | 105 s | 105 s |
| Doubled per level | 72 s | Over 300 s | Not run |
| At least eight response times of the slowest voter | 54 s | 105 s | Over 300 s |
| At most that | 154 s | 5 s | Over 300 s |
| Exactly that | 54 s | 5 s | Over 300 s |

The last meets both known cases, and only because their faulty nodes respond on time. Each option gives the faulty nodes a longer stop than it removes, so none was kept.

## Options that were only argued

| Option | Why it lost |
|---|---|
| After `f + 1` failed views, trust the slowest announcement | One false claim after an outage of seconds buys a view of a minute |
| A constant cap on the extension | [It stopped all commits](bugs/bug-capped-view-timeout-stops-commits.md) |
| Grow the timeout only after a late message shows that it was too short | A slow log or a long base sends none |
| Count the timers in rounds of probes | Eight broadcasts per verdict instead of one, and it does not fit the proposal limit |
| Give only one view in `f + 1` the extension | 44 s instead of 55 after an outage of 5 minutes, by calculation, for one more rule |

## Wrong guesses

- **That a restarted node missed its target on a padded link because the others no longer timed out in advance.** Counting probes for R3 did not fix it. The node also had no round trip to any peer, so its padded probes underestimated its link for 5 s, and it deferred a fetch.
  It now takes that round trip from the first probe of each connection.
- **That B6 could end the view of an `enclave-only` ledger with only a majority.** A view ends only on a quorum's timeouts. Such a ledger stops after 64 blocks anyway, because `prepared` needs a quorum too.
- **That suspensions could go.** An earlier measurement of `abuse-rejoins` without them had ten times the p99, so a rejoin record still skips failed leaders.

## Blocks that take over 10 s

These still never commit, and no timeout changes that: B4 refuses a header that is 10 s old, because a receipt promises that honest nodes held the entry within 10 s of its time. Batches may take any time, since the next view finds them in the pools.
A header shares its connection with the heartbeats, so dating it by an earlier heartbeat would pass the test and help no real link. The leader could date headers ahead by the delay, but B4 refuses those wherever the delay is shorter, first at the leader itself.
That needs votes that wait for a header's time, which is a change to the time rules for links on which a commit takes over 30 s. It was not built.
