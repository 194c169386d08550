# A pinned client's `get_next_sequence` ignored its checkpoint

**Found by:** an independent model tester of the clients' fixes.

**How it showed:** In two ways. After a recovery that dropped acknowledged entries, a pinned client got the lower number, where other clients report
the fork. With a lagging pinned node, the number that the client had just returned was "past the head", and the entries below it were absent.

**Cause:** A regression of [taking that number from a quorum](bug-pinned-resume-hint.md). The internal client that asks the quorum had checkpoints of its own.

**Fix:** Both clients share one set of checkpoints. `get_next_sequence` also proves a supplied checkpoint that an epoch's end has superseded.

**Cost:** After `get_next_sequence` or `open_stream`, a pinned node that is cut off no longer serves this client its older prefix.

**Test:** `the_next_sequence_of_a_pinned_client_extends_its_checkpoint`, `a_pinned_node_does_not_decide_first_sequence`.
