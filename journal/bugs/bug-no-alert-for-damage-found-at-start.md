# `NuvaleStorageDamaged` did not fire for damage that a start found

**Found by** an independent model tester of the operators' tools, with a real Prometheus.

**Symptom.** A node started with a flipped bit, a truncated segment or a deleted one, and healed. `nuvale_storage_damage_found_total` was 0, so nobody learned of the failing disk.

**Cause.** Lost records were not counted. A damaged block was, but the node restarts itself after fetching it, before any scrape.

**Fix.** The counter starts at 1 if `damaged/lost-records.txt` was written within the alert's hour.

**Rejected.** Counting that file at any age would raise the alert at each restart until it is deleted.

**Cost.** A restart within that hour prolongs the alert. From reading, a restored backup that ends at a sealed segment raises it too.

**Test.** `a_loss_that_a_start_finds_counts_as_damage_also_after_a_prompt_restart`.
