# A restart forgot the wrong clocks, and appends stayed stopped

**Found by** an independent model reviewer of the manual's arguments. It was reproduced in the simulator only.

**Symptom.** After more than `f` wrong clocks, two nodes hold a misdated block and two are down. A third node that had heard the clocks gets the block accepted (B6). After its restart, nothing committed.

**Cause.** The highest announced times were only in memory.

**Fix.** Every request to the statement store carries them, with the committed height. A node that newly appears over 4 s ahead causes a request. A start restores the times unless the
log has a later commit, and the next commit ends them. A restarted node thus knows no more than one that kept running, so the waiver has no new cause. Earlier releases ignore the key.

| Rejected | Why |
|---|---|
| A log record | A new format, which earlier releases and the audit would have to read |
| A write for each announcement | An idle ledger would write every second |
| Deleting the times at a commit | A crash before that write would count a corrected clock as a fault again |

**What remains.** If a node's own clock was as wrong as the median, and it stored no statement meanwhile, it forgets that. If no running node ever heard the clocks, the stop remains too.
Committing the entries with a corrected time would end it, and would change the time of a block that may have a receipt. That was not built.

**Cost.** 10 bytes per node in each write of the statement store.

**Tests.** `a_restarted_node_that_heard_the_wrong_clocks_gets_a_misdated_block_accepted` and `an_implausible_time_is_stored_once_and_ends_with_a_later_commit`.
`known_issue_appends_continue_with_two_holders_and_two_stopped_nodes` is expected to fail.
