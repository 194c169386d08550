# Keyed appends failed after clocks that had been ahead were corrected

**Found by:** an independent test of the operator's tools, before the key index was released.

**How it showed:** The nodes' clocks were 12 days ahead for 5 s. After the correction, all keyed appends failed for 57 s, until the next idle commit. If a client had closed a time meanwhile, they did not resume, even after a restart. The health reported a complete index.

**Cause:** The nodes had deleted their runs. A lookup needs the days that count by the client's clock, but the backfill and the health used the ledger's time alone, which was still ahead.

**Fix:** Both use the earlier of the ledger's time and the median of the voters' clocks. [Other options](../key-index.md#time).

**Tests:** `deleted_keys_are_counted_and_read_again_by_the_median_of_the_clocks`, `keyed_appends_resume_after_wrong_clocks_have_deleted_the_keys_and_closed_a_time`.
