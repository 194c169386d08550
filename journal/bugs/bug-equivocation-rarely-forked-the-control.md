# `equivocate` rarely forked the control, and its tests passed without a fork

**Found by** an independent test of the manual, in which the control forked in 0 of 6 runs, and by a failure of
`unpinned::the_audit_finds_the_fork_of_an_enclave_only_ledger` in CI. That test failed in 1 of 160 runs, and 141 of them passed without any fork.

**Cause.** The leader sent its first proposal to the lower half at once, and its twin waited up to 50 ms for a batch of another stream. A follower that sees
`f + 1` votes for a block which it lacks fetches that block after `fetch_delay`, about 6 ms. The upper half therefore joined the lower half's branch unless the second
submission followed within those 6 ms. The control starts at 100 appends/s, and the test waited 15 ms between its two appends.

The failure in CI was probably the case in between, from reading: one upper node changes its branch, so that the other two lack a majority for the next block. They have
committed a block that conflicts with every later certificate, and two timeouts end no view. The test read a third entry from such a node, which it did not need.

A node of a hybrid ledger cannot be stuck in that way, because it commits no block that conflicts with a certificate. If its timeout has no effect, it fetches its peers'
certificates and transfers the blocks. `unpinned::hybrid_clients_see_the_same_entries` still reads all three entries from both halves.

**Fix.** The branch with the higher proposal holds its messages until both have a conflicting one, and the other sends its heartbeats to both halves meanwhile.

| Option | Why not |
|---|---|
| Forbid block fetches, as the pinned tests do | It changes the honest nodes, so the fault would be no attack on the real protocol |
| Hold one branch's messages without those heartbeats | Half of the followers would hear nothing for up to three quarters of the view timeout. Not built |
| Fork again at a later height after a miss | A follower that has voted on the lost branch cannot vote on another in that view. Not built |

`allow_timing_failure` is deleted. An unpinned test injects its fault again in a new cluster if the view has ended first, and fails after 20 clusters. Its assertions then
always run, and required evidence is never dropped. Two tests of reconfiguration repeated a strict check with a shorter timeout and accepted both outcomes. Only the strict checks remain.

**Measured** on 32 cores at a load average of 180 to 300:

| Run | Result |
|---|---|
| The five tests of `unpinned`, 25 times each | All passed. 7 runs needed more than one cluster, and none more than four |
| The manual's control | 5 of 6 forked. In the sixth, the leader was replaced while the generator opened its streams |
| The same with `withhold-timeouts`, which the manual now sets | 11 of 11 forked. In a twelfth run, the generator timed out before its first append |

**Tests.** Those in `faults/equivocation/unpinned.rs`.
