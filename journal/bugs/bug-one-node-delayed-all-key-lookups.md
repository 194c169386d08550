# One faulty node stalled or delayed all keyed appends of a client

**Found by:** an independent test of payments, with a node that sent true answers to key lookups slowly.

**How it showed:** With answers padded to 160 KB/s, a gateway's keyed appends stalled for 7 s, or their median stayed at 1.5 s. Without padding, answers after 200 ms added that much for good.

**Cause:** Two rules that suit pages. A node that is sending bytes was not replaced, for up to three quarters of the timeout. And the nodes of the last confirmation were asked first, however late they had been within 250 ms.

**Fix:** The first rule no longer applies to short answers: lookups of both format versions, counts, times and other values that nodes must agree on. The client cannot tell padding from progress, and a second copy of such an answer costs little.
For the second, lookups of version 3 keep each node's average delay after the first answer, and start with the nodes whose average is at most 25 ms, or else lowest.
A missing or outvoted answer counts as 250 ms, or such a node would precede every far one. No lookup asks more nodes than before.

**Measured** with the same script, 8 gateways and debug builds on a loaded machine, once each for 15 s: with padded answers after 7 s, the slowest of about 530 payments took 7.0 s before and 0.7 s after.
A node that answers after 200 ms received 247 lookups before and 41 after.

**Options, compared by reasoning only:**

| Option | Why not |
|---|---|
| Ask one more node in every lookup | It adds lookups to a healthy cluster, and two faulty nodes defeat it |
| A shorter timeout | A faulty node answers just before it, and far nodes exceed it |
| The router's list of slow nodes | It also moves reads, and with more than `max_faulty` far nodes it rotates forever |

**What remains:** A faulty node can add about 25 ms on average, or as much as the next best node would. After 10 minutes without a sample it counts as fast, so a client with far nodes tries it again.

**Tests:** `a_node_that_keeps_sending_bytes_does_not_stall_a_key_lookup` and `lookups_leave_nodes_that_answer_just_before_the_timeout`, with two more for a healthy cluster and for far nodes.
