# Nodes stayed ready while their statement stores hung

**Found by:** an independent test of consensus.

**How it showed:** All of four nodes were ready for 90 s, and reported evidence only after the hang.

**Cause:** Health covered the log and a probe of the disk, and not the statement thread.

**Fix:** A read or write of the store's files that lasts over 5 s is the cause `statement_store_blocked`. The node is not ready, and still counts as a voter, because it votes.

**Rejected:** The age of the whole request, which a faulty peer can raise with archived blocks or a flood. And the cause `disk_unavailable`, with which `status` would report no quorum while entries commit.

**Cost:** Release 0.8.0 does not know the cause, so its `status` omits it for other nodes.

**Test:** `a_node_whose_statement_store_hangs_is_not_ready_and_still_votes`.
