# One signer's headers stopped all evidence for minutes

**Found by** an independent model tester of consensus.

**Symptom.** A broken enclave sent 0.8 MB: 1,024 pairs of votes that one chain of headers links, and then 340 of those headers,
highest first. Each node's statement thread was busy for 339 s. Another node's equivocation yielded no evidence meanwhile, and a
restart lost its votes.

**Cause.** Each header made the store compare every pair that awaited it, and each comparison walked the chain from its top. That
was 300 million lookups in one request. The quota and the queues bounded the number of statements, but not the work that they cause.

**Fix.** A request gives each signer 8,192 steps, each a header or a neighbor. Beyond that, a comparison of more than 8 steps is
stored in the table `DeferredComparisons`, once per statement, and later requests run it within the same allowance. A signer
therefore delays only the evidence against itself, and a restart loses no comparison. Conflicts at one height, and hidden votes,
need no walk.

Resuming each walk at its missing header was considered. It removes one factor only, and leaves a million lookups per page.

**Cost.** A statement that is beyond its signer's quota and in no reserved slot is not stored, so it cannot be deferred. Once the
allowance is used, it gets only the short comparison. Earlier versions ignore the new table.

**Test.** `late_headers_neither_lengthen_a_request_nor_lose_a_comparison`.
