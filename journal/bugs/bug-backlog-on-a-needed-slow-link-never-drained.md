# The backlog on a needed slow link never drained

**Found by** an independent test of the core, on real processes. **It is narrowed, and not closed.**

**Symptom.** Two of seven nodes were down, and a third had an inbound link of 1 MB/s, which carried the load of 440 kB/s. That node was down for 8 s. After 35 s more the backlog had grown, the link was full, and honest leaders had changed up to 31 times.
That happened in five of six runs, and in none of four with bf10fef6.

**Causes.** Both fill the link with copies, after which every round takes seconds and the state sustains itself.

- The writers hedged 10 to 23 MB of a load of 15 MB. The time for a writer's debt had moved under the cap of a third of the oldest entry's remaining time, which is near zero in such a backlog.
  A hedge also copied every overdue submission, although a writer with a backlog compares no latencies.
- A probe overtakes the batches on a link. The quorum responded within 50 ms while the needed node waited seconds for its batches, so view after view ended without a commit.

**Fix.** The debt's time is outside the cap again, and a writer with a backlog copies only its oldest submission. A voter whose link is saturated delays its response, by at most an eighth of `max_view_timeout`.

**Options.** Runs that drained, on a loaded machine whose load changed between the series. The first figures of the first three rows are of one interleaved series.

| Change | Drained |
|---|---|
| None | 1 of 6, and 4 of 7 in other series |
| **All three** | 6 of 6, and 6 of 7 in other series |
| Those, and at least 5 s between the hedges of a writer with a debt | 5 of 6 |
| The debt alone; both changes of the writer | 1 of 3; 1 of 2 |
| No hedges at all, with the new nodes; with those of bf10fef6 | 1 of 3; 3 of 3 |
| The delayed response alone; without hedges | 3 of 4; 3 of 4 |
| All three, where a link counts as saturated for 1 s longer | 3 of 6 |
| Both changes of the writer, and a backoff that counts every view and decays half as fast | 3 of 6 |

**Wrong guesses.** That the hedges alone were the cause: without any, the new nodes still lost over 20 views. That the limit on a flooding peer made the node fetch copies: the simulation never reached it.

**What remains.** The timed simulation, whose slow link has long queues and is slow in both directions, still collapses, and does so with bf10fef6 too. With only the inbound direction slow, 2.4 MB of hedges
sufficed for that, and three of four seeds recovered without any. The slow node also fetches hundreds of batches there. `known_issue_the_backlog_of_an_outage_drains_over_a_needed_slow_link` is expected to fail.

**Cost.** A faulty leader that saturates a link that the quorum needs keeps its view for up to 4 s without a commit, as an unconfirmed offer already allowed, and a silent one for up to 1 s.
A writer with a debt waits up to 2 s longer for a hedge, also near its deadline, as in bf10fef6. No safety rule reads these times.

**Tests.** `debt_delays_the_hedges_of_entries_near_their_deadlines` had 20 resends before, and `writer_with_a_backlog_hedges_only_its_oldest_submission` 19.
`a_saturated_link_delays_a_response_by_at_most_500_ms_unless_the_connection_is_new` has the probes.
