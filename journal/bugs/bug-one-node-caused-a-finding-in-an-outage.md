# One node caused a finding while no other could serve a block

**Found by** an independent test of the operator's tools.

**How it showed.** Every archive was unreachable, and one node sent a bad page. The audit of the intact ledger exited 1 with `invalid`.

**Cause.** After all nodes had failed, the audit returned the last node's result, and it tried the suspected node last. Also, after a signed loss it read from any node again, and attributed defects to the node that it had pinned before.

**Fix.** That rule is deleted: a finding needs `max_faulty + 1` distinct nodes at one position, and otherwise the audit exits 3. A gap ends the pin.

**Cost.** If the audit has advanced since it first tried the nodes, it tries them again before it exits 3, which takes one more timeout per node.

**Test.** `one_node_with_bad_pages_causes_no_finding_while_the_others_serve_no_block`.
