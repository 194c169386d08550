# A lagging node still connects to a removed node

**Found by:** the developers, when they restored the wording of the promise on revocations.

**How it showed:** A node had the proof of a removal, and its log had not reached that epoch. It connected to the removed node, whose votes do not count in the new epoch.

**Cause:** C9 keeps that link, because the removed node may have [the only copy of the epoch's last blocks](bug-removed-nodes-hold-the-epoch-end.md).

**Fix:** None.

**Attempts, rejected by argument:** Refusing the link fails `nodes_with_the_epoch_proof_fetch_its_blocks_from_removed_nodes`, where it leaves an acknowledged entry on no voter. Connecting only after the other peers have refused the blocks changes nothing in the test below, whose other peers are down.

**Cost:** Not measured.

**Test:** `a_lagging_node_refuses_the_connection_of_a_removed_node` is expected to fail.
