# With two nodes down, one dropped connection failed a quorum read

- **Found by** an independent model tester of the clients.
- **Symptom.** After a firewall had dropped a gateway's open connections, lists answered 503 at the timeout, although five nodes were reachable.
- **Cause.** A request has one attempt per node, and replaced a silent connection only at its deadline.
- **Fix.** After 2 s of silence on an existing connection, a quorum read also asks that voter on a new one.
- **Cost.** In an outage, each quorum read is sent twice, and a client connects to each voter at most every 2 s.
- **What failed.** At first only a framed read connection counted as an existing one. The mock test passed, and real reads still timed out on the
  gRPC connection that fetches the epochs. Repeating the read's first request on new connections did not help, and was discarded.
- **Test.** `a_voter_whose_connection_drops_packets_is_asked_on_a_new_one`.
