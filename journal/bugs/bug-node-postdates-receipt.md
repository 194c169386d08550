# A faulty node postdated a receipt

**Found by:** recorded by the developers, and reproduced by an independent model tester of the connectors.

**How it showed:** A refetched receipt was dated 8 s after the original.

**Cause:** Any later certificate proves an entry, and the client could not tell whether it had got the earliest.

**Fix:** The client reads the page from `f` further nodes and keeps the earliest certificates. It skips that for a long page whose
certificates are within 1 s of the block times that `f + 1` nodes give. Repeated appends do the same. With fewer nodes the receipt
is returned as it is, because it is valid and the promise excludes outages.

**What failed or was rejected:** Always reading each page from `f + 1` nodes would triple the transfer of a list. Always asking
for the block times raised a node's archive requests for 16 sparse receipts from 93 to 267, in one run each.

**Cost:** One more round trip to `f` or `f + 1` nodes per page of receipts, and up to 5 s if they do not answer.

**Test:** `one_node_cannot_postdate_a_receipt`.
