# The status said "Node not ready" while every node was ready

**Found by** the developers, from an untested lead.

**Symptom.** With two broken links, most nodes count one peer as unavailable, so the summary names that runbook. No row of the table shows a cause.

**Fix.** `status` names each pair of ready nodes that both report the other as disconnected, and the runbook says what to check.

**Cost.** Not measured.

**Test.** `broken_links_between_ready_nodes_are_named`, on simulated statuses. It was not run on real nodes.
