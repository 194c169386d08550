# Concurrent writers could shorten the epoch file

**Found by:** the developers, from reading. The test reproduces it with threads.

**How it showed:** Writers that knew different epochs updated one `cluster.epochs.json` at once, and it ended without the newest epoch.
Receipts of that epoch then do not verify offline until a client saves it again.

**Cause:** `extend_epoch_file` read, extended and replaced the file without a lock.

**Fix:** A writer that has something to add locks the directory, and reads the file again.

**What remains:** A paused process must not stop the others, so a writer continues without the lock after 2 s, and on a file system that cannot
lock a directory. The race is possible then. Nodes supply the missing proofs again.

**Cost:** One more read of the file per new epoch.

**Test:** `concurrent_writers_leave_the_newest_epoch_in_the_file`.
