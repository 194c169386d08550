# A silent connection added 1 s to each append of a pinned gateway

**Found by:** an independent model tester of the [fix for silent connections](bug-pinned-gateway-keeps-silent-connection.md).

**How it showed:** After a simulated firewall had dropped the gRPC connection, 15 appends in a row took 1 s each.

**Cause:** The gateway cancelled its refresh of `max_entry_bytes` after 1 s, before the client could tell that the connection was silent.

**Fix:** One late refresh at a time continues in the background.

**Cost:** Appends are still delayed for half of the timeout, until the replacement.

**Test:** `test_appends_replace_the_silent_connection`.
