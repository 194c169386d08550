# A restart on a full or hung disk lost received votes

**Found by:** the developers, who had recorded it as a limit.

**How it showed:** In the simulator, a vote's only recipient had a full disk and restarted 9 s later. The conflicting vote reached another node, and no evidence formed.

**Cause:** Only the store sent statements to peers, after its write. Evidence that the witness had found was also written before it was sent, and that write blocks
the consensus thread while the disk is full.

**Fix:** Once a request to the store is 1 s old, the witness verifies what it has only in memory and sends it to all peers, each statement once, and again after a new connection.
Recipients queue it like any message, so they wait for its commit and keep one committed vote per view. Evidence is sent before it is written.

**Options, compared on paper:**

| Option | Why not |
|---|---|
| A new message | Release 0.8.0 cannot decode it. A page with a cursor that no list has reaches its store |
| Pages that start a new list | Each stall would reset the peers' cursors, and repeat the whole list |
| Sending without verification | A faulty peer's invalid signatures would stop the compaction of an honest peer's queue |
| Space that is reserved on the disk | Does nothing for a hung disk |

**What remains:** A crash within about 2.5 s. A flood lengthens that, because each source has only its share of 1,024 checks per second, newest first.
Statements of an epoch that the node has not reached cannot be verified, and are not sent.

**Cost:** Nothing while the store responds within 1 s. Otherwise about 1,024 signature checks per second at most, on the consensus thread.

**Tests:** `a_first_statement_survives_a_restart_on_a_full_disk`, `a_stalled_store_relays_each_valid_statement_once_and_again_for_a_new_peer` and
`a_relayed_page_gives_evidence_and_moves_no_cursor_in_the_store`.
