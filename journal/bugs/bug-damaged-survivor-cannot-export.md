# A survivor that lacks a committed block cannot export (open)

**Found by:** an independent test of the operator's procedures.

**How it showed:** The only survivor had one altered byte in a committed block, a missing segment, or a segment of another backup. `recovery export` refused with
"its log has lost records". The manual said to start and stop the node, which changed nothing. 0.8.0 does the same, except with mixed backups: there a start
moved the later blocks to `damaged/`, whereas 0.9.0 waits to insert the missing ones.

**Cause:** An export never changes a log, and leaves that to a start. A start moves the blocks after a gap only while a quorum is connected (`wait_for_missing_blocks`), and a disaster has none.

**Options:** These were rejected from reading the code, and none was built, because no time was left for a review before the release.

| Option | Why not |
|---|---|
| Stop waiting without a quorum | A node would move intact blocks merely because its peers are down. `nodes_that_start_before_a_quorum_keep_the_blocks_after_a_damaged_one` forbids that |
| Export with `refuses_lost_records` off | The export would move those blocks itself, although another survivor may have the missing one |
| Export the blocks before the gap, and change nothing | Probably the right fix. But the node still waits at its gap after `install`, and its log has committed blocks that the plan drops. Both need new rules |

**What changed:** The error and the manual give a remedy. It ran once in each of these cases, on 4 nodes as processes, up to an append in the new epoch:

| Case | Step that sufficed | Entries that the plan kept |
|---|---|---|
| Altered byte, and a second survivor | A start of both | 560 of 560 |
| Altered byte in the only survivor, or in the only backup | Truncation | 360 of 560 |
| Missing segment in the only backup | Truncation | 320 of 560 |
| Mixed backups | Truncation | 420 of 640 |

Each plan was refused without `--accept-unproved-tail`. Logs with an archive or a joined part were not tried.

**Tests:** `known_issue_the_only_survivor_exports_a_log_with_a_damaged_block` is expected to fail. `a_survivor_that_is_truncated_at_its_damage_needs_an_unproved_tail` runs the truncation.
