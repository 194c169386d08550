# An export failed on a slow link after a short entry

**Found by:** an independent model tester of the [fix that shortens pages](bug-export-page-outlasts-the-timeout.md).

**How it showed:** At 1.5 Mbit/s, `export` exited 3 if a stream of large entries began with a short one.

**Cause:** A page is requested by its count of entries, which the reader derives from the sizes in the previous page. The short entry made the second page as long as the one that had timed out, and a reader shortened its pages only once.

**Fix:** Each call of `next_page` may fall back to single entries once, and pages then at most double in length.

**What failed:** Without the limit on growth, a second tester's export spent one timeout per short entry: 14 of 110 rows in 180 s.

**Rejected:** Falling back whenever an estimate is low. One stream's progress would then repeat another's timeout without a useful bound.
Sizing pages by `max_entry_bytes` would read four short entries per round trip.

**Cost:** On such a link, a run of N short entries before large ones can discard about log2(N) timeouts of transfers.

**Tests:** `a_member_reader_shortens_its_page_again_after_a_short_entry` and `a_member_reader_needs_no_timeout_per_short_entry`.
