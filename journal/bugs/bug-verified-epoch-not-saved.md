# An epoch from a verified receipt was not saved

**Found by:** an independent model tester of the clients.

**How it showed:** After Python's `verify_receipt` of a self-contained receipt, `nuvale verify` refused the client's own later
receipts.

**Cause:** `add_epoch_proof` adopted the epoch without saving it, and later saves were only for unknown epochs.

**Fix:** It saves the epoch first, in Rust too.

**Cost:** One write per new epoch.

**Test:** `test_an_epoch_from_a_verified_receipt_is_saved`.
