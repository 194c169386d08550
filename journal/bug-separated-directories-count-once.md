# Two directories with a copy of one prefix counted as one archive

**Found by** an independent model tester of the operators' tools.

**Symptom.** After the runbook "Shared archive", `status` still reported a shared archive, unless the old prefix was deleted.

**Cause.** A directory's ID is its lowest prefix name, which the copy put into both directories.

**Fix.** Directories get the random `instance-id` of buckets, and different ones prove separate directories. The file is created exclusively, so that no NFS client
caches a replaced value. An ID of all prefix names was rejected: nodes of different releases, or with listings of different ages, would count one directory twice.

**Cost.** One read of 32 bytes per round of the archiver. Such directories still count once if the file was copied too, if a file system has no hard links,
and in health if a node has stopped archiving.

**Test.** `directories_with_a_copy_of_one_prefix_count_separately_and_two_paths_of_one_count_once`.
