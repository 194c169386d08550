# A failed read hides the holder of restored blocks

**Found by:** an independent model tester of [the wait for that holder](bug-earlier-submit-removed-holder-of-restored-entries.md).

**How it showed:** The holder's archive was unavailable for 3 s during the transfer, and the holder then stopped. In 3 of 3 runs, its peers counted as complete while they lacked 420 to 460 of its entries.

**Cause:** A failed read is sent as a refusal, after which a peer forgets that this node has sent lost blocks.

**Fix:** None in 0.6.0, whose `submit` still refuses to remove the holder.

**Failed attempts:** None recorded.

**Cost:** Not measured.

**Test:** `copies_stay_incomplete_after_a_transient_read_failure_of_the_holder_of_restored_blocks`.
