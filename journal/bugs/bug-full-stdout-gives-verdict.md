# With stdout on a full disk, checks exited with their negative verdict

**Found by:** an independent model tester of the clients.

**How it showed:** `verify`, `audit`, `status` and `receipt` exited 1 on valid input. For `receipt`, that means that the entry does not exist, so a script could append it again.

**Cause:** Only `append` gave a failed write an exit code.

**Fix:** The function that writes to stdout gives it code 3, for every command.

**Cost:** None.

**Test:** `a_failed_write_to_stdout_is_no_verdict`, with `/dev/full`.
