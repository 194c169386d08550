# The manual's curl commands saved errors as receipts

**Found by:** an independent model tester of the clients.

**How it showed:** After a 504 and the documented repeat, `receipts.jsonl` failed verification.

**Cause:** The commands appended the output of `curl --fail-with-body` whatever its exit code.

**Fix:** The manual's `call_and_save` function saves a response only after curl has succeeded.

**Cost:** None.

**Test:** `test_the_commands_of_the_manual_append_each_message_as_one_entry`.
