# A statement from Python verified without its first line

**Found by:** an independent test of the clients.

**How it showed:** A statement was saved with `write_receipts`. Without its first line and a received payment, `verify --require-complete` exited 0.

**Cause:** Only the command and the gateway marked a statement's lines.

**Fix:** A receipt knows that it is of a statement, and `write_receipts` marks it. `Receipt.to_json` still returns a single receipt, which must verify alone.

**Test:** `test_saved_receipts_of_a_statement_do_not_verify_without_its_first_line`.
