# p99 exceeds 50 ms with 31 and 100 nodes

**Found by:** the developers, in [measurements](../../docs/reference/performance.md#large-clusters).

**How it showed:** At the peak on separate machines, 0.2.0 had a p99 of 126 to 160 ms and 241 to 664 ms.

**Cause:** See [large-clusters.md](../large-clusters.md).

**Fix:** [Roles](../large-cluster-roles.md) and the echo round lowered it. In [runs of a minute](../slow-seconds.md#the-final-series), both sizes remain above 50 ms at the peak.

**Failed attempts:** None recorded.

**Cost:** Not measured.

**Test:** `test_p99_is_under_50_ms` is expected to fail with 31 nodes.
