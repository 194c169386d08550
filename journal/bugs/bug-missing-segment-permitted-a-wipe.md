# A missing segment went unnoticed, and permitted a wipe

**Found by** the developers, from reading. An independent model tester of durability reproduced it.

**How it showed.** A sealed segment was deleted on three of four nodes. The runbook's check permitted wiping the fourth, after which no log had position 0.

**Cause.** Only a read or the start of a scrubber's pass noticed a missing file, and a pass takes up to 7 days.

**Fix.** A thread that always runs compares the length of each unarchived segment and table file with the expected one, twice a second. A file that is missing, has shrunk or cannot be
inspected is listed as damaged. Polling also sees what `inotify` does not, such as an unmount or another client of a network file system.
An append would give a truncated last segment its length back, so the writer checks that length first.

Altered bytes still need a read, the scrubber or an audit. Finding them means reading the whole copy.

**Cost.** One `stat` per local file and search, and one per write of the log. A [later fix](bug-truncated-segment-permitted-a-wipe.md) bounds each round.

**Tests.** `missing_and_truncated_files_are_found_without_a_read_or_the_scrubber` and
`truncation_of_the_last_segment_is_found_although_an_append_extends_it_again` in `crates/storage/tests/storage/known_damage.rs`.
