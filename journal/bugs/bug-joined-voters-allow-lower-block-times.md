# Voters without the history let a change lower block times

**Found by** a developer, from reading the check of C8.

**Symptom.** On four processes under `faketime`, all clocks went back by a day, and three voters were then wiped in turn and joined without fetching their history.
`configuration submit` exited 0 without `--lower-block-times`. Such a change lets a complete time range gain entries.

**Cause.** A node took the block time from its time index, and ignored the index's gaps. A joined node had only the headers after its snapshot, which already had the
earlier time, so it said that a change cannot lower block times. A node that rebuilds `index/times` has such a gap too.

**Fix.** While its index lacks a block of the current epoch that is not lost (J7), a node says that a change could lower block times.
The client takes that as an abstention if the node lacks history. It still needs `f + 1` voters that rule a decrease out, so an honest one has every header.

**Failed attempt.** Without the abstention, three joined voters of five blocked every change, which `wiped_nodes_join_and_the_last_holders_of_the_history_are_not_removed` showed.

**Rejected.** Counting a gap in an earlier epoch: after a recovery, every change would need the option until the new nodes have the whole history.

**Cost.** While at most `f` voters have every block of the current epoch, a change needs `--lower-block-times`, even if all clocks are right.

**The first fix was incomplete.** A model reviewer made a complete range gain entries after a recovery. The new nodes had every header of the epoch, but not the last one before it, at which block times start,
and one survivor abstained. A node now needs that header too, and a commit since its join. The client ignores a voter that has not rejoined, and no longer checks the clocks if nothing can be lowered.
So after a recovery, a change needs the option until `f + 1` voters have that header.

**Tests.** `test_voters_that_lack_the_highest_block_time_allow_no_change`, `the_block_time_is_unknown_without_the_last_header_before_a_recovery` and
`a_recovering_voter_rules_out_no_decrease_and_a_joined_one_reports_no_clock`.
