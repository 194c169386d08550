# `evidence` kept failing after a change had retired three voters

**Found by:** an independent model tester of the operators' tools.

**How it showed:** A client of the earlier epoch timed out on a healthy cluster, at every attempt.

**Cause:** It waited for a quorum of the old voters, and no answer had a certificate that revealed the new epoch.

**Fix:** Such a request fetches the epochs if it takes over 200 ms, and continues with the new voters.

**Cost:** None on a healthy ledger.

**Test:** `a_request_without_certificates_finds_the_voters_of_a_new_epoch`.
