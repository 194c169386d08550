# p99 exceeds 50 ms on 4,000 connections

**Found by:** the developers, in [measurements](../../docs/reference/performance.md#the-main-job).

**How it showed:** At the peak, 0.3.0 had a p50 of 57 ms and a p99 of 154 ms.

**Cause:** See [group-interval.md](../group-interval.md).

**Fix:** None.

**Failed attempts:** None recorded.

**Cost:** Not measured.

**Test:** `test_p99_is_under_50_ms` is expected to fail.
