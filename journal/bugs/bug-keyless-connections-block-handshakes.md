# Connections without a key kept members from connecting

**Found by** the developers, from the code. An independent model tester of the connectors reproduced it.

**Symptom.** 3,200 connections per node each sent one byte. Appends failed, while every node reported ready.

**Cause.** A node ran 1,024 handshakes at a time, and left further connections in the kernel's queue. It closed silent connections
early, but one byte held a slot for 5 s.

**Fix.** At the limit, a new connection replaces a stalled one: 250 ms without a complete `ClientHello`, or 2 s without the rest.
Once half as many connections as there are slots have failed slowly while another waited, nothing waits for 30 s: each new connection
replaces the oldest handshake of the address that has the most. The peer port works alike.

Always replacing the oldest was rejected, because thousands of members that reconnect at once would then end each other's handshakes.
Shorter timeouts alone leave a delay that grows with the number of connections.

**Cost.** During a flood from a member's own address, or from a thousand addresses, its handshake must finish before 1,023 further
connections arrive. Before a key is proved, a node cannot tell these apart.

**Test.** `connections_that_send_one_byte_lock_no_member_out`.
