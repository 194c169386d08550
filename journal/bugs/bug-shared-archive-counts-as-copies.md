# Health counted a shared archive once per node

**Found by** the developers, and reproduced by an independent model tester of backup and audit.

**Symptom.** `complete_copy_count` was 4, and after the loss of one directory no node could read position 0.

**Cause.** Only the challenge before a removal knew the archive's ID.

**Fix.** Health reports end with that ID, and equal IDs count once. Release 0.3.0 drops a longer report, so it gets none with an
ID. The check before a wipe uses the new `complete_node_count`, or else it would never pass where one operator's nodes share a
bucket. A directory's ID now depends only on names: a node that could not enter another's prefix had computed another ID.

**Cost.** 32 bytes per report. A node of 0.3.0, and one that has not reached its archive since its start, counts by itself.
Separate servers with equal names counted once, which needed a [later fix](bug-separate-servers-counted-as-one-copy.md).

**Test.** `nodes_that_share_an_archive_are_one_copy`, as a unit test and on processes.
