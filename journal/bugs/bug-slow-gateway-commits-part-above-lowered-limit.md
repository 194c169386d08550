# On a slow link, a bulk request with an oversized entry commits in part

**Found by:** an independent model tester of the fixes for silent connections.

**How it showed:** A read filled a pinned gateway's simulated link of 500 kbit/s while `max_entry_bytes` was lowered. A bulk request with a larger entry got 504, and its first entry committed.

**Cause:** The gateway waits 1 s for the current limit, and then relies on the one that it knows.

**Fix:** A request with several entries sends none until a quorum or the pinned node has stated its epoch. Without that answer it gets 503.
A repeat whose last entry is proved to be committed can append nothing, so it still needs no quorum. A [silent connection](bug-silent-connection-fails-first-request.md) no longer fails that wait.

`nuvale append --first-sequence` had the same defect if its first node was behind: it waited only 1 s for a quorum. A test of `--node` without that option passed on 0.5.0, so that path is unchanged.

**Cost:** Without a quorum, a bulk request with a new entry gets 503 instead of 504, and neither it nor such a command reports the entries that were committed before.
A bulk request on a silent connection waits half of the timeout. `append --first-sequence` takes two more round trips.

**Tests:** `test_a_request_above_a_lowered_limit_appends_nothing` and `an_outdated_node_cannot_confirm_the_entry_limit`.
`test_a_repeated_bulk_request_needs_no_quorum_for_the_limit` guards repeats.

**A regression:** An independent model tester of this fix blocked a client's packets to three of seven nodes, and its files and bulk requests failed. `max_faulty + 1` voters that are ready now suffice too.
A node that has just been cut off can still be ready for some seconds. `ready_nodes_confirm_the_entry_limit_to_a_client_that_reaches_no_quorum` shows the regression.

The next tester showed [that interval](bug-cut-off-site-confirms-old-limit.md) on real processes.
