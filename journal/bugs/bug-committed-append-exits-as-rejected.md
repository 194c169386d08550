# `append` exited as rejected after it had committed

**Found by:** an independent model tester of the clients.

**How it showed:** With stdout on a full disk, the exit code was 1. A script that repeats rejected entries would append them
twice.

**Cause:** Only unknown entries selected exit code 3.

**Fix:** A failure to print receipts or to save the checkpoint also selects it.

**Cost:** None.

**Test:** `a_committed_entry_whose_receipt_cannot_be_printed_is_not_reported_as_rejected`.
