# After a loss of old blocks, searches for today's times failed

**Found by** an independent test of storage.

**Symptom.** Every node had lost the blocks around height 1,024. Ranges, cutoffs and statements of the last seconds failed everywhere.

**Cause.** The time index kept its run across the damaged blocks, and every binary search first probes the same power of two.

**Fix.** After a failure, the search reads the blocks on both sides of each signed loss, and continues on the side that has the result.

**Rejected.** Building the index again after each loss reads every header, and refuses all times meanwhile. Taking a damaged block for an early one helps only the later times.

**Cost.** Two more headers per loss for such a search.

**Tests.** `a_search_by_time_passes_the_damaged_blocks_of_a_signed_loss`.
