# An unreachable archive counted as damage

**Found by** an independent model tester of backup and audit, and one of system faults.

**Symptom.** An unmounted or moved directory, or a proxy that answered 404 for 3 s, made the audit call intact copies `damaged`.
The same faults ended a start that had to rebuild `index/`.

**Cause.** The object store library reports each of them as `NotFound`, which was taken to mean that the object is lost.

**Fix.** A 404 without an S3 error code is unavailability. So is a missing object of a prefix that has no object at all. Checking
the marker instead would have failed on archives of 0.2.0, which have none.

**Cost.** An audit repeats such a request for 60 s before it exits 3. A backup can still be audited only while the archive is at
the URL that it names.

**Test.** `only_the_store_can_call_an_object_missing` and `a_rebuild_of_the_index_waits_for_an_unmounted_archive`.
