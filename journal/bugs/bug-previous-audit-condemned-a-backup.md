# The previous release's audit condemned an intact backup

**Found by** an independent test of the operators' tools.

**Symptom.** After the activation, `audit --data-dir` of 0.7.0 reported `invalid` for a backup, instead of asking for a newer build.

**Cause.** Only `log.end` and new segments got the reader version. A backup omits `log.end`, and the activation continued in a segment with version 1.

**Fix.** The log seals its segment before any block that needs a later version than the header has. That covers an activation, an unproved tail and a long close
record, for every future version too, because releases 0.7.0 and 0.8.0 both refuse a header of a later version. For a log that 0.8.0 has activated, a start raises the
header of segment 0, unless that is archived.

**Rejected.** Rewriting the current segment's header: a backup may have copied the header already. A marker file in `log/`: released programs would not read it.

**Cost.** One short segment per activation. Backups that 0.8.0 has left stay as they are.

**Tests.** `each_block_is_in_a_segment_with_its_reader_version`, which activates every version up to the latest, and `a_start_raises_the_version_of_the_first_segment`.
