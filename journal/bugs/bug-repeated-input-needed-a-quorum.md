# A repeated file or bulk request needed a quorum

**Found by:** an independent test of payments, with 3 of 7 nodes down.

**How it showed:** `nuvale append --idempotency-key`, `--records` and `POST /v1/records` timed out for committed keys. Only `POST /v1/entries` returned the receipt.

**Cause:** They check an input before its first entry: they confirm the epoch, or search for later keys of a list. Both take a quorum, and protect only new keys.

**Fix:** If such a check takes over 250 ms, the client looks up the input's keys, and skips the check once `max_faulty + 1` nodes have found them all. The lines of a pipe are not known beforehand, and still need a quorum.

**Cost:** One more lookup per input while checks are slow.

**Test:** `only_an_input_with_a_new_key_waits_for_its_check`.
