# With a full client disk, `receipt` gave a committed entry the exit code of an absent one

**Found by:** an independent model tester of the clients.

**How it showed:** The checkpoint file's disk was full, or its directory read-only. `receipt` exited 1, which means that a quorum has no such entry. So did `prove`, `list`, `read` and `export`.

**Cause:** Only `append` gave a failed save an exit code, and the default is 1.

**Fix:** The session gives every failed save code 3. A fork that it finds meanwhile keeps code 1. **Cost:** none.

**Not changed:** In a read-only directory that has its lock file, `append` still commits before it notices, and exits 3. An earlier check would also fail the reads that have nothing to save.

**Test:** `test_a_failed_save_of_the_checkpoint_is_no_verdict`.
