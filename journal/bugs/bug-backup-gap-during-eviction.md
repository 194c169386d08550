# A backup had a gap while the node evicted files

**Found by** an independent model tester of backup and audit.

**Symptom.** `cp` missed 26 evicted segments, and the audit called the backup damaged although the archive had them.

**Cause.** The backup copies the manifest before the segments, so that manifest lacked what was archived meanwhile.

**Fix.** A third copy of the manifest has a name that is copied after the segments, which also repairs existing backup scripts. A
reader takes from it the segments up to the last missing one. Using only the later manifest would not do: the archive may by then
have more of the backup's last segment, which would look truncated.

**Cost.** One more small write per archived file.

**Test.** `a_backup_has_no_gap_if_segments_are_evicted_during_the_copy`.
