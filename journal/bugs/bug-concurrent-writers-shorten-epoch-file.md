# Concurrent writers could shorten the epoch file

**Found by:** the developers, from reading. The test reproduces it with threads.

**How it showed:** Writers that knew different epochs updated one `cluster.epochs.json` at once, and it ended without the newest epoch.
Receipts of that epoch then do not verify offline until a client saves it again.

**Cause:** `extend_epoch_file` read, extended and replaced the file without a lock.

**A failed fix:** A lock on the directory. A paused process must not stop the others, so a writer continued without it after 2 s, and the race was possible
again. A node holds the same lock on its data directory, so with `cluster.toml` there every save took that path.

**Fix:** No lock. A writer creates a candidate file, deletes the candidates with another number of proofs, reads the file again, and renames its candidate.
Of two concurrent writers, one loses its candidate and starts again, or sees the other's result. Writers of 0.4.0 and earlier do not take part.

**Cost:** One more read of the file, a listing and a sync of the directory per new epoch.

**Tests:** `concurrent_writers_leave_the_newest_epoch_in_the_file`, `concurrent_writers_need_no_lock_on_the_directory`.
