# A client of an ended epoch skipped a payment

**Found by:** an independent test of the clients.

**How it showed:** With the same two nodes, a follower omitted an entry of its inbox. An idle client showed its own entry as hidden, and a false block time.

**Cause:** Counts, pushed pages, bare hashes and block times rested on `f + 1` voters of the last known epoch.

**Fix:** All of them confirm the epoch. See [the decision](../current-epoch.md).

**Cost:** These reads fail while neither a quorum answers nor a block commits. Before, `f + 1` nodes sufficed.

**Test:** The other `voters_of_an_ended_epoch_…` tests, and `without_a_quorum_only_a_recent_certificate_confirms_the_epoch`.
