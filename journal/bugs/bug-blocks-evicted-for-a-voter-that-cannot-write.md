# Peers evicted the blocks that a voter with a full disk lacked

**Found by** an independent model tester of history.

**Symptom.** A voter's disk was full while 16 MB were appended. Restarted with free space during an outage of the archives, it could not catch up.
A voter that had been down instead could.

**Cause.** Peers retained the blocks after each voter's committed size. A node whose disk is full or blocked keeps committing in memory, and loses
those blocks when it restarts.

**Fix.** A health report also counts the committed entries that are not durable, and peers retain the blocks after the durable size. The count is in
the report's extension, which release 0.3.0 does not get or send.

**Rejected.** Ignoring the size in a report that names a disk fault misses the seconds until a blocked write counts as a fault. Reporting the durable
size as the committed size would change the lag and the cluster's size in `status`.

**Cost.** Up to 9 bytes per report.

**Test.** `test_peers_retain_the_blocks_that_a_voter_has_only_in_memory` in `python/tests/operations/test_retention.py`, with a blocked write.
