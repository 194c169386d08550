# A keyed bulk input committed in part above a lowered limit

**Found by:** an independent test of the clients.

**How it showed:** Three new records, of which one was too long, got 413 or exit code 1, and the other two committed.

**Cause:** The check used the highest limit of all epochs, because any record might be a repeat.

**Fix:** It confirms the epoch, and exempts only committed keys. See [the decision](../append-verdicts.md).

**Cost:** One query of a quorum per input with several entries, as for numbered ones.

**Test:** `test_a_bulk_request_above_a_lowered_limit_appends_nothing_unless_it_is_a_repeat`.
