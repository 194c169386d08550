# Simulated changes of `f` and of members, and disasters during a change

The random faults never lowered `f`, changed a member, or installed a plan that completes a pending change. `--reconfigurations` adds those. It is
a separate option, so that the other seeds keep their faults.

**Result.** No violation in 1,500 seeds of 4 nodes, or with `--joins` in 500 of 4 nodes and 300 of 7. The 1,500 completed about 730 pending changes.
In only about 15, too few survivors voted in the new epoch, so that the second plan came from the same reports.

**Three earlier failures were errors of the simulated operators.**

- In two, a survivor's retired key started again without the plan, and formed a quorum with the lost nodes. The threat model excludes that.
- In one, a recovery voided a member's rekeying, and the operators later added that member again with the voided key. The change never committed, as C7 requires.

**Not covered.** The changed member has no client, so only its batches are tested. A faulty survivor takes no part in the recovery of a started epoch.
