# A suspended process blocked all others that shared its checkpoint file

**Found by:** independent model testers of the clients and the connectors.

**How it showed:** After SIGSTOP of one gateway or of `read --follow`, the other gateway and `append` committed their entries and
never answered.

**Cause:** Both the checkpoint file and the gateways' unsynced file had a lock without a timeout.

**Fix:** Each gateway writes an unsynced file of its own, which is read without a lock. A process that does not get the checkpoint
file's lock in 250 ms saves a *pending record*: a file that is named after its checkpoint, and so needs no lock. Every process
loads these records, and removes one after it has saved a checkpoint that is proved to extend it.

**What failed or was rejected:** A timeout alone would fail every append for as long as the other process is suspended. Breaking
the lock would let that process resume and rename an older checkpoint over a newer one.

**Cost:** One listing of a directory per save. Version 0.3.0 reads neither the pending records nor the new unsynced files.

**Test:** `test_the_locks_of_a_suspended_process_block_no_append`.
