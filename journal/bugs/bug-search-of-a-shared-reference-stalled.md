# An auditor's search for a widely shared reference stalled

**Found by:** an independent test of the limits.

**How it showed:** 3.8 million entries to 400 members shared a reference. An auditor's `find` returned 1,569 of them in 20 s, and about 120 in an earlier run.

**Cause:** Each page visited a whole page of postings for every party. That used up the page's 100 ms, so each page had one entry.

**Fix:** Once a search has enough candidates, it skips the other parties' postings from the last candidate on. The first 20,000 results now take 0.9 s. A page still seeks once per party.

**Cost:** None.

**Test:** `a_search_of_all_parties_does_not_read_a_full_result_for_each`.
