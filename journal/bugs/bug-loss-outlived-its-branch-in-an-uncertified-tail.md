# A signed loss outlived its branch within an uncertified tail

**Found by:** a review of [the rule](../branch-identity.md) that ends the losses of dropped blocks. A unit test reproduces it, and no real process was run.

**How it showed:** A loss ended at a committed block that no survivor had. The survivors had a longer, uncertified branch, which the plan kept. The loss still applied, to other blocks and with the stream heads of the dropped one.

**Cause:** A `resume` counted as dropped only at or beyond the plan's last block.

**Fix:** It is also left out if it is among the uncertified entries of an unproved tail, and the operators of the recovered epoch have signed it. Even if the plan keeps that block, the plan's own loss has whatever is missing before it.
A loss from a later epoch describes the kept branch, so it stays.

**Test:** `a_loss_from_before_a_recovery_does_not_end_in_its_uncertified_blocks`.
