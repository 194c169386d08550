# On a slow link, a bulk request with an oversized entry commits in part

**Found by:** an independent model tester of the fixes for silent connections.

**How it showed:** A read filled a pinned gateway's simulated link of 500 kbit/s while `max_entry_bytes` was lowered. A bulk request with a larger entry got 504, and its first entry committed.

**Cause:** The gateway waits 1 s for the current limit, and then relies on the one that it knows.

**Not fixed:** No fix has been tried. Waiting for the answer would make bulk requests fail while that connection is silent.

**Test:** `test_a_request_above_a_lowered_limit_appends_nothing`, which is expected to fail.
