# A backup with voided blocks gives no complete copy

**Found by:** an independent model tester of the operators' tools.

**How it showed:** After a truthful `--confirm-empty-epoch`, a node was restored from a lost voter of that epoch. It voted, but never completed its history, and nothing named the cause. An audit called the backup a fork.

**Cause:** The second plan ends the epoch at its genesis block, and so voids its committed blocks without entries. No peer's block continues them. The audit is right that two certificates conflict.

**Not fixed.** The node now logs the cause and the remedy. Two options were rejected from reading. Refusing the start would make the backup useless where it has the only copy of earlier blocks.
Truncating the log at the recovery would also discard acknowledged entries after a false confirmation, and would have to rewrite archived segments.

**Since then:** the node refuses to start ([unproved-tail.md](../unproved-tail.md#a-restored-log-with-a-replaced-block)).
