# A keyed repeat was rejected after a raised entry limit

**Found by:** an independent test of the clients.

**How it showed:** A second machine repeated a committed payment of 100 KB, and exited 1 with "too large".

**Cause:** The command checked its input against the saved epochs, before any request.

**Fix:** A quorum confirms the epoch first. See [the decision](../append-verdicts.md).

**Cost:** None for an admitted entry.

**Test:** `a_keyed_command_applies_the_current_entry_limit_to_its_whole_input`.
