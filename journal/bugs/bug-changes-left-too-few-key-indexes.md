# Guarded wipes and changes left too few voters with a key index

**Found by:** an independent test of the operators' tools.

**How it showed:** With four voters and a standby node, three wipes in turn passed, and all keyed appends then stopped until a wiped voter had its history. Three replacements of voters did the same without any wipe.

**Cause:** A lookup needs `max_faulty + 1` voters with an index. [The earlier fix](bug-wipes-stopped-keyed-appends.md) counted the indexes of copies, which standby nodes have too, and a change without a removal counted none.

**Fix:** `KeyIndexCheck` counts the voters that remain. Each round of a voter's wipe applies it, and so does each change that takes a vote or raises `max_faulty`. If keyed appends have stopped already, a change passes unless more indexes would be missing, so that a failed node can still be replaced.

**Rejected:** Requiring that the verified copies be those of voters. That would refuse safe removals in ledgers without keys.

**What remains:** A recovery plan cannot wait for an index. If fewer than `max_faulty + 1` of its voters have one, keyed appends resume only once enough new nodes have the history, which arrives oldest first. A node executes blocks in order, so fetching the last days first needs an attested snapshot from before them, which no node keeps. Copying an index from a peer would let one faulty node hide a key. Neither was built. The plan's key window does not help, because it has only the last 2.8 million keys. A digest of all live keys in the reports would let a new node verify a copied index, but nodes expire keys at different positions, and the stop would only be shorter.
`recovery plan` now warns. `keyed_appends_resume_after_a_recovery_before_the_new_nodes_have_the_history` is expected to fail. Its first version passed in one of three runs, because a new node could fetch 20 MB of blocks before it had a snapshot. It now throttles the survivor's link until each new node has joined.

**Cost:** One request per node and check, and one field of `ChallengeHistoryResponse`. A node of release 0.8.0 omits it, and counts as having its index.

**Test:** `neither_a_wipe_nor_a_change_leaves_too_few_voters_with_a_key_index`, and two tests of the rule in `operator-rules`.
