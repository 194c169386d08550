# In an outage, Python's `append` took several timeouts and then committed

**Found by:** an independent model tester of the clients.

**How it showed:** With 30,000 concurrent calls and a timeout of 2 s, calls took up to 10 s.

**Cause:** The timeout started after the wait for space, so each 8 MiB of earlier calls added one. Rust's `append_when_ready` had
the same defect.

**Fix:** The timeout of Python's `append` starts at the call. `append_when_ready` and `append_many` exist to pace inputs of any
length, so each commit during their wait restarts it, and in an outage all waiting calls end within one timeout.

**Cost:** A Python `append` behind a backlog of more than one timeout is now rejected as `not_sent`, also on a healthy ledger.

**Test:** `waiting_calls_do_not_take_one_timeout_each_during_an_outage`.

**Still open:** A Rust call that waits while others commit outlasts its timeout. Not restarting the timeout was considered and not tried: by reading the code, it rejects the end of any pipelined input that takes
longer than one timeout on a healthy ledger, and an entry that waits for a long predecessor on a slow link. `known_issue_a_waiting_call_ends_within_its_timeout` is expected to fail.
