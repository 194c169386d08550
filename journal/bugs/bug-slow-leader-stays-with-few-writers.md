# A slow leader stays while at most `f` followers have writers

**Found by:** the developers, in the simulator. An independent model tester reproduced it.

**How it showed:** A leader that sent 10 ms late was not replaced in 26 s. In a later run, appends took 63 ms, and none failed.

**Cause:** Likely that a node measures its distance to the leader only with its own batches.

**Fix:** None.

**Failed attempts:** None was built. Idle nodes could send test batches after a peer's timeout, but one faulty node could then keep an idle ledger writing.

**Cost:** Not measured.

**Test:** `known_issue_a_slow_leader_is_replaced_with_one_writer` is expected to fail.

**Fixed in 0.8.0,** and the expected failure is now a normal test: see [judging-the-leader.md](../judging-the-leader.md).
