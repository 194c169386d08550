# Wiping the last survivor left no node ready

**Found by:** an independent model tester of [the fix that caused it](bug-blocks-next-to-a-loss-were-not-copied.md).

**How it showed:** An archived segment was lost with the certificate of the block before it. After both survivors were wiped, each node became incomplete at its next restart. With two losses, a wiped node copied nothing after the first.

**Cause:** A node counted the uncertified blocks as lost only after it had received them, and only the survivors stored them. The test that wiped the survivors lost no certificate.

**Failed attempt:** Up to 192 blocks before a signed loss counted as lost while a quorum and every connected peer refused the gap's first block. That [made incomplete copies count](bug-chained-losses-made-incomplete-copies-count.md), so it was undone.

**Rejected:** Saving the extended loss. A new node would still have to take a peer's word for it.

**Open.** The manual keeps the last survivor. With two losses, 0.6.0 copies the history after the last one to a wiped node, so that part is a regression. The fix that caused it stays, because without it far more history is only on the survivors.

**Test:** `nodes_stay_ready_after_the_wipe_of_the_last_survivor_with_uncertified_blocks` is expected to fail.
