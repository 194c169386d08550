# A lagging node still connects to a removed node

**Found by:** the developers, when they restored the wording of the promise on revocations.

**How it showed:** A node had the proof of a removal, and its log had not reached that epoch. It connected to the removed node, whose votes do not count in the new epoch.

**Cause:** C9 keeps that link, because the removed node may have [the only copy of the epoch's last blocks](bug-removed-nodes-hold-the-epoch-end.md).

**Fix:** None.

**Attempts, rejected by argument:** Refusing the link fails `nodes_with_the_epoch_proof_fetch_its_blocks_from_removed_nodes`, where it leaves an acknowledged entry on no voter. Connecting only after the other peers have refused the blocks changes nothing in the test below, whose other peers are down.

**Cost:** Not measured.

**Test:** `a_lagging_node_refuses_the_connection_of_a_removed_node` is expected to fail.

## The link now has one direction

The lagging node also served the removed node: pages of its history, batches that it asked for, and relayed ones. A stolen host key could thus read payloads after its removal.
Such a link now sends no batch and starts no read. **Test:** `a_removed_node_gets_requests_and_no_payload`.

The connection itself remains. Until a new voter has the epoch's last blocks, some design must carry them from the nodes that voted for them, and a change may remove all of those.
A design can postpone the removal until then, which leaves those nodes all their rights for the same time, or it can accept blocks from them afterward, as this one does.
That does not cover the headers, snapshots and health reports that the link still carries, so the issue stays open.
