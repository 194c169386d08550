# Guarded wipes and changes left too few voters with a key index

**Found by:** an independent test of the operators' tools.

**How it showed:** With four voters and a standby node, three wipes in turn passed, and all keyed appends then stopped until a wiped voter had its history. Three replacements of voters did the same without any wipe.

**Cause:** A lookup needs `max_faulty + 1` voters with an index. [The earlier fix](bug-wipes-stopped-keyed-appends.md) counted the indexes of copies, which standby nodes have too, and a change without a removal counted none.

**Fix:** `KeyIndexCheck` counts the voters that remain. Each round of a voter's wipe applies it, and so does each change that takes a vote or raises `max_faulty`. If keyed appends have stopped already, a change passes unless more indexes would be missing, so that a failed node can still be replaced.

**Rejected:** Requiring that the verified copies be those of voters. That would refuse safe removals in ledgers without keys.

**What remains:** A recovery plan cannot wait for an index. If fewer than `max_faulty + 1` of its voters have one, keyed appends resume only once enough new nodes have the history, which arrives oldest first. A node executes blocks in order, so fetching the last days first needs an attested snapshot from before them, which no node keeps. Copying an index from a peer would let one faulty node hide a key. Neither was built. Commit ee9127e5 has a test of it that was expected to fail. It passed in one of three runs, probably because a new node can catch up by blocks instead of joining, so it is removed until it forces the join.

**Cost:** One request per node and check, and one field of `ChallengeHistoryResponse`. A node of release 0.8.0 omits it, and counts as having its index.

**Test:** `neither_a_wipe_nor_a_change_leaves_too_few_voters_with_a_key_index`, and two tests of the rule in `operator-rules`.
