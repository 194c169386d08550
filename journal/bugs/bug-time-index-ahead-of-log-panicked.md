# A node whose log was behind its time index panicked at every start

**Found by** an independent test of storage.

**Symptom.** On a ledger of over 8 days, after a full disk, a flipped bit or a truncated segment: `rows 255..256 exceed Blocks`, also in `recovery export`.

**Cause.** `index/times` may be ahead of the log. Client calls wait for the catch-up, but the key window searched its runs at once, and probed a height without a row.

**Fix.** The runs and the dated size are cut to the committed blocks where they are read, so no caller needs to know. A height without a row is an error.

**Rejected.** Discarding such an index would make a plain crash read every header again, from the archive too.

**Other indexes.** The snapshot is compared with the log, and the tables are truncated to it. Envelope runs beyond the log are deleted, and so are pending repairs.

**Cost.** One more read lock per search.

**Tests.** `an_index_that_is_ahead_of_the_log_gives_the_times_of_the_logged_blocks`.
