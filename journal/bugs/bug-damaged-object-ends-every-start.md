# One damaged object ended every start of a restored node

**Found by** an independent model tester of backup and audit.

**Symptom.** With one flipped bit in an archived segment, each start that had to rebuild `index/` exited with code 1.

**Cause.** The replay returned the archive's error. A restoration needs the index and the peers, so it runs only after the start.

**Fix.** After a second read has confirmed the damage, and the archive is known not to be an outdated copy, the start records a
loss and ends the log before that segment, as it does after local damage. The blocks that it fetches again go to a new branch, so
other backups keep their objects.

A node without `[archive]` at first still exited, and now changes its manifest in the same way. An object that gave only server errors
kept the start waiting. It now counts as lost after six timeouts during which a read of the same length from another segment always worked.
The marker alone would not show that, because a proxy can fail only long responses.

**Cost.** The node fetches and stores everything after that segment again.

**One altered byte** in a record's body, as in the symptom, is now corrected. The record's checksum gives the candidates, and the tags confirm the original bytes. The start writes them as the local file, continues its replay, and
the archiver uploads them. That needs one segment of memory, and no peer. `a_rebuild_restores_an_object_with_one_altered_byte` tests it, and two tests below now alter several bytes.

**Open.** After wider damage, the object itself is not restored. Its bytes depend on the offsets, discarded blocks and padding of the old log, which only the lost
index describes, and other bytes under its name would break the backups that refer to its successors. The node's new branch has all of its entries.

Three designs were examined, and only a part of the second was built:

- Write the missing blocks under the old name. The archived tables of earlier backups have the old offsets, so a node that is restored from one could [neither serve nor repair](bug-repair-moved-archived-blocks.md) those entries. Today it fetches them. The replacement of foreign objects does not change that, because it compares only `blocks.table`, and `submissions.table` is archived independently.
- Reconstruct the bytes and check them against the tags. Each record names the start of its write, which nothing else stores, so this reaches only damage within a record's body.
- Let the audit skip the object. Earlier backups need it, so the finding is true.

**Failed attempt.** A fourth design downloads the damaged object, so that the [repair of gaps](bug-mixed-backups-and-rebuilds-past-damage.md) fills it from peers. It was tried on four real nodes, with
a manual copy in place of the download, for a flipped bit, 32 KiB of zeros and an empty object. The unchanged start compared that copy with the object, and ended the log as before. With a patch that
kept the copy, all three starts exited 1. For the flipped bit, the log showed why: a replay refuses any gap within the archived segments.

The attempt ended there, from reading. A failed repair of a gap moves only local segments to `damaged/`, so it would also need the change of the manifest. And that repair chooses offsets and starts of writes itself,
so its result may replace the object only if it matches the tags, which is the second design's limit. A lost object, as in the test, would stay lost.

That finding ended every audit of the node's prefix, so the copy that the node uses could not be audited. `audit --archive` now accepts the URL of a branch.
`an_object_that_a_rebuild_finds_lost_is_restored` is expected to fail.

**Test.** `a_rebuild_ends_the_log_before_a_damaged_object_and_replaces_no_object`,
`a_rebuild_ends_the_log_before_an_object_that_alone_gives_only_server_errors`, `a_rebuild_without_archiving_ends_the_log_before_a_damaged_object`.
