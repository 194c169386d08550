# One key rotated the records of all others out of the security log

**Found by:** the developers, as the cost of [an earlier fix](bug-tls-files-locked-the-member-out.md).

**How it showed:** By arithmetic: a million handshakes from distinct addresses fill the default 256 MiB.

**Cause:** A full log deleted its oldest file.

**Fix:** A full log deletes the oldest records of the keys that have the most bytes, down to an equal level. Refused handshakes only claim their key, so they share one level with the records that have none.

**Rejected:** A file per key, which breaks collectors that follow `security.jsonl`. One file for all records beyond the quotas, in which a flood still displaces those of a busy honest key.

**What remains:** A key displaces its own older records. A log of bounded size cannot keep them all.

**Cost:** A rotation reads the whole log, and rewrites and flushes the files that lose a record. It needs up to an eighth of the size more meanwhile. A crash during it can repeat records.

An independent test of this fix found that a full disk repeated the rotation at every flush, for 37 s of CPU time in a minute. A failed one now waits 20 times its duration, and at most 10 s.

**Tests:** `a_failed_rotation_is_not_repeated_before_its_retry_time`, `floods_displace_only_the_records_of_their_own_keys`.
