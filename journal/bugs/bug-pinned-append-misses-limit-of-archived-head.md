# A pinned `append` applied an outdated limit after an archived entry

**Found by:** an independent model tester of the clients.

**How it showed:** The stream's last entry was only in the node's archive, and the operators had changed `max_entry_bytes`. `append --node` committed a part of an invalid file, and rejected a valid one on every attempt.

**Cause:** The command relied on the search for the head to reveal the epoch. For an archived entry, a node states the head without a certificate, and a pinned client asks no quorum.

**Fix:** After such an answer, a pinned client fetches the epochs from its node. That covers the SDKs' `open_stream` too.

**Cost:** One request in that case.

**Test:** `test_a_pinned_append_applies_the_current_limit`.
