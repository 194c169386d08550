# A follower kept its client's quorum reads on silent connections

**Found by:** an independent model tester of the clients.

**How it showed:** After a firewall had dropped its open connections, a gateway that served `follow=true` on a busy ledger answered `GET /v1/streams/0` with 503
in 16 of 84 trials. The next call succeeded.

**Cause:** A quorum read [asks a silent voter on a new connection](bug-dropped-connection-fails-quorum-read.md), but skipped that for good if the voter was sending at that moment.
The meter is per node, so it counted the follower's pages on a new read channel, while the request waited on the old gRPC connection.

**Fix:** Traffic only postpones the new connection: until it pauses, and at most for three quarters of the timeout, as for other requests. None of 108 trials failed then.

**Cost:** A response that takes over three quarters of the timeout is requested twice.

**Test:** `other_responses_of_a_voter_do_not_keep_a_request_on_a_silent_connection`, with a simulated silent connection. Two earlier versions passed without the fix,
the second because the reader moved to another node.
