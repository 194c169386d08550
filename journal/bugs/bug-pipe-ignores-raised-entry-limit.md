# A running `append` never adopted a raised `max_entry_bytes`

**Found by:** an independent model tester of the clients.

**How it showed:** The limit was raised to 200,000 while `append --lines -` ran. A later line of 100,000 bytes ended it with exit code 1.

**Cause:** The command checked its whole input against the limit of its start.

**Fix:** It reads entries of up to 1,000,000 bytes, and asks a quorum for a newer epoch before it refuses one from a pipe.

**Cost:** During an outage, an oversized entry from a pipe gives exit code 3 after the timeout.

**Test:** `test_a_running_command_adopts_a_raised_limit`.
