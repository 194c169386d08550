# A writer left healthy nodes for arbitrary ones

**Found by:** a review of the design, and then a run on 100 separate machines.

**How it showed:** A process with one writer changed its node twice every 30 s whenever commits took over 25 ms, also to nodes that withhold batches. After a stall of 100 nodes, the busiest member moved through nodes with little credit.

**Cause:** Late receipts moved a writer without a comparison.

**Fix:** [Only two won hedges move it](../hedging.md#moves-only-after-a-comparison), which also lists the costs.

**Tests:** `writer_of_a_slow_cluster_keeps_its_node_and_rarely_races` and `busy_writer_of_a_slow_cluster_moves_to_no_node_that_withholds_batches`.
