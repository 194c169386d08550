# A keyed repeat was rejected in an outage

**Found by:** an independent test of the clients.

**How it showed:** With all nodes down, `append --records` exited 1 for a committed payment to a member of a later epoch.

**Cause:** A failed search for epochs was a rejection. Each interface converted that by itself, and one place did not.

**Fix:** `AppendError::from_possible_repeat` classifies it for all. One node can no longer make a lookup end as refused either.

**Cost:** None.

**Test:** `a_keyed_repeat_in_an_outage_has_an_unknown_outcome`.
