# A start on a full disk lost the trailer's marker, or waited for space

**Found by** an independent model tester of the newest storage fixes.

**Symptoms.** After one start on a full XFS, a later truncation of the last segment went unnoticed, and a recovery plan dropped an acknowledged entry. On a full btrfs, a second restart served no reads.

**Cause.** Every start deleted `log.trailer`, truncated the segment at the log's end, and created the marker again. Nothing repeated a creation that lacked space. On btrfs the truncation itself
needs space, because it zeroes the rest of a page.

**Fix.** A start that finds the trailer on the device keeps the marker, and truncates only whole pages. The appender creates a missing marker before its first write, and waits for space for it.

**Limit.** After a torn write, a start on a full btrfs still waits for space, because those bytes must be erased.

**Cost.** Not measured.

**Tests.** `the_first_write_creates_the_marker_that_a_start_on_a_full_disk_could_not`, and `test_a_node_serves_reads_after_each_restart_on_a_full_btrfs`.
