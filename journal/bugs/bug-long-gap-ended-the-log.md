# A gap of 1,024 segments ended the log

**Found by** an independent model reviewer, from reading.

**Cause.** A start looks for later segments by probing 1,024 names, so that its time does not depend on the ledger's size. If the segment before a longer gap had also lost its seal, the start took it for the
last one. It left the later files in `log/`, where new appends would reach them.

**Fix.** The log also writes `log.end` at every 1,024th segment. A start lists the directory if that file names a segment beyond the probed ones.

**Cost.** One atomic write of a short file per 1,024 segments.

**Test.** `segments_after_a_gap_of_any_length_are_listed` in `crates/storage/src/log/segment.rs`.
