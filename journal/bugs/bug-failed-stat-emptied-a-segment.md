# One failed `stat` emptied an intact segment

**Found by** an independent model tester, who injected failures into system calls.

**How it showed.** One `statx` of the second newest segment failed with `EIO` at a start. The node replaced that segment with an empty one, and counted as a complete copy.

**Cause.** `Path::exists`, `is_dir` and `metadata().ok()` turn every error into "absent". The same calls decided about table files, join snapshots, the archive's manifest and the joined parts.

**Fix.** Only `NotFound` means absent. Any other error names the file, and fails the start or the read. A segment is created only after opening it has failed with `NotFound`, and
a start no longer creates an empty file for a missing sealed segment.

**Cost.** A start that meets such an error exits, and has to be repeated.

**Test.** `segment_that_cannot_be_inspected_is_not_replaced` in `crates/storage/tests/storage/lost_files.rs`.
