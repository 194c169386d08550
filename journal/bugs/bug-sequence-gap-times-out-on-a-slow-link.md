# A request past a stream's head times out on a slow link

**Found by:** an independent model tester of the clients' fixes.

**How it showed:** At 0.5 Mbit/s, with a last entry of 60 kB, the gateway answered 503 instead of 409 `sequence_past_head`. Release 0.5.0 does so too.

**Cause, from reading:** `find_head_by_length` starts after a whole timeout and takes about 3 s. `Writers::commit_entries` cancels it 1 s after the timeout.

Before that, every node sends its own copy of the last entry. `list` and `append` therefore took 13 to 25 s with a timeout of 10 s.

**Fix:** A request to several nodes sets `max_payload_bytes` to 4 KiB. They replace a longer last entry with the head, and keep the certificate.
The client accepts the head that `max_faulty + 1` nodes state, as it does for archived entries. If they differ, it [fetches the last entry](bug-head-of-growing-stream-times-out.md) from one.

**Cost:** One more request while a stream of long entries grows. Nodes before 0.7.0 still send their copies.

**Test:** `test_a_quorum_states_the_head_without_a_long_last_entry`.
