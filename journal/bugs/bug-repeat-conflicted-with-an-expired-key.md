# After a restart, a repeat conflicted with an expired use of its key

**Found by:** independent model tests of storage and of the public interfaces.

**How it showed:** A member reused a key after 12 days, and the entry committed. For about 1 s after a restart of three nodes, its repeat was a `key_conflict` with the old entry.
While the archives were unreachable, it timed out.

**Cause:** The key window started at position 0 until a background step had searched it, and a lookup returned the first match. A comment called an earlier start safe.

**Fix:** A lookup returns a key's last use, and searches the window's start itself. If that needs the archive or an incomplete time index, it checks the header of each match instead.
The background search has its own thread, so a hung archive no longer delays the index's flushes through it. [The decision](../key-terms-and-window.md) has the options.

**Cost:** One thread per node. A key that a member has appended twice within the window, bypassing the SDKs, now names its last entry.

**Tests:** `the_first_answer_after_a_start_has_no_expired_use_of_a_key`, and `a_key_counts_for_over_seven_days_and_then_expires`, which no longer waits for the right answer. `runs_are_written_while_the_search_for_the_key_window_hangs` shows the separate thread.
