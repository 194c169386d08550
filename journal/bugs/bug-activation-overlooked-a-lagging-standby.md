# An activation accepted a standby node without support

**Found by** an independent test of the operators' tools.

**Symptom.** `submit` activated version 2 although a standby node answered with `formats` 1-1.

**Cause.** The check dropped the status of a node in another epoch, and a silent standby node is exempt.

**Fix.** Such a status is kept if it lacks the version that the change activates.

**Cost.** None.

**Tests.** `a_standby_node_in_another_epoch_prevents_an_activation_that_it_does_not_support`.
