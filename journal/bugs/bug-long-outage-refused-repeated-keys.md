# Repeats timed out after a day without a quorum

**Found by:** an independent test of payments, with 3 or 4 of 7 nodes killed and all clocks advanced by 25 hours.

**How it showed:** Every repeat of a committed key timed out. After 23 hours it got its receipt.

**Cause:** The [check of the client's clock](bug-correct-minority-admitted-misdated-keys.md) refused the whole lookup if the last block was over a day old and the node had no median, which takes `2f + 1` clocks. It protects only new keys.

**Fix:** A node answers if every key is used. Without a median, `LookUpKeys` also reports a part of the keys as used, and the others as unknown. Any other lookup is still refused, because only a refusal names the clock.

**Cost:** A node searches its index before such a refusal.

**Test:** `a_node_without_a_median_of_the_clocks_reports_used_keys_and_no_absent_key`. No test covers the same change in `FindKeys`.
