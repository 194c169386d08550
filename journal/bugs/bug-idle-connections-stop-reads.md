# Idle connections stopped range reads, the audit and some writers

**Found by** an independent model tester of faults at the peak load.

**Symptom.** 16 members, or 3,200 gRPC clients, kept idle connections. Range reads and the audit then failed, as did each writer that
had to read its stream after a failover. Separately, one time query by each of 4,000 SDK clients filled nodes 0 to 2, which then
refused these members' new connections for as long as the clients stayed open.

**Cause.** Connections and responses shared one budget, and an idle connection never returned its part. A page reserved 2 or 8 MiB,
and the reserve grants 384 KiB, so such a read waited without end.

**Fix.** Each part covers what the others do not:

- While connections hold over 133 MiB, or a key's over half of its share, the node closes those for gRPC or framed reads that have had no
  call for a second. It sends `GOAWAY` first.
- Connections leave 56 MiB beyond the reserve to requests and responses. A client can keep a call open, and a block cannot be shortened.
- A page shrinks to the key's share, because requests can fill the budget too, as in an outage.

**Cost.** Connections get 200 MiB beyond the reserve instead of 256, and those of one key 50 instead of 64. A client whose connection
was closed pays a handshake for its next call. Each such connection has a timer that fires once a second.

**Tests.** `idle_connections_return_their_share_of_the_memory`, `reads_continue_while_other_keys_hold_all_memory_beyond_the_reserve`,
`a_nested_budget_leaves_the_rest_to_other_accounts`.

**See also:** [Idle SDK clients filled three nodes, and quorum reads failed](bug-idle-sdk-clients-stopped-quorum-reads.md).
