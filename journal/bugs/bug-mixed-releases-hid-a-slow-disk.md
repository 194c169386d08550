# A cluster of two releases hid a slow disk

**Found by** an independent review of [the probes](../quorum-response-time.md), on real processes.

**Symptom.** During an upgrade from 0.8.0, two of seven nodes were down, and a third one's counter took 1 s per write. Four appends took up to 52 s each and 11 to 29 views. With one release they take 4 to 8 s and one view.

**Cause.** Each release was blind to the other's slow disks. Release 0.8.0 announces its slow writes and responds to a probe at once. The new one delayed its responses, and neither sent nor read announcements.
Three nodes of the other release then timed out, and the rest joined them.

**Fix.** An announced delay counts as its sender's response time for 1 s. Before format version 3, which 0.8.0 cannot run, every voter also announces its slow writes.
The ranking is still that of the fastest quorum, so a false announcement gains no more than a late response. No safety rule reads these times, and no message has changed.

| Nodes of 0.8.0, where node 0 is slow | Before: appends in s; views | After |
|---|---|---|
| 0 | 44, 32, 32, 4; 29 | 8, 4, 4, 4; 1 |
| 1 to 6 | 52, 4, 4, 46; 27 | 8, 4, 4, 4; 1 |
| 0, 2 and 4 | 42, 4, 4, 4; 11 | 8, 4, 4, 4; 1 |
| 1, 3, 5 and 6 | Not run | 8, 4, 4, 4; 1 |

**Rejected.** A node could announce the age of its own pending probe, without a timer for its writes. It probes only while it suspects the leader itself, which may be after the others have timed out.

**Cost.** One rule and about 70 lines that serve only the upgrade. Before format version 3, a node whose writes take over `commit_allowance` broadcasts a few short messages a second, as in 0.8.0.

**Tests.** `announcements_show_a_slow_counter_until_format_version_3`, in which the slow node's responses do not wait for its disk. Its half without announcements must end views.
`announced_writes_count_for_a_second_and_only_if_the_quorum_needs_their_voters` has the ranking and the lifetime.
