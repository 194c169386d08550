# `status --verify` called an unmounted archive damaged

**Found by** an independent model tester.

**Symptom.** With an archive directory unmounted, `status --verify` reported damage, and a client's read fired `NuvaleArchiveDamaged`. Nothing was lost.

**Cause.** Only a start and an audit checked that a missing object's prefix exists. A running node queued every object that it read as damaged.

**Fix.** A running node checks that too. If the prefix has no object, the fault is `unavailable`, and the verification fails with the question whether the archive is mounted.
If the listing fails, the object still counts as missing, so that a failing listing prevents no restoration.

**Rejected.** A check in the verifier alone: the challenge that accompanies it reads two segments, which queues them. A check of the marker: archives of 0.2.0 have none.

**Cost.** One listing per read that finds an object missing. An archive that has lost every object, the marker included, equals an unmounted one. It fails
the verification, but alerts as `NuvaleArchiveErrors` after 10 minutes, and not as damaged at the first read. It was never restored in place, because a restoration needs the marker.

**Tests.** `a_verification_of_an_unmounted_archive_fails_and_finds_no_damage` and `a_read_of_an_unmounted_archive_counts_no_missing_object`, with an empty directory in place of the mount point.
`a_verification_finds_the_missing_objects_of_a_prefix_that_has_only_its_marker` shows that a real loss still counts.
Two tests had asserted the fault `missing` for an unmounted archive. `an_unmounted_archive_is_not_taken_for_lost_objects` now expects `unavailable`, and
`a_node_without_archiving_forgets_the_damage_of_an_unmounted_directory` moves only `log/`, so that it still has damage to forget.
`an_object_counts_as_missing_although_its_prefix_cannot_be_listed` covers a failing listing.
