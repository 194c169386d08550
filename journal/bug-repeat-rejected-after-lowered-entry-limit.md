# A repeat was rejected after `max_entry_bytes` was lowered

**Found by:** an independent model tester of the clients.

**How it showed:** A file with a committed entry above the new limit could not be resumed: `append --first-sequence 0` exited 1, the gateway
answered 413, and the SDKs reported the committed entry as rejected.

**Cause:** All three applied the current limit to sequence numbers below the stream's head.

**Fix:** If an epoch has lowered the limit, they fetch the stream's length. Entries below it get the highest limit of all epochs. Such an entry
cannot commit again, so it ends with its original position or with a conflict.

**What remains:** The length is one node's proved prefix, so a lagging node can still cause the rejection, until a later repeat. Rust's `append`,
which cannot wait, and a gateway's open writer know only the length from when they opened the stream, if they knew the lower limit then.

**Cost:** In a ledger whose limit was lowered, `open_stream` with `first_sequence` sends one more request.

**Test:** `test_a_repeat_of_an_entry_above_a_lowered_limit_gets_its_receipt`.
