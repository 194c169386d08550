# Nodes that share a bucket briefly counted as two copies

**Found by** the developers, from reading. Reproduced with four real nodes and MinIO.

**Symptom.** After each of 8 deletions of `instance-id`, `nuvale_complete_copies` exceeded 1 on some node, for up to 2 s.

**Cause.** One node reported the new object while another still reported the old one, which looks like separate servers. Only [directories](bug-separated-directories-count-once.md) were protected.

**Fix.** Buckets follow the same rule. A node reports the object only once it is 3 minutes old, and in health only for a minute after reading it.
The same run then showed no second copy, with an object that was 3 minutes old before the first deletion.

**Rejected.** Writing the old value again: the runbook deletes a copied object to get a new one.

**Cost.** One HEAD request per round of the archiver. Separate servers with equal names count once for their first 3 minutes. The expiry at first [merged separate servers during slow uploads](bug-slow-upload-merges-separate-servers.md).

**Clock offsets.** The age compares the server's clock with the node's, so a server that is behind has the window again. A simulated offset of 3 minutes reproduced it.
From reading, it starts at 2 minutes if a node's round takes a minute, and nodes of earlier releases have it too. So a node that reads another object than before now also waits 3 minutes by its own clock.

**Restarts.** A new process had read no earlier object, so it had the window again. A node now saves the last ID that it has reported. That costs one small file, and a node that was stopped during a replacement waits 3 minutes from its start.

**What remains.** A node without that file has no earlier ID: a new, wiped or restored one, and one whose last run was with an earlier release. It sees the same responses as from a bucket whose object is old.
Waiting 3 minutes after each such start would merge separate servers for that long after every wipe.

For a directory, the ID is deleted and the lowest prefix changes between two nodes' reads. Their reports then share no value, so they equal those of two separate directories, and no rule of the count can merge them.
Two designs were examined, and not built:

- Keep the earlier prefix until the instance ID is reported. A wiped node knows only the new one, so the double count would last 3 minutes instead of one round.
- Count no directory without a reported ID. Every new cluster with separate directories would then have at most one copy for 3 minutes, and a read-only directory without the file never counts.

**Test.** `the_replacement_of_a_deleted_instance_id_in_a_bucket_is_not_reported_while_it_is_new`, with a directory in place of the server. Two earlier tests of separate servers now backdate the object, and keep their assertions.
`a_shared_bucket_with_a_clock_offset_counts_once_after_its_instance_id_is_deleted` backdates the new object, and blocks the other node's archiver.
`a_shared_bucket_with_a_clock_offset_and_a_new_instance_id_counts_once_after_a_restart` does so across a restart.
`a_shared_directory_with_a_new_instance_id_counts_once_after_its_lowest_prefix_changes` is expected to fail.
