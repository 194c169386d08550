# A pinned client's first request on a silent connection timed out

**Found by:** an independent model tester of the clients.

**How it showed:** A simulated firewall silenced a pinned client's open connections. Its next read or repeat timed out, although new connections worked.

**Cause:** The client discarded a silent connection only for later requests. A writer over gRPC discarded none before its first query, and its standby calls used the same connection.

**Fix:** An attempt whose own connection has been silent for half of the timeout is repeated on a new one. The first attempt continues, because a read from an archive can be silent for as long.
A pinned writer discards silent connections once its calls have not opened for a quarter of the timeout.

**Rejected:** Repeating whenever any connection to the node was discarded. An idle gRPC connection is always silent, so that would request a second copy of each slow page.

**Cost:** A pinned node gets a second copy of a request that it has not answered in half of the timeout.

**Tests:** `a_pinned_writer_replaces_a_silent_grpc_connection` and `a_pinned_client_repeats_each_request_of_a_silent_connection`.

**See also:** [The repetition of a pinned read cancelled its first attempt](bug-repeated-pinned-read-cancelled-first-attempt.md).
