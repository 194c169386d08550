# One faulty host stopped commits with distant proposals and empty batches

**Found by** an independent model tester of consensus.

**Symptom.** A host sent 1,000 proposals of a distant view with 1,024 batch digests each, and then 2,000 empty batches per second. The six honest nodes committed 28 entries in 44 s.

**Cause.** For each useless batch, a node searched the batch lists of all pending blocks: a million digests. That ran in the replica's step, which the fair queue
charges to no peer. The limit on pending blocks counted blocks, although the work grows with their digests. Two other loops of each step can read the same lists.

**Fix.** An index answers whether a pending block names a batch. A block counts toward the limit once per 64 digests, so the other loops read at most
65,536 digests of evictable blocks, and eviction takes the blocks of the sender with the greatest weight first.

**Cost.** A node keeps 64 pending blocks of 1,024 batches instead of 1,024 such blocks, and fetches any others again.

**Test.** `distant_proposals_keep_few_batch_digests_pending_and_evict_no_other_source`.
