# A second gateway omitted the member's acknowledged append

**Found by:** the developers, from reading. An independent model tester of the connectors reproduced it.

**How it showed:** The second of two gateways omitted an append 10 s after the first had acknowledged it, although they shared the checkpoint file.

**Cause:** A read took the first node's newest certificate for the end of the ledger.

**Fix:** As for [any read of an old prefix](bug-read-of-old-prefix.md), the end comes from a quorum. Gateways need neither shared files nor `min_size`.

**Failed attempts:** None recorded.

**Cost:** A read to the end takes two more round trips, and is unavailable without a quorum.

**Test:** `a_lagging_node_does_not_end_a_read`, on the SDK that the gateway uses.
