# A commit dropped a pending block that a report could need

**Found by:** an independent model tester of consensus, from reading [the handling of pending blocks](bug-start-discarded-a-pending-block.md).

**How it showed:** Only in a test. It was not reproduced on processes.

**Cause:** A commit of another fork dropped a replayed block that was still pending, although a report may need it (V2).

**Fix:** A commit keeps it with the other discarded blocks.

**Failed attempts:** None recorded.

**Cost:** Not measured.

**Test:** `replayed_blocks_that_lose_to_a_fork_while_pending_still_prove_their_votes`.
