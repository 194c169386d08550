# `status` did not name a full counter disk

**Found by:** the developers, from reading and from a review of the tests.

**How it showed:** A node without a counter started on a full counter disk, and `status` said only that it had not voted since its start.

**Cause:** The health probe only read the counter, which succeeds in that state so that the node can serve reads.

**Fix:** After a start with lost state, the probe sends `CheckWrite` until one succeeds. An enclave that has no counter and cannot reserve its space refuses that with `FullDisk`.

**Failed attempts:** A new request was rejected, because it would change the enclave's protocol version.

**Cost:** Not measured.

**Test:** `python/tests/operations/test_full_disks.py`.
