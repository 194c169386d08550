# `append --node` suggested a stale `--first-sequence`

**Found by:** an independent model tester that tried to break the clients' fixes.

**How it showed:** The node was cut off, so the append timed out. The suggested repeat returned the receipt of an earlier, equal
entry.

**Cause:** The hint used the pinned node's head, which [no quorum](bug-stale-first-sequence.md) had confirmed.

**Fix:** A pinned command suggests a number only after its first entry has committed under it.

**Cost:** None.

**Test:** `the_head_of_a_pinned_node_is_not_suggested_for_a_repeat`.

## The SDKs and the gateway

**How it showed:** 0.4.0 only documented the condition for `writer.first_sequence`. With a pinned node that was cut off, that number and
`get_next_sequence` were stale, and a resume from either lost an equal entry. A pinned gateway serves the latter as `next_sequence`.

**Fix:** A pinned client asks a quorum for both. `open_stream` waits 1 s for it. Without an answer the writer works, and has no number.

**Rejected:** One node cannot prove that a stream has no later entry, not even with a recent certificate. Requiring the quorum in
`open_stream` would stop every pinned client that a firewall limits to its node. A `None` for the missing number would be passed on to
`open_stream`, where it means "continue at the head" and duplicates the entries.

**Cost:** Rust's `first_sequence()` returns a `Result`. A pinned `get_next_sequence` needs a quorum, and a pinned `open_stream` takes
1 s longer without one. `append --node` still asks no other node.

**Test:** `a_pinned_node_does_not_decide_first_sequence`.
