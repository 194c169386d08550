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

**Tests.** `the_first_repeated_block_is_a_bad_response` and `the_audit_leaves_a_node_that_sends_valid_blocks_slowly`.
