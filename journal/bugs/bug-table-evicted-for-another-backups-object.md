# A table file was evicted in favor of another backup's object

**Found by** a developer, from reading the [check of archived segments](bug-mixed-backups-and-rebuilds-past-damage.md).

**Symptom.** With the manifest of another backup, a node deleted its `submissions.table`, and could no longer read the entries that it describes.

**Cause.** Backups share the key of the tags, so the read-back accepted the other table, whose rows have other log offsets. Only segments were compared with the index.

**Fix.** The read-back and a verification compare the objects of the two tables with offsets with each intact local page. After a difference, the manifest drops the file,
and the ordinary upload puts it into a new branch. The object stays for the other backup.

**Cost.** One more local read of those files before their eviction.

**Limit.** A table file that is not local has nothing to be compared with. The manual forbids mixing backups.

**Test.** `no_table_file_is_evicted_in_favor_of_an_object_of_another_backup`.
