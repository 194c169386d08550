# A joining node reported an outage of the cluster

**Found by:** `test_long_replay_and_snapshot_join`, once, on a loaded machine.

**How it showed:** A wiped node's status was critical, with one voter connected, while the other three were healthy.

**Cause:** To adopt a snapshot, the node stops its consensus thread, which closes its peer connections. It went on sampling its health while it installed the snapshot, which took about 40 ms there.

**Fix:** The last sample stays once that thread has stopped.

**Test:** That test fails only if a sample falls into the interval. No test forces that.
