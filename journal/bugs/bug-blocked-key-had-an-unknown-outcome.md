# A pinned client whose node had blocked its key got an unknown outcome

**Found by:** the Python tests, once new ledgers had format version 3.

**How it showed:** A keyed append waited for its timeout and had an unknown outcome. Version 2 rejected it at once.

**Cause:** The old writer listed the member's streams at the pinned node before it signed, and so met the refusal. The new one needs only lookups and a head, which other nodes supply. A refused call then ends the entries only if a quorum refuses the key too.

**Fix:** A pinned client has no other node to send to. After a refusal, its keyed writer asks that node for the streams through the ordinary request path, which waits if the key may be new, and takes a refusal there as the verdict. Entries that were sent still get an unknown outcome.

**A wrong guess:** The first fix asked for epoch proofs, and the test still failed. A node gives those to a blocked key too.

**Test:** `test_a_blocked_key_gets_a_rejection_of_a_keyed_append`.
