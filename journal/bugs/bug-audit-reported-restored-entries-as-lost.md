# The audit reported restored entries as lost

**Found by** an independent test of the operators' tools.

**Symptom.** A restored backup had every entry of a signed loss. The audit of the running nodes exited 3 and named the last restored positions, although every data directory passed.

**Cause.** Only a certificate record committed the last restored block. `ReadBlocks` sent a certificate only at an epoch's end, so the audit counted that block as missing.

**Fix.** `ReadBlocksResponse.certificate_before_loss` has it, and the audit verifies it like any other record.

**Rejected.** The field `certificate` tells every existing reader that the epoch has ended. A consistency proof would confirm the entries, but not their header's time.

**Cost.** One field in the client protocol. The audit of nodes of 0.8.0 still reports those positions.

**Tests.** `the_audit_of_nodes_passes_if_a_restored_log_has_every_lost_entry_and_no_later_block`.
