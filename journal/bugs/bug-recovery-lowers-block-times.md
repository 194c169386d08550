# A disaster recovery can lower block times

**Found by:** a model reviewer of the promises, from the manual.

**How it showed:** In storage tests. After headers of 10, 90 and 20 ms and a recovery, an entry whose header has 50 ms gets that time, although its predecessor has 90 ms. After headers of 10, 20 and 90 ms it gets 90 ms,
but 50 ms once those blocks are lost. Both need more than `max_faulty` wrong clocks or backdated blocks. A complete range gains new entries only if the clocks are behind after the recovery.

**Cause:** An epoch continues from the time of the previous epoch's last header, and not from the highest. A block time is computed from the headers, and no snapshot has it.

**Not fixed.** These were rejected from reading, and none was built:

| Option | Why not |
|---|---|
| Continue from the highest time after a recovery | It changes the block times of every ledger that has had such a recovery, and nodes of two releases would disagree during the upgrade |
| Check the clocks in `plan` | The nodes are stopped, or do not exist yet |
| Sign the highest lost time with the loss | A survivor that had joined never read those headers, and one report's word could date all later entries ahead |

**Tests:** `known_issue_a_recovery_after_decreased_headers_lowers_no_block_time` and `known_issue_the_loss_of_blocks_lowers_no_later_block_time` are expected to fail.
