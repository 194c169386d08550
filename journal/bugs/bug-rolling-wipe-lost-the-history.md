# Wiping the nodes in turn lost the history

**Found by:** the developers, on real processes of 0.2.0.

**How it showed:** 285,647 of 300,000 entries were lost. [health.md](../health.md) has the run.

**Cause:** A wiped node votes before it has the history, and readiness did not count copies.

**Fix:** Readiness counts the complete copies, and the runbook's check [reads them](bug-unread-damage-permitted-a-wipe.md). No command can refuse a wipe without any check.

**Failed attempts:** None recorded.

**Cost:** That check takes at least an hour per TB.

**Test:** `test_rolling_wipe_stops_before_the_last_copies`.
