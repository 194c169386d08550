# A follower with a full stdout pipe ignored every signal

**Found by:** an independent model tester of the clients.

**How it showed:** `read --follow` still ran 30 s after three SIGINTs and three SIGTERMs.

**Cause:** Only the thread that was blocked on stdout handled them.

**Fix:** A task exits 3 at the next signal from 0.5 s after the first. Without that interval, `timeout`, which sends its signal twice, would cost the output its checkpoint.

**Cost:** A second signal also ends a follower whose reader is only slow.

**Test:** `test_a_repeated_signal_ends_a_follower_that_is_blocked_on_stdout`.
