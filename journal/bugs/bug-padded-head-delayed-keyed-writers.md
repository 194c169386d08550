# One node's padding delayed every new keyed writer

**Found by:** an independent test of the clients, with a node that pads its answers.

**How it showed:** 10 of 16 keyed commands took 7.6 s of their 10 s. With a silent node, none of 12 did.

**Cause:** A stream's head has at most 4 KiB, but was read like a page, whose arriving bytes count as progress. The [same mistake in lookups](bug-one-node-delayed-all-key-lookups.md) had been fixed.

**Fix:** Both reads of a head count as short answers.

**Test:** `a_node_that_keeps_sending_bytes_does_not_stall_the_search_for_a_keyed_head`.
