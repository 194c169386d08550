# One site's wrong clocks and a partial partition stopped all appends

**Found by:** an independent test of the consensus core, with a network namespace per node.

**How it showed:** Three of seven clocks were 60 s behind, and one node lost its links to those three. Every view failed until the links returned, although six nodes communicated.

**Cause:** Each node accepted only times near the median of the clocks that it heard. Three nodes heard six clocks and three heard seven, so each group found the other's headers stale or ahead.

**Fix:** A voter accepts every time that `f` wrong clocks cannot have caused, and a leader selects one that a quorum accepts: see [clock-ranges.md](../clock-ranges.md).

**Cost:** 20 bytes per announcement. With more than `f` wrong clocks and a partition, entries can now get a wrong time where they got none. While a quorum needs a node of 0.8.0, the stop can still occur.

**Test:** The simulator's `split_clocks` module, and `two_faulty_nodes_move_neither_the_time_nor_the_range`.
