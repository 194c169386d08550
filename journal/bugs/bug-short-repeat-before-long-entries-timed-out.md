# The repeat of a short entry timed out if long ones followed it

**Found by:** an independent model tester of [the limit on a query's bytes](bug-repeat-of-long-entries-fails-on-slow-link.md).

**How it showed:** At 1 Mbit/s, the repeat of an entry of 200 bytes before 20 of 60 kB exited 3 in 3 of 3 runs.

**Cause:** The query still asked for 16 entries, and took them to be as long as the queued one.

**Fix:** Entries after the queued ones count as `max_entry_bytes`.

**Failed attempts:** None recorded.

**Cost:** [Repeats of one entry at a time became slower](bug-repeat-of-long-entries-fails-on-slow-link.md).

**Test:** `a_repeat_of_a_short_entry_does_not_request_the_long_ones_after_it`.
