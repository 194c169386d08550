# One faulty leader dated new entries back to the previous block

**Found by** the developers, from reading. Reproduced in the simulator, where an entry got a block time 59.7 s before its submission.

**Cause.** B3 allows the parent's time, because a late block looks like a backdated one. B4 withheld the vote for such a header, but the
enclave still signed it, so every honest report had the block and the next view committed it. A vote for a recent child committed it too.

**Fix.** A node signs nothing from a stale block with a leaf on, until that block is certified or the view ends. It still logs the block, so a base
and a late block stay acceptable. Not voting is always safe. With one faulty node of seven, only one report has the block, V4 needs two, and the
next leader proposes the entries again.

**What remains.** `k` faulty reports still make the block a base: two of seven nodes, or the leader of four. The threat model shows why no rule excludes that.

| Rejected | Why |
|---|---|
| Refuse to log a stale block | After an outage every base is stale |
| Date a block by the certificate that the chain carries for it | After a crash within 300 ms of a commit, acknowledged entries would move to the day of the restart |
| Commit an empty block every second | An idle ledger would grow, and an outage leaves the same gap |
| A time in each submission | It changes the signed format, and makes members' clocks decide what commits |

**Related, from reading.** An epoch's first block may precede the previous epoch, and the next epoch's block times continue from the header with the
last leaf. A backdated change in the first block therefore lowered block times. Such a block now gets no vote either. As a logging rule that would
stall, because nodes end an epoch with different certificates.

**The 10 s of `recorded_at`.** The promise had become 12 s, because delayed announcements lower a node's time by up to 2 s. No test had checked either figure.
B4 now uses the own clock where that is up to 2 s later, which restores 10 s.

**Cost.** A quorum that needs a node which got a block over 10 s late takes a leader change, even if a recent child follows.

**Tests.** In the simulator, `one_leader_cannot_backdate_an_entry_on_an_idle_ledger` and `delayed_announcements_get_no_vote_for_a_header_that_is_over_10_s_old`.
In the core, `no_descendant_of_a_stale_entry_is_signed_until_a_quorum_has_certified_it` and `a_change_that_is_dated_before_its_epoch_is_not_signed`.
`known_issue_two_nodes_cannot_backdate_an_entry_on_an_idle_ledger` is expected to fail.
