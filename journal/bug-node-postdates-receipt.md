# A faulty node postdated a receipt

**Found by:** recorded by the developers, and reproduced by an independent model tester of the connectors.

**How it showed:** A refetched receipt was dated 8 s after the original.

**Cause:** Any later certificate proves an entry, and the client could not tell whether it had got the earliest.

**Fix:** The client compares each certificate with the block time that `f + 1` nodes give. If it is over 1 s later, the client
reads the page from `f` further nodes and keeps the earliest certificates. Repeated appends do the same. With fewer nodes the
receipt is returned as it is, because it is valid and the promise excludes outages.

**What failed or was rejected:** Always reading each page from `f + 1` nodes would triple the transfer of a list.

**Cost:** One more round trip to `f + 1` nodes per page of receipts, and up to 5 s if they do not answer.

**Test:** `one_node_cannot_postdate_a_receipt`.
