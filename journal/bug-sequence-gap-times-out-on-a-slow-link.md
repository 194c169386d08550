# A request past a stream's head times out on a slow link

**Found by:** an independent model tester of the clients' fixes.

**How it showed:** At 0.5 Mbit/s, with a last entry of 60 kB, the gateway answered 503 instead of 409 `sequence_past_head`. Release 0.5.0 does so too.

**Cause, from reading:** `find_head_by_length` starts after a whole timeout and takes about 3 s. `Writers::commit_entries` cancels it 1 s after the timeout.

**Not fixed, and not attempted.**

**Test:** none.
