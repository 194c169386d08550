# A client of an ended epoch appended a key twice

**Found by:** an independent test of the clients.

**How it showed:** After `max_faulty` was raised, or a host key retired, two nodes hid a committed key from an idle gateway and a new worker. Both appended it again.

**Cause:** The lookup accepted `f + 1` voters of the last known epoch.

**Fix:** Their answers count once a recent certificate or a quorum shows that the epoch is current. See [the decision](../current-epoch.md).

**Cost:** One request for an idle client, or a quorum on an idle ledger.

**Test:** `voters_of_an_ended_epoch_cannot_hide_a_key`.
