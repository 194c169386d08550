# A segment was replaced in a loop

**Found by** an independent model tester of the [replacement of foreign segments](bug-mixed-backups-and-rebuilds-past-damage.md), in 2 of 11 runs with another backup's manifest.

**Symptom.** One segment was replaced once a second, and each replacement saved a copy in `damaged/`.

**Cause,** inferred from the log and reproduced in two parts by the tests. The start used the other backup's archived snapshot, because no record contradicted its offsets: they were beyond the ends of the local segments.
The blocks table then had rows of both backups, which overlapped, so no file could match it.

**Fix.** A start uses an archived snapshot only if the log has the tip's record at that offset. A replacement refuses rows that overlap, and the node logs that `index/` must be deleted.

**Cost.** If that one record is damaged, a start without a local snapshot replays the whole log.

**Tests.** `a_start_uses_no_archived_snapshot_of_another_backup`, `no_segment_is_replaced_for_rows_that_overlap`.
