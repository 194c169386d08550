# The loss of the two newest segments stopped archiving

**Found by** an independent model tester of archives, who tried to break earlier fixes.

**Symptom.** An archive lost its two newest segments and their tags. The node still had both files, and restored, uploaded and evicted nothing.

**Cause.** The [check for an outdated copy](bug-outdated-archive-at-same-url.md) failed every round before the restoration.

**Failed attempt.** The node accepted a URL that lacked only segments that were still local, and restored them. A recent outdated copy looks
the same. Another model tester showed that the node then deleted 13 local segments into that copy, of which the right archive lacked 8 or 9.
A stopped archiver loses nothing, so the change was reverted. Restoring before any eviction does not help, because the
later segments still go only to the copy. No rule on the segments alone can tell the two cases apart.

**Fix.** Each even segment gets a small upload record outside `log/`. An outdated copy lacks the newest record, and a loss of segments
leaves it. With that record, the node accepts the URL if every missing segment at its end is local, and restores them. A start and a new
joined part use the same check. A counter in the marker would have needed one object, but the node replaces no intact one.

**Cost.** One read and one write per two segments. A loss that includes the record equals an outdated copy, and is refused. So is one
within two segments of an upgrade from 0.4.0, and one that includes an evicted segment.

**Open.** Unless a table file or a snapshot was uploaded meanwhile, an archive without those two segments, their tags and their record has exactly the bytes of a copy that was taken before their
upload. The data directory is the same in both cases too. A node that continues in the first case therefore deletes files into an outdated copy in the second. More records only enlarge the loss
that it takes. `the_newest_segments_are_restored_without_their_upload_record` is expected to fail.

**Test.** `the_newest_segments_are_restored_from_local_files`, `a_recent_outdated_copy_is_refused_although_all_that_it_lacks_is_local`,
`a_copy_with_the_upload_records_is_refused_if_it_lacks_an_evicted_segment`.
