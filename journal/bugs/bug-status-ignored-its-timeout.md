# From a round trip of 300 ms, `status` and `configuration submit` took healthy nodes for unavailable

**Found by:** an independent test of the clients, behind a link with a delay.

**How it showed:** Appends worked. `status --timeout 30s` exited 3 after 1 s with "no node answered", and `configuration submit --timeout 30s` refused every change.

**Cause:** A status query gave each node 1 s for the connection, the TLS handshake and the request, whatever the client's timeout. A timeout closed the connection, so each later poll started again.
The check that no other node has the entries of a signed loss used the same query, and compared no distant node.

**Fix:** The query waits for the client's timeout until `f + 1` nodes have answered, so faulty nodes cannot shorten it. The others get three times as long as those took, and at least a tenth of the timeout, within 1 to 5 s.
The whole timeout for every node was rejected: one hung node would delay each status by 10 s, and age the size with which `submit` compares a standby node.

**Cost:** If at most `f` nodes answer and another hangs, a status takes up to the timeout instead of 1 s. With a timeout above 10 s, any hung node adds up to 4 s to each poll.

**Not fixed:** If `f + 1` nodes are near, one whose round trip exceeds about 300 ms needs a higher `--timeout`. A connection must still open within 5 s.

**Test:** `a_status_waits_for_distant_nodes_and_not_for_a_silent_one` and `a_long_timeout_lets_a_status_wait_for_a_distant_minority`.
