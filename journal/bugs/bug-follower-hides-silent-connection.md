# A follower kept a pinned gateway from replacing a silent connection

**Found by:** an independent model tester of the [fix for silent connections](bug-pinned-gateway-keeps-silent-connection.md), which caused it.

**How it showed:** A simulated firewall dropped the idle gRPC connection of a gateway that served a follower. Five queries in a row failed, for 43 s.

**Cause:** The client measured silence per node, so the follower's connection hid that of the other.

**Fix:** Each pooled connection has its own timer.

**Cost:** One clock reading per socket read. A slow request also discards the idle other connection to its node.

**Test:** `test_a_cancelled_query_replaces_the_silent_connection`.
