# A pinned gateway kept a silent connection for 65 s

**Found by:** an independent model tester of the fixes for silent connections.

**How it showed:** After a firewall had dropped the connections of an idle `gateway --node 3`, six repeats in a row got 503.

**Cause:** A pinned request discarded its connection only at its deadline. The gateway's own limit cancelled the request before that, so the next one used the same connection.

**Fix:** A pinned client discards each pooled connection that has received nothing while a request was unanswered for half of the timeout. Requests in progress continue.

**What failed:** At first, 250 ms without data counted as silence. At 500 kbit/s, another tester's gateway then replaced working connections, and failed a quarter of its requests.
The second attempt [counted the bytes of all connections](bug-follower-hides-silent-connection.md).

**Not fixed:** The first request still times out, as in `a_pinned_writer_replaces_a_silent_grpc_connection`. The second succeeds.

**Cost:** While its node does not answer, a pinned client reconnects at most twice per timeout.

**Tests:** `a_pinned_client_replaces_a_silent_connection_although_its_request_is_cancelled` and `a_pinned_client_keeps_a_connection_whose_responses_pause`.
