# The repeat of a bulk request never completed

**Found by:** an independent test of the limits.

**How it showed:** The entries of two concurrent bulk requests alternated on the keyed stream. Every repeat of one of them timed out.

**Cause:** The writer read each run of consecutive sequence numbers with a request of its own, and so each entry.

**Fix:** A lookup of version 3 names positions, and one request reads the entries at up to 160 of them. The writer of version 2 reads across gaps of up to 32 entries.

**Cost:** A field of `SelectEntriesRequest`.

**Tests:** `a_bulk_repeat_of_scattered_entries_takes_no_read_per_entry`, and `a_bulk_repeat_of_alternating_entries_takes_no_read_per_entry`, which was expected to fail before.
