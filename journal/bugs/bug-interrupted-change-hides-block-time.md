# An interrupted change hid the block time from the next one

**Found by:** an independent model tester of the checks of block times.

**How it showed:** All nodes crashed with a logged change, and restarted with clocks an hour behind. A second change passed the checks, and a complete range went from 20 entries to 30.

**Cause:** From reading, the estimate takes the ended epoch's last header, but block times start at the header with its last leaf.

**Fix:** None, and none was tried. The estimate should use that header.

**Cost:** None.

**Test:** `test_change_after_interrupted_change_keeps_range_complete` in `python/tests/known_issues/test_restart_with_pending_change.py`, which is expected to fail.
