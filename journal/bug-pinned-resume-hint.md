# `append --node` suggested a stale `--first-sequence`

**Found by:** an independent model tester that tried to break the clients' fixes.

**How it showed:** The node was cut off, so the append timed out. The suggested repeat returned the receipt of an earlier, equal
entry.

**Cause:** The hint used the pinned node's head, which [no quorum](bug-stale-first-sequence.md) had confirmed.

**Fix:** A pinned command suggests a number only after its first entry has committed under it. The SDKs' `first_sequence` has the
same condition for a pinned client, which asks no other node.

**Cost:** None.

**Test:** `the_head_of_a_pinned_node_is_not_suggested_for_a_repeat`.
