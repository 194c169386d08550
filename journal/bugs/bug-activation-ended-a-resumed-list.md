# The activation of format version 3 ended a resumed list

**Found by:** an independent test of clients, in 10 of 12 commands.

**How it showed:** A valid list exited 1 with "an earlier entry of this writer was rejected", although each earlier entry had its receipt. Nothing was paid twice.

**Cause:** The writer of version 2 handed its entries over while it still compared repeats. The next writer cannot wait for those, so it ended the list.

**Fix:** The handover waits for the comparisons of a list.

**Test:** `a_list_continues_if_the_activation_falls_into_the_comparison_of_a_repeat`, which fails without the fix.
