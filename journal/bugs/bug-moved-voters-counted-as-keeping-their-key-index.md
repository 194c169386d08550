# Moved voters counted as keeping their key index

**Found by:** an independent test of the operators' tools.

**How it showed:** Nodes were moved to empty machines in turn, with `--rekey` and `--set-address`. `submit` passed until one of four voters had a key index, and keyed appends stopped.

**Cause:** [The check](bug-changes-left-too-few-key-indexes.md) compared only node IDs.

**Fix:** A voter counts only if it keeps its host key. A new machine may have the old address, so a rotation on the same machine does not count either.

**Cost:** Such a rotation is refused while only `max_faulty + 1` voters have an index and its node is one of them. A stopped node has no index to lose, so a stolen key can still be replaced at once.

**Test:** `a_voting_node_with_a_new_host_key_does_not_keep_its_key_index`.
