# A killed wipe makes the other nodes read everything again

**Found by:** the developers, as a known issue.

**Cause:** The nodes keep their progress by the command's nonce, which is only in its memory.

**Fix:** None.

**Failed attempt:** The command kept its nonce in a locked file, and the next one reused it within an hour. We took that for as safe as a command that is paused for an hour.
`a_repeated_wipe_counts_no_segment_that_was_altered_during_its_pause` failed: the nodes answered from memory, and the wipe erased the only intact copy. The change was withdrawn.

**What a fix needs:** A new nonce that names the earlier one, so that each node compares inodes and change times as it does after its own restart. Even then, bytes that decay during the interruption go unnoticed,
as they do during a long verification. That was not built.

**Test:** `a_repeated_wipe_continues_the_reads_of_an_interrupted_one` is expected to fail.
