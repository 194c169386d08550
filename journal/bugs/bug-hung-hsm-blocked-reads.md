# A hung HSM blocked reads despite a valid certificate

**Found by:** a model's review of the signer, and then a test on real processes.

**How it showed:** With a certificate of 16 minutes, a hung HSM and restarted nodes, 12 of 12 reads with a timeout of 2 s failed.

**Cause:** Each new connection awaited the renewal under a lock, and a caller that was cancelled recorded no retry time.

**Fix:** The retry time is recorded first, and the renewal is a task that holds no lock. Only the connection that starts it waits, for at most 100 ms, because a node whose clock is ahead may refuse an old certificate.

**Test:** `a_hung_renewal_withholds_no_valid_certificate`.
