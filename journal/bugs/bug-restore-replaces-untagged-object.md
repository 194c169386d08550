# A restored node replaced an intact object whose tags were lost

**Found by** an independent model tester, from reading.

**Symptom.** The object of a newer backup got the bytes of the restored node's segment.

**Cause.** An upload took missing tags for a missing object.

**Fix.** Without tags, it computes them from the object, and starts a branch if they differ from the file's. A first version asked
with `HEAD`, which stopped all uploads to S3: that 404 has no error code, and counts as a proxy's.

**Cost.** One more small request per upload, except in a prefix that the process has itself created.

**Test.** `a_restored_backup_replaces_no_object_whose_tags_are_lost`.
