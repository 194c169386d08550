# Copies counted as complete without the intact blocks between two losses

**Found by:** an independent model tester of [the attempt that caused it](bug-last-survivors-wipe-left-no-node-ready.md). No release had that attempt.

**How it showed:** With four losses 80 blocks apart, three nodes counted as complete without about 430 intact entries. The manual's wipe of their holder then erased those.

**Cause:** The attempt added 192 blocks to each loss, on refusals of the gap's first block alone. No peer was asked for the blocks between the losses.

**Fix:** The attempt is undone. A limit of 192 blocks in total would only have bounded the damage.

**Cost:** The earlier bug is open again.

**Test:** None of its own. The tester's script shows it only with the removed rule.
