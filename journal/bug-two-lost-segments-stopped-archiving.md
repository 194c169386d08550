# The loss of the two newest segments stopped archiving

**Found by** an independent model tester of archives, who tried to break earlier fixes.

**Symptom.** An archive lost its two newest segments and their tags. The node still had both files, and restored, uploaded and evicted nothing.

**Cause.** The [check for an outdated copy](bug-outdated-archive-at-same-url.md) failed every round before the restoration.

**Failed attempt.** The node accepted a URL that lacked only segments that were still local, and restored them. A recent outdated copy looks
the same. Another model tester showed that the node then deleted 13 local segments into that copy, of which the right archive lacked 8 or 9.
A stopped archiver loses nothing, so the change is reverted and the bug is open.

**Test.** An expected failure in `crates/storage/tests/storage/archive/known_issues.rs`.
