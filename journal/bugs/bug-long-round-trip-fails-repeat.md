# A repeat timed out at a round trip of 1 s

**Found by:** an independent model tester of the [fix for silent connections](bug-repeat-keeps-silent-connections.md), which caused it.

**How it showed:** Through a proxy with a round trip of 1 s, an unpinned `append --first-sequence 0` exited 3.

**Cause:** A connection counted as silent after 250 ms, which is less than one round trip there. Each standby call discarded the connections that the next query needed, so every query began with a handshake.

**Fix:** The writer waits a quarter of its timeout, the period after which a query already counts as stalled.

**Cost:** With the default timeout, a repeat leaves silent connections after 2.5 s instead of 250 ms.

**Test:** `a_repeat_keeps_connections_whose_pages_are_late`, with simulated delays. A first version counted all handshakes on a delayed link, and failed under load because idle read channels close too.
