# `wipe` panicked if every read of a segment failed

**Found by** an independent review of [the fix for dropped entries](bug-wipe-erased-dropped-entries.md).

**Symptom.** After a recovery, with EIO injected into each read of a 1 MiB segment, `wipe` made a million reads and exited with code 101. It erased nothing.

**Cause.** An unreadable page is read as damaged bytes, and only a short read ended the search for the next record. So it ran until its 32-bit offset overflowed.

**Fix.** [The wipe's own scan](bug-wipe-erased-unscanned-segments.md) ends at the file's length. `LogScanner`, which nodes and audits use, is unchanged, and was not tried with this fault.

**Test.** `a_segment_whose_reads_all_fail_is_not_wiped`.
