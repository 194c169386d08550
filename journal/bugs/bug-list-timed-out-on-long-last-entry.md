# A list timed out on a slow link if its stream's last entry was long

**Found by:** an independent model tester of [the shortened pages of lists](bug-list-page-outlasts-the-timeout.md).

**How it showed:** At 0.5 Mbit/s, with a last entry of 60 kB, an unpinned `list` exited 3 without output in 4 of 4 attempts.

**Cause:** Every voter sent that entry, over one link and within one timeout.

**Fix:** After such a timeout, a client takes the ledger's size from a quorum, the stream's length from `max_faulty + 1` nodes, and the entry from one.

**Failed attempts:** None recorded.

**Cost:** Such a list first loses one timeout.

**Test:** `the_end_of_a_stream_needs_only_one_copy_of_its_last_entry`.
