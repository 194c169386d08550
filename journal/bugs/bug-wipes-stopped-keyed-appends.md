# Guarded wipes stopped keyed appends, while the status asked for no action

**Found by:** an independent test of the limits.

**How it showed:** Two of four nodes were wiped in turn, and a third was killed. Keyed appends timed out, although `status` had promised that appends survive a failure.

**Cause:** The index counted as optional, but a keyed append needs it on `max_faulty + 1` voters.

**Fix:** A gap among the live keys is the cause `key_index_incomplete`. The margin counts the voters without it, and such a node passes no verification of its copy, on which a wipe and a removal rest. The node stays ready: otherwise a restore of all nodes would stop the numbered appends too.

**Cost:** Release 0.8.0 discards a report with an unknown cause, so its nodes are told `history_missing`.

**Test:** `the_status_and_a_wipe_count_the_nodes_that_lack_the_key_index` and `the_margin_counts_the_voters_with_a_complete_key_index`.
