# The copies counted as complete while the holder of restored blocks was down

**Found by:** three independent model testers of the recovery fixes.

**How it showed:** After an accepted loss, one node got the only backup, and stopped during its transfer. Its peers counted as complete if it had just failed to read its archive, if they restarted, or if they were still
verifying its snapshot. The `submit` of 0.5.0 then removed it. For 16 s after its return, `status` said "No action is needed".

**Cause:** A node kept the senders of lost blocks in memory, dropped one at any refusal, and recorded none during a verification. Only `status --verify` compared the nodes' gaps.

**Fix:** A node saves each sender. It drops one only when that peer reports that its log lacks the remaining entries, which no failed read can cause. Plain `status` compares the gaps too.

A holder whose backup is damaged never reports that, and each of its restarts would make all nodes unready. So it is also dropped after refusing for 5 minutes, while its archive is reachable.

**Cost:** A restart no longer makes a copy complete while such a peer is down. A peer of 0.6.0 stays a sender until its upgrade. A node that has received lost blocks only through other peers does not know the holder,
which `submit` still protects.

**Tests:** `reconfiguration/restored_blocks.rs`. The expected failure of the failed read sometimes passed. It killed the holder after a fixed 4 s, and now waits until every peer has been refused.
