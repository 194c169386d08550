# An export without the counter accepted logs that lacked votes

**Found by** the developers, from the expected failures of `--ignore-counter`.

**Symptom.** On four real nodes, the export accepted a wiped log and a declared restore once their node had started. It also accepted an earlier copy, or a crashed log without its last write,
although the counter was readable and contradicted it. Such a report lets the plan drop an acknowledged entry.

**Cause.** The option skipped the counter altogether, and a start recorded a wipe or a restore only there.

**Fix.** The export compares the log with any counter of its key that it can read, because an outdated one still proves its votes. A start creates `log.incomplete` if a restore is declared, if the counter has a vote that the log lacks,
or if the log is empty and the counter is lost. The export refuses that file, and a new vote removes it, like `log.dirty`.

**A first fix was undone.** Commit 0158388d required the marker of a clean stop, and so refused every crashed log. That closed the case of the lost last second. It also refused the intact logs
of nodes whose counters a power loss had destroyed, which is the option's main use. Their operator had to create the marker, and then had the same risk.

An independent model tester showed that a restored standby node, which never votes, kept `log.incomplete` until its next start. Clearing the lost state now removes it too
(`a_restored_standby_node_is_exported_without_its_counter_once_it_has_rejoined`).

**Cost.** A declared restore of an intact log cannot be exported until its node has voted.

**What no fix reaches.** Take two runs. In the first, node 0 crashes just before it writes a block, and nothing commits afterward. In the second it writes the block and votes, and the entry is acknowledged while the other
survivors are down. It crashes before the next update of `log.end`, and its device drops the write. In both, its counter and the other voters are lost before any start. Every surviving byte is equal in the two runs, so a rule that
refuses the second refuses the first, whose logs are intact. An earlier copy of the whole directory that is put back without `restored` gives the same pair. A further durable write per vote only moves the case to the loss of that write too.
A member's receipt does differ, and `plan --receipts` refuses with it.

**Tests.** In `outdated_logs.rs`, `a_lost_write_that_a_counter_has_shown_is_refused_without_that_counter`, `a_start_does_not_hide_a_wipe_or_a_declared_restore_from_an_export_without_the_counter` and
`an_ignored_counter_that_is_readable_still_shows_an_earlier_copy`. The second runs are the expected failures `a_crashed_log_without_its_last_writes_is_refused_without_its_counter` and
`an_earlier_copy_of_a_data_directory_is_refused_without_its_counter`.
