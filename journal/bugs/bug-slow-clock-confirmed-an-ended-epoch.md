# A client's slow clock confirmed an ended epoch

**Found by:** a review of the confirmation of epochs.

**How it showed:** A client whose clock was 12 s behind took a certificate of 12 s ago for a recent one, so more than the earlier `max_faulty` nodes could hide an entry of its inbox. With a right clock that lasted about 2 s after `submit`.
A client with a wrong clock that reached no quorum could not read its inbox.

**Cause:** The client compared a certificate's time with its own, and nothing made the operators wait for the lease.

**Fix:** [The nodes' time, a committed nonce, and a wait in `submit`](../current-epoch.md#without-the-clients-clock). The audit confirms the epoch before `max_faulty + 1` equal defects count as the ledger's, which has no test of its own.

**Cost:** `submit` takes 4 s longer if it raises `max_faulty` or retires a voter's host key. A follower asks a quorum every 10 minutes, and every second while more than `max_faulty` of that quorum run 0.8.0.

**Tests:** `only_the_nodes_clocks_make_a_certificate_recent`, which was expected to fail, `without_a_quorum_only_a_committed_nonce_confirms_the_epoch` and `a_client_with_a_wrong_clock_that_reaches_no_quorum_reads_its_inbox`.
