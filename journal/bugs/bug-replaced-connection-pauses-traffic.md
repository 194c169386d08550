# A replaced connection could pause live traffic forever

**Found by** an independent model tester, from reading. It was not reproduced on real processes.

**Cause.** A new control connection resets the peer's `PauseLiveTraffic`. The reader of the old connection runs on another thread, and could still
apply a buffered request afterward. A peer that had restarted never withdrew it, and got no proposals or batches from this node.

**Fix.** A request counts only if its socket is the link's current one, under the lock that replaces it.

**Cost.** Not measured.

**Test.** `only_the_current_connection_pauses_live_traffic`.
