# An export without the counter accepted logs that lacked votes

**Found by** a model reviewer, who compared the manual with its promise that `--ignore-counter` refuses a node that has not stopped cleanly.

**Symptom.** On four real nodes, node 0 crashed, lost its last write and its counter, and counted as a survivor. The plan dropped an acknowledged entry. The export also accepted a wiped log and a declared restore
once their node had started, and an earlier copy although the counter was readable and contradicted it.

**Cause.** Release 0.4.0 stopped writing `log.dirty`, because no block was only in the counter any more. That also removed the only record of a crash.

**Fix.** A clean stop creates `log.clean` if the log is known to have the last vote: an intact counter agreed with it at the start, the node has voted since, or the previous run left the marker.
A start removes it durably before any vote, and a declared restore does not inherit it. `--ignore-counter` requires it, and still compares the log with a counter that it can read.

| Rejected | Why |
|---|---|
| Write `log.dirty` at each start | A wipe, a backup of `log/` and a crash of 0.4.0 or 0.5.0 would lack it and pass. The audit also reads it as "blocks are in the counter" |
| Update `log.end` before each vote | A third durable write per vote, to the device that has just lost its writes |

**Cost.** After a crash that also destroys the counter, an intact log is refused until the operator creates the marker. So is a log that an earlier release stopped cleanly. Each start and stop syncs the directory once more.

**What no fix reaches.** Take two runs. In the first, node 0 stops cleanly and stays down, and nothing commits afterward. In the second it stops at the same point, its whole data directory is copied, it starts and
votes for an entry while the other survivors are down, and the copy is put back without `restored`. In both, the counter and the other voters are then lost. Every byte on the surviving disks is equal in the two runs, so a rule
that refuses the second refuses the first, which is the only use of `--ignore-counter`. Only a member's receipt differs, and `plan --receipts` refuses with it. An operator who creates the marker after a crash is in the same position.

**Tests.** In `outdated_logs.rs`, `a_crashed_log_without_its_last_writes_is_refused_without_its_counter`, `a_start_does_not_hide_a_wipe_or_a_declared_restore_from_an_export_without_the_counter` and
`an_ignored_counter_that_is_readable_still_shows_an_earlier_copy`. `an_earlier_copy_of_a_data_directory_is_refused_without_its_counter` is the second run, and is expected to fail.
