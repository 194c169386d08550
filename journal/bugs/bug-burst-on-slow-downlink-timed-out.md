# A writer left a healthy node when its own downlink delayed receipts

**Found by:** an independent model tester of [a fix for nodes that withhold batches](bug-writers-stay-on-withholding-nodes.md), which caused it.

**How it showed:** With a downlink of 256 kbit/s, a burst of 60 entries of 10 kB took 17 s instead of 1 to 2 s, and 5 of 7 bursts timed out.

**Cause:** Queued receipts looked like a slow node. The writer moved, discarded them, and downloaded its own payloads as proofs.

**Fix:** That fix was reverted. Such a move is rarer without it, and as expensive: 0.5.0 failed 3 of 6 bursts of 30 or 60 kB entries at 256 or 512 kbit/s.

**Failed attempts:** None recorded.

**Cost:** The revert reopened the earlier bug.

**Test:** None in the repository.
