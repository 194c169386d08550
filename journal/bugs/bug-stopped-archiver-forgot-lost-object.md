# A node without `[archive]` missed a lost object, and forgot it at a restart

**Found by** an independent model tester of the operators' tools.

**Symptom.** After "Stop archiving" and the loss of one segment, the node stayed a complete copy. `status --verify` found the loss, and a restart made the node complete again.

**Cause.** Only a node with an archiver listed its prefix and stored the list of damaged objects.

**Fix.** Every running node does both. Such a node also drops a damaged snapshot from its manifest, which would otherwise count as damage forever.

**Cost.** One listing per 10 s or more, as with `[archive]`. The node is no complete copy until the object is put back, or `[archive]` returns and restores it.

**Test.** `a_node_without_archiving_counts_a_missing_object_also_after_a_restart`.
