# A node that had lost its archive counted as a complete copy during a long upload

**Found by:** an independent model tester of the fix that reports an unmounted archive as unavailable, which caused it.

**How it showed:** An archive directory was emptied during a rate-limited upload. After 110 s of failed reads, `status` still counted 4 complete copies. `status --verify` failed.

**Cause:** Those reads no longer counted as damage, and only the start of an archiver's round marked the archive as unreachable.

**Fix:** During a long round, the thread that refreshes the instance ID also reads the marker every 10 s. The archive counts as unreachable while neither the marker nor a segment is readable.

**What failed:** At first a read that found the prefix empty set the mark, and only the next round cleared it. Another tester then made four nodes unready for
two minutes with an unmount of 1 s, and showed that a loss went unnoticed while nothing read the archive.

**Cost:** One more request every 10 s during a long round.

**Test:** `an_unmounted_archive_is_unreachable_until_its_remount_while_the_archiver_is_busy`, with a simulated hung upload.
