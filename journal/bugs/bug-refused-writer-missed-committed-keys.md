# A refused writer missed that its keys had committed

**Found by:** an independent test of payments, in which four gateways on one node sent the same records.

**How it showed:** The node refused the member for its skipped submissions. The gateways resent theirs until the timeout, although another had committed every key.

**Cause:** A writer looked keys up again only after a refusal for a key, and a node that refuses a member examines no key. The node's charge for honest conflicts is a separate fault.

**Fix:** A writer withdraws a submission that is refused as `OVERLOADED` a second after its signature, and looks its keys up again. Until then it hedges as before.

**Cost:** Under lasting overload, a lookup and a signature per second and writer.

**Test:** `a_key_that_another_writer_commits_gets_its_receipt_while_the_member_is_refused`.
