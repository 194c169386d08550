# Hedges of many writers fill a slow link that the quorum needs

**Found by:** the developers, in the simulator.

**How it showed:** At 1 MB/s, the node stored 40% to 75% of the carried bytes, against a target of 70%.

**Cause:** Each hedge is another batch on that link.

**Fix:** None.

**Failed attempts:** [Three designs](../catch-up.md#many-writers-that-hedge). The only one that reached 70% needs an index of every peer's submissions on the path of each append.

**Cost:** Not measured.

**Test:** None.
