# Two directories with a copy of one prefix counted as one archive

**Found by** an independent model tester of the operators' tools.

**Symptom.** After the runbook "Shared archive", `status` still reported a shared archive, unless the old prefix was deleted.

**Cause.** A directory's ID is its lowest prefix name, which the copy put into both directories.

**Fix.** Directories get the random `instance-id` of buckets, and different ones prove separate directories. The file is created exclusively. A node reports it only
once it is 3 minutes old, and in health only for a minute after reading it.

**Failed attempt.** Without those two limits, four real nodes that shared one directory, through a symbolic link and a FUSE mount too, counted as two copies for under a second
after the file was deleted: one reported the new value while another still had the old. [Buckets had that window too](bug-shared-bucket-counts-twice.md).

**Rejected.** An ID of all prefix names: nodes of different releases, or with listings of different ages, would count one directory twice.

**Cost.** One read of 32 bytes and one `stat` per round of the archiver. Such directories still count once for 3 minutes, if the file was copied too, and in health if a node has
stopped archiving or its round takes over a minute. Without hard links they always do, and each round tries the write again. NFS was not tried.

**Tests.** `directories_with_a_copy_of_one_prefix_count_separately_and_two_paths_of_one_count_once`, `the_replacement_of_a_deleted_instance_id_is_not_reported_while_it_is_new`.
