# Two faults of files kept a node down

**Found by** an independent model tester of the core, from reading.

**Symptoms.** After one failed read of its configuration, such as `EIO` or `ENFILE`, a node exited with code 2, which the systemd unit does not restart. A damaged `recovery.epochs.json` ended every start.

**Cause.** Every error while loading the options counted as a usage error. The received proofs had no handling of damage, although their loss is harmless.

**Fix.** Those system errors give exit code 1. A file of received proofs that does not verify from genesis is renamed. One that verifies and conflicts with the known epochs still stops the node, because it shows a fork.

**Cost.** Not measured.

**Tests.** `a_read_error_at_the_start_of_a_node_is_no_usage_error` and `a_node_starts_although_its_received_epoch_proofs_are_damaged`.
