# A new disk's joined part blocked the audit of the old disk's prefix

**Found by** an independent model tester of archives, who tried to break earlier fixes.

**Symptom.** While a wiped node fetched its history, the audit of its earlier, intact prefix exited with 3, and named a part that nobody had selected.

**Cause.** The audit chained all of the node's prefixes before it selected one, and failed at any gap.

**Fix.** A prefix does not name its disk. If the node has several first parts, an unselected part after a gap may be of another disk, so the audit skips
it with a warning. With one first part, or in an audit of the whole archive, the gap remains an error.

**Cost.** The skipped part may be of the selected disk after all. The verdict covers only the entries that the audit has read.

**Test.** `a_gap_before_a_joined_part_of_another_disk_does_not_fail_a_selected_prefix`.
