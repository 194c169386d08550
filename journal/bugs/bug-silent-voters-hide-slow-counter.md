# Two connected nodes without votes hid a slow counter

**Found by** an independent model tester of consensus, with [the capped view timeout](bug-capped-view-timeout-stops-commits.md).

**Symptom.** A needed node's counter took 9 s per write, and two nodes were wiped or silent. The first simulated commit came after 262 s.

**Cause.** A view gets eight writes of the fastest connected quorum. The two announced no slow write, so that quorum appeared to have none.

**Fix.** A node also ranks only the voters that have timed out for the previous view. Wiped, hung and cut-off nodes send no timeouts. With two wiped nodes the
first simulated commit takes 46 to 64 s. V1 says why a false announcement keeps no failed leader. No safety rule reads these limits.

**Rejected.** The slow node could withhold its own timeout instead. The others have timed out by then, so every view would end as soon as it had committed.

**What remains.** Faulty nodes that send timeouts and no votes still hide the disk. Ignoring two fast participants would let two faulty ones set the limit.
`known_issue_nodes_that_send_only_timeouts_hide_no_slow_counter` is expected to fail.

**Cost.** While that limit is the higher one, a node repeats its last timeout every 50 ms. A false announcement can delay a leader change until an honest
node that missed the previous one times out.

**Tests.** `connected_nodes_that_do_not_vote_hide_no_slow_counter`, `wiped_nodes_hide_no_slow_counter` and, for the repetition,
`false_write_delays_and_lost_timeouts_do_not_keep_a_failed_leader`.

**In 0.9.0** nodes that send only timeouts gain nothing, and those that also respond to probes still do: see [quorum-response-time.md](../quorum-response-time.md).
