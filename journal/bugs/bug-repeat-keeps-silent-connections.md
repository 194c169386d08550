# A repeat timed out after a firewall had dropped its connections

**Found by:** an independent model tester of the clients.

**How it showed:** A proxy silenced the open connections of `append --first-sequence 0`, and served new ones. The command exited 3 in 7 of 8 runs, and in 5 of 5 with `--node`.

**Cause:** A standby call is a new connection, but its query used the node's pooled one, which nothing replaced. So did the requests that confirm a page's times.
Probably [the copies of each page](bug-complete-pages-count-as-short.md) had replaced them as a side effect: before their removal, 1 of 7 unpinned runs failed.

**Fix:** If a writer has waited a quarter of its timeout for a page and no response is arriving, its next call or query first discards the pooled connections. Requests in progress continue.

**What failed:** Replacing connections only before a query passed the tester's script. The mock serves only gRPC, where the standby call itself uses the pooled connection.
A fixed wait of 250 ms [discarded healthy connections](bug-long-round-trip-fails-repeat.md).

**See also:** [A connection that is silent before the first query](bug-silent-connection-fails-first-request.md).

**Cost:** While a repeat's pages are late, the client reconnects to the nodes that it asks, at most once per second and node.

**Test:** `a_repeat_replaces_read_connections_that_have_become_silent`.
