# A node that had lost its archive counted as a complete copy during a long upload

**Found by:** an independent model tester of the fix that reports an unmounted archive as unavailable, which caused it.

**How it showed:** An archive directory was emptied during a rate-limited upload. After 110 s of failed reads, `status` still counted 4 complete copies. `status --verify` failed.

**Cause:** Those reads no longer counted as damage, and only the start of an archiver's round marked the archive as unreachable.

**Fix:** A read that finds the prefix empty marks it too. The next round that confirms the archive's identity clears the mark.

**What remains:** While nothing reads the archive, only the next round notices the loss. The check before a wipe reads it.

**Cost:** After a remount, the node counts as incomplete until that round.

**Test:** `a_read_reports_an_emptied_archive_while_the_archiver_is_busy`, with a simulated hung request.
