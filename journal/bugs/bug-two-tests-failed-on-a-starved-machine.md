# Two tests failed on a starved machine

**Found by** a run of CI at a load average of 350 to 480. Both causes are from the failures' output and from reading.

| Test | Cause | Fix |
|---|---|---|
| `connections_leave_the_descriptors_that_the_log_needs` | One thread opens 200 connections to a node with few slots for handshakes. The node rightly reset one whose `ClientHello` was 250 ms late | The test connects again, as a client does. It still holds 200 connections |
| `a_lagging_node_does_not_cause_the_rejection_of_a_numbered_repeat` | The mock's lagging node committed a submission alone, in its own copy, which the client reported as a fork | That node commits nothing |
