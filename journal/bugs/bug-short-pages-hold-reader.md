# A faulty node held a read at one entry per round trip

**Found by:** an independent model tester of the clients.

**How it showed:** `read` had 3,000 of 40,000 entries after 30 s, and never left the node.

**Cause:** A page of one entry is valid, and arrived too soon for a probe.

**Fix:** A page that ends far below the limit, although further entries are known to exist, makes later requests and confirmations
try its node last. A writer that repeats entries leaves its node after nine such pages in a row.

**What failed or was rejected:** Rejecting short pages would fail honest nodes, which end one at the edge of their history and
after slow searches in an archive.

**Cost:** Such a node is tried again once a minute.

**Test:** `readers_leave_a_node_that_shortens_its_pages`.
