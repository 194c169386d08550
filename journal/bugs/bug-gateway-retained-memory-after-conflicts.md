# The gateway retained memory after conflicting bulk requests

**Found by:** an independent model tester of [the saved prefixes of bulk requests](bug-gateway-bulk-repeat-never-succeeds.md), which caused it.

**How it showed:** After 4,000 requests that conflicted after one entry, the gateway held 570 MB, against 59 MB with 0.5.0.

**Cause:** Each saved entry kept the proof of its whole page. Prefixes were saved after a final 4xx too, and never expired.

**Fix:** The gateway saves nothing after a 4xx, keeps at most 64 prefixes, and drops those that are 10 minutes old.

**Failed attempts:** None recorded.

**Cost:** That limit at first [displaced a needed prefix](bug-obsolete-prefixes-blocked-bulk-repeat.md).

**Test:** `test_rejected_requests_retain_no_memory`.
