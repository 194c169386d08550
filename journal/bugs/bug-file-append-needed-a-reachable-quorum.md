# The append of a file failed unless the client reached a quorum

**Found by:** an independent model tester of [the check of the entry limit](bug-slow-gateway-commits-part-above-lowered-limit.md), which caused it.

**How it showed:** All seven nodes committed, and a client's packets to three were dropped. `append --first-sequence 0` of a file exited 3 after 12 s, and a gateway answered 503. Release 0.5.0 committed in 1.8 s.

**Cause:** Only a quorum or a pinned node could confirm `max_entry_bytes`.

**Fix:** `max_faulty + 1` voters that are ready suffice too.

**Failed attempts:** None recorded.

**Cost:** [Nodes that were just cut off can confirm an old limit](bug-slow-gateway-commits-part-above-lowered-limit.md).

**Test:** `ready_nodes_confirm_the_entry_limit_to_a_client_that_reaches_no_quorum`.
