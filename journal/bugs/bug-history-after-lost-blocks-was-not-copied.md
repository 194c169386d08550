# The history after lost blocks was never copied

**Found by** an independent model tester of the operators' tools.

**Symptom.** After `recovery plan --accept-lost-history`, the intact entries between the lost blocks and the recovery stayed on the survivors that had them. No new node
fetched them, so they were lost with those disks.

**Cause.** A part of the history is fetched by executing its blocks in order, which needs the state before each. A new node had a state only at genesis and at its own
snapshot. The parts were also fetched strictly in turn, so one stalled part blocked all later ones.

**Fix.** J6. A survivor with a gap has the snapshot from which it joined, and that is a state after the gap. A stalled node fetches it, confirms it by executing the blocks up to its own
snapshot, and adds a part to its log. A stalled part no longer delays later parts. The request is a page of the snapshot with digest zero, so earlier releases refuse it
and keep the connection.

**Rejected.**
- Attestation by `f + 1` nodes, because one survivor may be the only holder.
- Storing the blocks during the verification, because a faulty peer's snapshot would then have to be removed from the disk and the archive.
- Naming the snapshot in the plan, because a node that joins in a later epoch does not use the plan.

**Cost.** Those blocks are transferred twice, and each node restarts once. New nodes may do that at the same time, which pauses appends as a restart does.
Earlier releases ignore the added part. Two stalled parts can buffer a transfer each.

**What remained.** Release 0.6.0 derived a snapshot 192 blocks after a loss that ends at no join. [A later fix](bug-blocks-next-to-a-loss-were-not-copied.md) copies those blocks too, and those between two gaps.
For audits, see [the accepted loss](bug-accepted-loss-left-no-node-ready.md).

**Two defects of the first fix.** A model reviewer saw a needless restart: any stall of 5 s before a recovery block started the search, so a slow transfer added a part. The search now needs a
signed loss at the stalled block, or the answer of every other voter that it lacks that block. From reading, a faulty peer could also use up the 8 parts with true snapshots just below the target.
A snapshot at the end of a signed loss is now exempt from that limit, and each gap has only one.
Without a signed loss, one voter [could then prevent the search](bug-one-voter-prevents-the-search.md).

**Tests.** `the_history_after_lost_blocks_is_copied_to_new_and_wiped_nodes`, `a_slow_transfer_after_a_recovery_adds_no_part`, the unit test
`a_peer_that_has_used_up_the_parts_does_not_end_the_search`, and those in `damaged_history.rs`.
