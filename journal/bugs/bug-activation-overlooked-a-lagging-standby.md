# An activation accepted a standby node without support

**Found by** an independent test of the operators' tools.

**Symptom.** `submit` activated version 2 although a standby node answered with `formats` 1-1.

**Cause.** The check dropped the status of a node in another epoch, and a silent standby node is exempt.

**Fix.** Such a status is kept if it lacks the version that the change activates. That alone did not pass the reproduction: the node restarts after a change that
it has missed, and refused the connection of the one poll that decided. So a standby node is exempt only if it is silent until the timeout.

**Cost.** An activation waits for `--timeout` while a standby node is down.

**Tests.** `a_standby_node_in_another_epoch_prevents_an_activation_that_it_does_not_support` and `an_activation_exempts_a_silent_standby_node_only_after_the_timeout`.
