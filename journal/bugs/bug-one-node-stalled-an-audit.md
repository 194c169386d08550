# One node stalled an audit

**Found by** an independent test of the operator's tools.

**How it showed.** A node answered every request with block 1. An audit of 161 entries had not ended after 90 s.

**Cause.** Nothing compared a block's epoch and height with the request, and a replay ignores repeats. Valid blocks, one per response and each just within the timeout, had the same effect.

**Fix.** Another block than the requested one is a bad response. While the audit gets less than 16 MB per second of waiting, it gives each node a turn. Turns start at 5 s, and double after each cycle.

| Rejected | Why |
|---|---|
| Repeat a late request on a second node | A faulty node answers just before any delay, with one block |
| End a turn during a request | In an outage no request would reach its timeout until the turns had grown, which takes 420 s in place of 30 s with 7 nodes (calculated) |
| Rotate at any rate | Healthy audits would read from distant nodes, and wait for stopped ones |

**Cost.** On a slow link, each turn reads the uncommitted blocks again, and a stopped node costs one timeout. A faulty node can still hold an audit at 16 MB/s.

**A regression.** An independent test audited 150 MB at 80 Mbit/s while one of four nodes had the history. That took 110 s against 16 s with 0.8.0, because each turn of 5 s was followed by three timeouts.
A turn now lasts at least as long as all failed turns have taken, which gives 48 s in one run. One round of timeouts remains. The test is `a_slow_node_gets_as_much_time_as_the_failures_of_the_others_have_taken`.

To remove that round, the audit would have to ask the other nodes while it keeps reading, and to skip those without the block. That was not built: it delays the end of each faulty node's turn.
`known_issue_the_audit_keeps_reading_from_a_slow_node_that_alone_has_the_history` is expected to fail.

**Tests.** `the_first_repeated_block_is_a_bad_response` and `the_audit_leaves_a_node_that_sends_valid_blocks_slowly`.
