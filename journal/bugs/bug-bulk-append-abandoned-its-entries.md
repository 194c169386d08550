# A bulk append abandoned its entries although others committed

**Found by:** a review of `KeyedWriter::append_many`, which is Python's `append_many_once`.

**How it showed:** Two consecutive keys timed out, as repeats do whose entries are in an unreachable archive. All entries that were not queued yet got an unknown outcome without an attempt.

**Cause:** The call took the first timeout for an outage unless the very next entry had an outcome. It did not look at the later ones, which had committed.

**Fix:** After a timeout it waits for all queued entries, and continues if one of them commits.

**Cost:** Each such wait can take one timeout. An input whose first 32 MiB all time out still ends there.

**Test:** `consecutive_timeouts_abandon_no_entry_while_later_ones_commit`.
