# After an accepted loss of history, no node became ready

**Found by** an independent model tester of the operators' tools.

**Symptom.** After `recovery plan --accept-lost-history`, every node stayed at "history is missing". Selections by time, `status --verify` and the challenge before a removal failed for good.

**Cause.** A node could not tell lost blocks from blocks that it had yet to fetch.

**Fix.** J7. The plan lists the lost ranges of blocks, and operators sign them as they sign its snapshot. `install` saves that list, and a stalled node asks its peers for it. A gap inside it
no longer makes a copy incomplete. The time index has one run per gap and epoch, whose upper bound is the header after it (B3). A binary search decides a lost height from the headers at the gap's ends,
and fails if they disagree. A challenge skips lost positions.

**Rejected.** The list in the recovery proof would change a format that every verifier decodes. The refusals of peers alone must not make entries count as lost, because their only holder may be
down, and readiness permits wiping it.

**What remains.** An audit exits 3 at the gap, which is right, but it verifies nothing after it. That needs the snapshot after the gap, which the client API does not serve. Entries before the gap
have no proof where that needs a lost hash. A gap that ends at no join snapshot needed [a later fix](bug-blocks-next-to-a-loss-were-not-copied.md). If times decreased within lost blocks of version 0.1.0, nothing shows it.

**Cost.** One more signature per operator, and earlier releases cannot read a plan that has lost blocks.

**Tests.** `the_history_after_lost_blocks_is_copied_to_new_and_wiped_nodes` and `a_search_by_time_fails_only_within_lost_blocks`.
`known_issue_an_entry_before_lost_blocks_has_an_inclusion_proof` is expected to fail. It runs on one node's storage.
On a real cluster that had lost positions 300 to 1799, `prove inclusion --position 0` exited 3. `read` did return entries 0 and 299, but with the checkpoint of size 300.
