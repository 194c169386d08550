# Repeated scans over removed keys stopped all evidence

**Found by** an independent model tester, who tried to break the bound on each signer's comparisons.

**Symptom.** A broken enclave sent 100,000 pairs of votes that awaited one header, and then that header 1,024 times. Another node's
equivocation gave no evidence in 60 s.

**Cause.** The first copy removed the 100,000 awaiting entries, which left tombstones. Each further copy searched that range, and the
search visited every tombstone. The bound counted comparisons, and assumed that a search is cheap.

**Fix.** The map remembers the ranges in which a search found only tombstones, until its next merge, and a new key splits its range. That
covers every table. Also, once a signer has used its allowance, the pairs that a header makes due are deferred without even a short comparison.

**Cost.** Memory for at most one range per tombstone or new key. Deferring the pairs still takes time in proportion to their number, in one transaction.

**Test.** `repeated_searches_skip_removed_keys_once`.
