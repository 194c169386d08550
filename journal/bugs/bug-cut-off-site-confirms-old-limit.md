# A site that was just cut off confirmed an old entry limit

**Found by:** an independent model tester of [the confirmation of that limit](bug-slow-gateway-commits-part-above-lowered-limit.md).

**How it showed:** Three of nine nodes were partitioned with their clients, and the others lowered `max_entry_bytes`. A bulk request with a larger last entry then committed in part.

**Cause:** A client without a quorum relied on `max_faulty + 1` ready nodes, and a node stays ready for 3 s after its partition.

**Fix:** Those nodes answer only after their next commit, which they request on an idle ledger (B7). They then wait up to 1 s for a block that is dated after the request,
because a node first commits what it has missed. Requiring such a block would exclude every node whose clock is ahead. Requiring a quorum had stopped clients that reach one site.

**Cost:** A client that reaches no quorum waits for one commit per file or bulk request. `GetStatusRequest` has a new field, which nodes before 0.7.0 ignore.

**Not tried:** By reading, `max_faulty + 1` ready nodes that all need over 1 s to catch up could still confirm an old limit to a client that reaches no other.

**Test:** `test_nodes_that_were_just_cut_off_confirm_no_entry_limit`.
