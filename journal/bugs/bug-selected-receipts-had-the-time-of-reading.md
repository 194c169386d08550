# Receipts of an inbox, a lookup and a statement had the time of reading

**Found by:** independent model tests of the clients, and of a record of their requests.

**How it showed:** A payment that was fetched 10 s after its commit had a `recorded_at` 10 s after the original's. A recipient has no other receipts, so none proved by when it had been paid.
A first change only weakened the manual.

**Cause:** `SelectEntries` proved its page with the newest certificate, and a statement asked for the newest one for its sent entries too.

**Fix:** Both return the earliest certificates, and the client checks them against a postdating node as it does for a stream, also in pushed pages. See [the decision](../selection-certificates.md).

**What remains:** Nodes of 0.8.0 send no such certificates, so the time is right only once one of the asked nodes is upgraded.

**Tests:** `test_a_received_receipt_has_the_time_of_its_entry`, `one_node_cannot_postdate_an_inbox_or_a_lookup`, `a_pushed_receipt_is_not_postdated`.
