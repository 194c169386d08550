# A cap on the view timeout stopped all commits

**Found by** an independent model tester of consensus, who reviewed the [announcements of slow writes](bug-slow-counter-stops-commits.md). No release had the cap.

**Symptom.** In the simulator, nothing committed in 540 s in each of these cases:

| Case | First commit without the cap |
|---|---|
| A needed node's counter takes 9 s per write, and two connected nodes send nothing | 253 s |
| The same counter, two nodes down, and no announcements, as from 0.4.0 | 271 s |
| Two nodes down, and a one-way delay of 3 s to 9 s on every link | 344 s |

On real processes, with that counter and two wiped nodes, nothing committed in 480 s. Without the cap, the append took 279 s. With 0.4.0 it had not committed after 800 s.

**Cause.** The extension of the view timeout ended at 16 s, on two false assumptions. Announcements do not replace it: a connected voter that is silent
counts as fast, so faulty nodes can lower the quorum's write delay to zero. And the 10 s of B4 bound one hop, while a view needs five.

**Fix.** The extension has no limit, as in 0.4.0. A proposal must still reach a quorum within 10 s, as in 0.4.0, because a receipt's time rests on that.

| Rejected | Why |
|---|---|
| Rank only the voters that vote | No node votes while views fail, and a faulty one can vote until it is needed. It does not help links |
| A cap that doubles every `n` failed views | It is unbounded too, with more state and a slower recovery |

**Cost.** After views have failed for a long time, a leader that sends timeouts and then stalls holds its view for the extended timeout.
The first commit still took minutes, against 45 s with the two nodes down, until [a later fix](bug-silent-voters-hide-slow-counter.md).

**Tests.** In the simulator's `long_outages`: `a_slow_counter_commits_although_connected_nodes_do_not_vote`, `a_slow_counter_commits_without_announcements` and
`a_leader_change_completes_over_links_with_a_delay_of_seconds` fail with the cap. `the_timeout_extension_ends_once_views_commit` replaces the test that required it.
