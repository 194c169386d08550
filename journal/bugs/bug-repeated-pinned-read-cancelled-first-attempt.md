# The repetition of a pinned read cancelled its first attempt

**Found by:** an independent model tester of [the repetition of silent requests](bug-silent-connection-fails-first-request.md), which caused it.

**How it showed:** Four members ran `read --node 0` on archived pages that took 7.6 s each. 7 of 16 reads exited 3, and none with 0.5.0.

**Cause:** The node refused the second copy at its limit of slow reads, and that refusal cancelled the first.

**Fix:** Only a permanent refusal cancels it.

**Failed attempts:** None recorded.

**Cost:** None.

**Test:** `a_failed_repetition_does_not_cancel_a_slow_request`.
