# Idle SDK clients filled three nodes, and quorum reads failed

**Found by:** an independent model tester of faults at the peak load.

**How it showed:** One time query by each of 4,000 SDK clients filled nodes 0 to 2. They refused these members' new connections for as long as the clients stayed open.

**Cause:** An idle connection never returned its part of the node's memory budget.

**Fix:** While connections hold over 133 MiB, the node closes those for gRPC or framed reads that have had no call for a second. That is one part of [the fix for idle connections](bug-idle-connections-stop-reads.md).

**Failed attempts:** None recorded.

**Cost:** A client whose connection was closed pays a handshake for its next call.

**Test:** `idle_connections_return_their_share_of_the_memory`.
