# The only holder of restored entries could be wiped or removed

**Found by** a model reviewer of J7. No release had that rule.

**Symptom.** After `--accept-lost-history`, a backup with the lost entries was restored on one of seven nodes. While the other six were still fetching them, `status --verify`
counted seven complete copies and `configuration submit` removed the holder. The entries were then unreadable again.

**Cause.** A signed loss says that no node had the blocks at the plan. Nodes used it for good, without asking a peer.

**Fix.** Passing over a gap in a search by time is now separate from counting the copy as complete. The latter needs the refusals of a quorum and of every connected peer, and ends when
a peer sends any of the gap's first block. A node that has fetched a lost block knows that a source has existed, also after a restart, so it needs the refusal of every node.

**Rejected.**
- Withdrawing the whole acceptance: selections by time would fail during the days of the transfer.
- Counting only the nodes with the fewest lost entries in readiness: it changes the health report's format, and a mere claim would decide.

**Cost.** After an accepted loss, a connected peer that never refuses keeps the copies incomplete until it is stopped. After a restored backup that has only some of the lost blocks,
a node that is down does the same for new and wiped nodes.

**A holder that no node notices.** One that lacks the gap's first block, or cannot read its archive, refuses like any other, and `submit` still removed it. So the status now has the number of lost entries.
`status --verify` and the challenge of J5 count no node that has lost more than an active or standby node lacks. A false claim can only cause a refusal, which names the claimant.

**That comparison failed open.** A model reviewer showed on real nodes that `submit` removed an active holder if other nodes restarted during it. It compared only the statuses from before the challenge,
and a node without one still counted. The answer to the challenge now has the number of lost entries. If that is not 0, the client compares it with later statuses, and waits up to its timeout for missing ones.
So after an accepted loss, a node that is down delays `submit` and `status --verify` by that timeout.

**A defect of the first fix.** A model reviewer showed on real nodes that after a partial backup, one dead node and a rolling restart left no node ready, because refusals were only in memory.
A node now stores the block whose successor all have refused, and forgets the refusal of a peer that disconnects. A new or wiped node still needs every node: without that rule, a holder
that crashes during the transfer could be removed.

**Counts and timeouts still failed open** in 0.5.0. On real nodes, `submit` removed a holder that had refused the first block and was then killed, and `status --verify` passed a node whose backup had 300 other entries than the holder's.
- The status and the challenge now list the gaps, and the client compares positions. It compares counts only with a node of 0.5.0.
- A removal needs the removed node's own status with a complete copy, unless a remaining node has lost nothing. A node with missing history does not pass, because a deferred replay hides what it has.
- That protects a holder that crashes during the transfer, so nodes no longer need or store the refusal of every node. A node that is down no longer keeps new copies incomplete. The check before a wipe already needs every node.
- Each 5 s, a node asks its peers for one byte of the last block of a lost gap with entries. If one serves it, the search of J6 runs.
  An independent model tester saw the copies count as complete during its verification, which can take days. Its first commit now ends that.
  Another tester then damaged one block of the backup, and each repeat of the failed verification made all nodes unready. Only a commit beyond those of earlier attempts now counts.
  So after a holder's crash during a verification, the copies count as complete until a repeat passes that point.

A node that is down with a restored backup looks like one that is down without. So after an accepted loss, replacing a dead node takes a second `submit` with `--min-history-copies 0`. The refusal comes after the challenge,
so the first has verified the remaining copies.

An independent model tester then removed a crashed holder with the `submit` of 0.5.0, which had relied on the nodes' rule. Health also no longer warned of it. A node now remembers, until its restart, which peers
have sent it lost blocks, and needs their refusal. After a restart, only the new `submit` protects that holder, so the upgrade starts with the operators' tools.
Another tester got the same result from a short outage of the holder's archive, because a failed read is sent as a refusal. A separate answer would change the peer protocol, and was not attempted.

Searching without the probe was rejected: it would transfer the blocks between two gaps again at each search, and then fail to confirm their snapshot.

Release 0.7.0 [copies those blocks](bug-blocks-next-to-a-loss-were-not-copied.md), and [remembers a stopped holder](bug-stopped-holder-was-forgotten.md).

**Tests.** `copies_are_incomplete_while_a_restored_backup_has_their_lost_blocks`, `the_holder_of_later_lost_blocks_is_neither_wiped_nor_removed`,
`a_node_that_restarts_during_a_removal_is_compared_with_the_holder_of_lost_blocks`, `the_holder_of_later_lost_blocks_is_not_removed_while_it_is_down`,
`a_copy_that_lacks_as_many_other_entries_does_not_replace_the_holder`, `a_copy_stays_complete_after_a_partial_backup_while_a_node_is_down`,
and `running_nodes_copy_the_later_lost_blocks_of_a_restored_log`.
