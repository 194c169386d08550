# `status` took its first line from one node, and ignored an unreachable one

- **Found by** an independent model tester of the operators' tools.
- **Symptom.** The last line said "No action is needed" beside a node that had moved and was not restarted, which reproduced on real processes. From reading, one faulty
  node could set the leader, view, epoch and size.
- **Cause.** The last line is a node's own summary, and the moved node still dials its peers. The first line took the highest claim.
- **Fix.** `status` names the nodes that it cannot reach, with their runbook. The first line has the highest values that more than `max_faulty` nodes reach.
- **Cost.** Not measured.
- **Tests.** `a_node_that_only_its_peers_reach_needs_action` and `one_faulty_node_does_not_decide_the_first_line`.
