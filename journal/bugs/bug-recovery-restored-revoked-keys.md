# A recovery made a revoked key valid again

**Found by:** a review of the threat model's limits.

**How it showed:** All nodes were restored from backups that preceded `--revoke member:3`. `recovery plan --accept-unproved-tail` knew of that change from `cluster.epochs.json`, printed a warning, and gave member 3 its key back.

**Cause:** The plan's configuration derived from the reports' epoch. Only the keys of a dropped epoch's voters were compared with it.

**Fix:** No key may have more rights in the plan than in the newest epoch that any report, epochs file or receipt knows. That covers members' keys, suspensions, auditors, operators and nodes.
Without a later epoch, an unproved tail is compared with each signed change in the reports' uncommitted blocks, such as those of a standby node or of a dropped fork.
A receipt's proofs may have only the root of the members. The plan must then have exactly that list, or suspend each member that it cannot check.

**Rejected:** Adopting the newest known configuration. It may omit its members, and it names nodes that the disaster has destroyed. A refusal also leaves the plan a function of the options that operators review.

**Cost:** Operators must repeat such changes before `plan` succeeds, even one that was signed and never committed. A change that no input shows is still dropped.

**Tests:** The module `revocations` of `crates/recovery/tests`, and `backups_from_before_a_known_epoch_resume_the_ledger`.
