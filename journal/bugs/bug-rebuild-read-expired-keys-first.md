# A rebuilt index covered the expired history before the live keys

**Found by:** an independent model review of the design.

**How it showed:** All nodes lost `index/`. Keyed appends waited until they had read 3 GB of entries that were 20 days old.

**Cause:** A gap was read from its start, and keys shared their index with the inboxes, which need all of the history.

**Fix:** [The key index](../key-index.md) reads backward from the newest position, and stops at the first stored day.

**Test:** `a_rebuild_of_the_key_index_reads_no_expired_history`, which was expected to fail before.
