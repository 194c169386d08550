# A writer resent a committed submission after each page

**Found by:** the developers. `waiting_for_space_admits_only_what_the_link_carries_within_the_timeout` failed now and then.

**How it showed:** On a simulated slow link, a writer moved to another node while a submission of 256 KiB was committing. Later entries then timed out.

**Cause:** After `SEQUENCE_USED`, the writer read one page. If that ended within the submission, it sent and hedged all of it again to get the next refusal. The mock's pages are short,
and [the limit on queries](bug-repeat-of-long-entries-fails-on-slow-link.md) made real ones shorter than a submission too.

**Fix:** After such a page, the writer and its standby query the rest. **Cost:** none.

**Test:** `a_submission_that_a_page_proves_in_part_is_not_resent`.
