# `append` continued after an entry above a lowered limit

**Found by:** an independent model tester of the clients, after [a related fix](bug-append-continues-after-failure.md).

**How it showed:** `max_entry_bytes` was lowered while `append` ran. One line was rejected, and the following lines committed.

**Cause:** The command checked its input against the limit of its start, and the writer against the newer one.

**Fix:** The command stops reading at any entry that the writer rejects at once.

**Failed attempts:** None recorded.

**Cost:** None.

**Test:** `test_a_running_command_stops_at_an_entry_above_a_lowered_limit`.
