# A plan told operators to leave out a survivor whose key rotation was unfinished

**Found by** an independent test of the operators' tools.

**How it showed.** A disaster came between a survivor's `submit --rekey` and its `keygen activate`. Its report had the old host key, and `recovery plan` and the manual said to leave it out.
The plan then needed an unproved tail, although enough honest nodes had survived.

**Cause.** The refusal is right, because a rotation may retire a stolen key. Only its advice was wrong.

**Fix.** The message and the manual say to activate the keys and to export again.

**Rejected.** Signing the report with `host.key.next` fails if the node's log ends before the rotation, and the node needs the activation for the new epoch anyway.

**Test.** `a_survivor_in_a_key_rotation_counts_after_the_activation_that_the_plan_names`.
