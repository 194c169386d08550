# `bulk_transfer` printed no receipt of a batch with a failed entry

**Found by:** an independent model tester of the clients.

**How it showed:** One empty line made it commit 1,000 entries, print nothing and exit as rejected.

**Cause:** Both examples appended empty lines, and returned at a batch's first error.

**Fix:** They skip empty lines, and print the receipt of every committed entry before the error.

**Cost:** None.

**Test:** `test_bulk_transfer_splits_lines_and_prints_every_receipt`.
