# A joining node reported an outage of the cluster

**Found by:** `test_long_replay_and_snapshot_join`, once, on a loaded machine.

**How it showed:** A wiped node's status was critical, with one voter connected, while the other three were healthy.

**Cause:** To adopt a snapshot, the node stops its consensus thread, which closes its peer connections. It went on sampling its health while it installed the snapshot, which took about 40 ms there.

**Fix:** Once that thread has stopped, the node reports the cause `starting`, and nothing about the cluster.

**A wrong first fix** kept the last sample. A node that stopped just after a write of its log had hung then stayed ready for as long as the hang lasted. A review found that by reading.

**Test:** `a_node_that_stops_during_a_hung_write_is_not_ready_and_reports_no_outage` holds the process in that interval, and `a_stopping_node_is_not_ready_and_publishes_no_later_sample` forces the late sample.
