# The search for the end of a growing stream timed out on a slow link

**Found by:** an independent model tester of [heads that replace long entries](bug-sequence-gap-times-out-on-a-slow-link.md).

**How it showed:** A stream grew by 300 entries of 5 kB per second. At 1 Mbit/s, with three nodes that answered 1 s late, requests for its end downloaded 1.3 MB and timed out.

**Cause:** The nodes claimed different heads, and the client read all entries between them.

**Fix:** It requests only the last entry of the highest claim. If a quorum lacks that entry, a binary search over the other claims follows.

**Cost:** False claims cost a number of quorum requests that is logarithmic in their count.

**Test:** `differing_claims_of_a_head_need_only_the_last_entry`.
