# The reuse of a key after 8 calendar days paid twice

**Found by:** an independent review of the rule for expiry, on real processes, before its release.

**How it showed:** After a jump of the nodes' and the client's clocks, or once slow clocks of a new ledger were corrected, a changed list paid two entries twice. With right clocks, the comparison of a list with entries of 8.5 days ago appended under their keys.

**Cause:** The writer let other bytes take a key whose entry was 8 days old by the calendar, although the nodes still knew it. The model did not have that rule.

**Fix:** The rule is deleted.

**Cost:** After the ledger was stopped, other bytes under an old key are a conflict until it has run for 8 days in all.

**Test:** `a_key_that_slow_clocks_have_dated_commits_its_entry_once`, whose last steps required the reuse.
