# A repeat was rejected after `max_entry_bytes` was lowered

**Found by:** an independent model tester of the clients.

**How it showed:** A file with a committed entry above the new limit could not be resumed: `append --first-sequence 0` exited 1, the gateway
answered 413, and the SDKs reported the committed entry as rejected.

**Cause:** All three applied the current limit to sequence numbers below the stream's head.

**Fix:** If an epoch has lowered the limit, they fetch the stream's length. Entries below it get the highest limit of all epochs. Such an entry
cannot commit again, so it ends with its original position or with a conflict.

**Later:** A lagging node could still cause the rejection, which [a quorum's verdict](bug-lagging-node-rejected-repeat.md) has fixed.

**See also:** [A gateway refused the repeat of another writer's entry above a lowered limit](bug-gateway-refused-a-repeat-above-a-lowered-limit.md).

**A third cause**, found by the same tester: the length came from the one node that the stream ID selects, so a partitioned node made every repeat fail.
An unpinned client now also asks a quorum.

**Cost:** In a ledger whose limit was lowered, `open_stream` with `first_sequence` sends one more request and a quorum read, for which it waits at most 1 s.

**Test:** `test_a_repeat_of_an_entry_above_a_lowered_limit_gets_its_receipt`.
