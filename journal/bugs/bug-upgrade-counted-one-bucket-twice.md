# A removal during an upgrade counted one bucket twice

**Found by** an independent model tester of archives, who tried to break earlier fixes.

**Symptom.** Five nodes shared a bucket, and one ran 0.3.0. A removal that needed two independent copies was accepted.

**Cause.** An [earlier fix](bug-endpoint-spelling-counts-twice.md) changed how a bucket gets its ID, and the check compared IDs across releases.

**Fix.** The check counts all disks, and the archives of the one version that has the most. Sending both IDs would have kept the old computation forever.

**Cost.** During an upgrade, the check may count too few copies. The command of 0.3.0 still counts too many, so upgrade it first.

**Test.** `archive_ids_of_different_versions_do_not_add_up`.
