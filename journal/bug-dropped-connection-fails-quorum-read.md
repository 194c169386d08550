# With two nodes down, one dropped connection failed a quorum read

- **Found by** an independent model tester of the clients.
- **Symptom.** After a firewall had dropped a gateway's open connections, lists answered 503 at the timeout, although five nodes were reachable.
- **Cause.** A request has one attempt per node, and replaced a silent connection only at its deadline.
- **Fix.** After 2 s of silence on an existing connection, a quorum read also asks that voter on a new one.
- **Cost.** In an outage, each quorum read is sent twice, and a client connects to each voter at most every 2 s.
- **Still open.** That fixes one stalled connection with mock nodes. With real nodes and all connections dropped, reads still time out.
  Repeating the read's first request on new connections did not end that, and was discarded. Untested lead: only a framed read connection
  counts as an existing one, and the epochs are fetched through gRPC.
- **Test.** `a_voter_whose_connection_drops_packets_is_asked_on_a_new_one`.
