# An inbox kept its page length on a slow link

**Found by:** an independent test of clients, at 1 Mbit/s.

**How it showed:** `inbox`, `find` and `statement` exited 3 without a receipt at every attempt, once 2 MiB were waiting. `list` delivered the same entries.

**Cause:** Their reader does not use the pager, and so lacked its limit on pages after a timeout.

**Fix:** It uses the same `PageCountLimit`. A page at the tip does not count, because it may have waited for an entry.

**Test:** `an_inbox_shortens_a_page_that_the_link_cannot_carry_within_the_timeout`, which fails without the fix.
