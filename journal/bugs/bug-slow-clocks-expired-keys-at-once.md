# Keys expired at once when slow clocks were corrected

**Found by:** a review of the retention period, as a known issue.

**How it showed:** It was not run before the fix. If most nodes' clocks are over 8 days behind from the ledger's first start, the keys of that time are old as soon as the clocks are right, and can commit again.

**Cause:** A key's age counts from its block's time. Afterward, the ledger cannot be told from one that was idle for those days.

**Fix:** A node refuses a lookup if the client's clock is over a day ahead of both [the median of the clocks](bug-correct-minority-admitted-misdated-keys.md) and the ledger's time, so no key gets such a block. [Other options](../key-index.md#time).

**Cost:** A client whose own clock is over a day ahead cannot append keys. One of 0.8.0 sends no time, and a client that is as wrong as the nodes is not protected.

**Test:** `a_key_lookup_needs_the_current_epoch_and_a_clock_that_is_not_days_ahead`.
