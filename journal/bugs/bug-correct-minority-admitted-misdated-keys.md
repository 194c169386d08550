# A minority of correct clocks admitted keys that the majority misdated

**Found by:** a review of the rules on time, after [a related bug](bug-backward-clocks-expired-live-keys.md).

**How it showed:** The second commit was not run. With 2 of 4 or 4 of 7 clocks over 8 days behind, on a ledger without a recent block, the other nodes are enough to answer a lookup. The key's block gets the old time, and the key expires at the correction.

**Cause:** A node compared the client's clock with its own, but blocks get the median's time.

**Fix:** It compares with the median. Without one, only the ledger's time admits a lookup.

**Cost:** On a ledger without a block of the last day, a node refuses lookups until it knows `2f + 1` clocks. No commit is possible before that either.

**Test:** `a_key_lookup_compares_the_clients_clock_with_the_median_and_not_the_nodes_own`.
