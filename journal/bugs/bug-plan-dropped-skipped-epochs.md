# A recovery plan dropped changes of members without a warning

**Found by** an independent test of the operators' tools.

**Symptom.** Two changes of members, such as the suspension and the replacement of a stolen key, followed the reports. `recovery plan` exited 0 without
`--accept-unproved-tail`, said that it kept every entry, and dropped both.

**Cause.** The saved epochs skip a change of members that another change follows (C12). The plan looked up exactly the next epoch, and took a skipped one for one that
had not started. The check of retired keys also stopped at the first skipped epoch.

**Fix.** A plan drops its successor if any later epoch is known, unless the successor itself is known and starts at the plan's checkpoint. The keys of a skipped epoch
are those of its certifiers.

**Rejected.** Completing such a pending change would keep one more block. It would also start an epoch with the number and the node keys of a dropped one, whose
signatures would then be valid in both.

**Other uses.** Every call of `get_committee` with an epoch above 0 was read. The others have a ledger's complete chain, fetch the skipped epochs first, name the epoch of a
recovery or of format version 1, which are never skipped, or search only for node keys. One more was wrong: [a signed loss](bug-loss-of-a-skipped-epoch-was-ignored.md).

**Cost.** If the reports end with a pending change and its epoch is skipped, nothing shows that it is the change which committed. The plan then drops that block under the mark.

**Tests.** `a_plan_that_drops_a_skipped_epoch_needs_the_mark_and_new_keys`.
