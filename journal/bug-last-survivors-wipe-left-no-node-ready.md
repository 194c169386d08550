# Wiping the last survivor left no node ready

**Found by:** an independent model tester of [the fix that caused it](bug-blocks-next-to-a-loss-were-not-copied.md). No release had that fix.

**How it showed:** An archived segment was lost with the certificate of the block before it. After both survivors were wiped, each node became incomplete at its next restart. With two losses, a wiped node copied nothing after the first.

**Cause:** A node counted the uncertified blocks as lost only after it had received them, and only the survivors stored them. The test that wiped the survivors lost no certificate.

**Fix:** Up to 192 blocks before a signed loss count as lost while a quorum and every connected peer refuse them. A verification ends there too.

**Rejected:** Saving the extended loss. A new node would still have to take a peer's word for it.

**Cost:** If the only holder of such blocks is down, the other copies count as complete. The checks before a wipe or a removal need that node's status. A longer uncertified chain is not covered.

**Test:** `new_nodes_become_ready_although_the_certificates_before_a_loss_are_lost`.
