# Hedges kept writers on far nodes

**Found by:** the timed simulation, in CI.

**How it showed:** On `three-sites`, p99 was 27.2 ms instead of 18. A trace of the routing showed two writers that stayed on a far node for 3 s or more after their process had found the near ones.

**Cause:** Through the far site a receipt takes about 27 ms, and the hedge delay is 25 ms. Since [writers hedge by a submission's age](../hedging.md#moves-only-after-a-comparison), such a writer hedges nearly always, and a lag of 2 ms lets no standby win.
Any standby of a hedge kept the planned move from starting, and a new one closed the planned move's call. The next attempt came 2 to 4 s later.

**Fix:** On a far node, a writer starts a planned move beside the standbys of its hedges, and a new standby does not close that call. The move closes the other standbys.
Without a far node nothing changes, so a writer that hedges constantly on a near node can still postpone its return to the preferred one.

Simulated, p99 in ms:

| Seed | 0 | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|---|
| Before | 27.2 | 18.3 | 17.9 | 17.9 | 18.1 | 24.9 |
| After | 18.1 | 18.0 | 18.0 | 18.0 | 18.1 | 18.3 |

**Wrong guess:** that the one win which undoes a planned move took writers back to the far node. The trace has no such win, and requiring two changed nothing.

**Test:** `no_append_crosses_to_the_far_site_twice`.
