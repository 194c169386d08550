# A faulty node held an inbox at one entry per page

**Found by:** an independent test of the clients.

**How it showed:** One node sent valid pages of one entry. After 30 s, `inbox` and `find` had about 190 of 5,000 entries.

**Cause:** Searches lacked [the check for short pages](bug-short-pages-hold-reader.md) of the other reads.

**Fix:** A short page that ends before both its range and the node's ledger makes the next request start at another node. The pages of a subscription are not checked.

**Cost:** A client also leaves an honest node that ends a page at its time limit, as when it reads the archive.

**Test:** `a_search_leaves_a_node_that_sends_short_pages`.
