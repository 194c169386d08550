# A gateway that was killed after a configuration change lost its checkpoint

**Found by:** an independent model tester of the connectors.

**How it showed:** With a read-only directory of `cluster.toml`, a gateway was killed within 1 s of its first append of a new
epoch. After its restart, a read omitted that append.

**Cause:** The unsynced file got the certificate at once, and the epoch's proof was saved only by the next sync. The restart could
not verify the certificate, and took the file for torn.

**Fix:** Before it responds with its first certificate of an epoch, the gateway saves that as a [pending
record](bug-suspended-process-holds-checkpoint-lock.md) with the proofs. It also saves before an error with a `committed_count`.
An unsynced file that cannot be read is an error, and no longer counts as absent.

**Cost:** One response per epoch waits for the disk.

**Test:** `test_the_epoch_of_a_receipt_is_saved_before_the_response`.
