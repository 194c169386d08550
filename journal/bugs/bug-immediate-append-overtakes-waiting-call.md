# `append` overtook calls that waited for space

**Found by:** an independent model tester that tried to break the clients' fixes.

**How it showed:** After 1,000 calls of `append_when_ready`, an `append` got sequence 247. The [smaller admission
window](bug-slow-client-link-fails-transfers.md) had lowered the threshold from 8 MiB to 256 KiB.

**Cause:** Only the waiting calls [took turns](bug-waiting-appends-reordered.md).

**Fix:** While any call waits, the other methods accept or reject their entries at once, and a task queues them in turn. The
writer also outlives its chains.

**What failed or was rejected:** Rejecting those entries as `QueueFull` keeps the order too, but fails programs that worked.

**Cost:** One task per such call.

**Test:** `an_immediate_call_does_not_overtake_one_that_waits_for_space`.
