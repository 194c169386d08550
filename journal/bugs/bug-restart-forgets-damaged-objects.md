# A node forgot damaged objects

**Found by** a design review, and by reading the code around it.

**Symptom.** After a restart, a node with a known damaged object counted as a complete copy, until a read or the scrubber came
back to it.

**Cause.** The list was only in memory, and dropped everything beyond 65,536 files.

**Fix.** The list has no limit, and is written within a round of the repairer and at a stop. If that file is damaged, the node
checks every object.

**Cost.** Memory in proportion to the number of damaged files.

**Test.** `a_damaged_object_counts_after_a_restart_until_it_is_restored`.
