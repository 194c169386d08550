# An outdated voter let a change lower block times

**Found by** a model reviewer, from reading. It was shown for the rule alone.

**Cause.** C8 needs `f + 1` voters that rule a decrease out. With two liars, the third could be an honest voter that lacked the block with the highest time. Two more lacked history and abstained, so only two objected.

**Fix.** The status has the committed height. Unless a quorum rules a decrease out, a voter counts only if it has reached the heights of a quorum in the previous round of statuses. Faulty voters cannot raise that height while the others answer.

**Rejected.** Sizes do not show a missing empty block. The highest certificate would let one node that alone has it block every change on an idle ledger.

**Cost.** None while a quorum agrees. A node before 0.7.0 reports no height, and counts as before.

**Test.** `an_outdated_voter_rules_out_no_decrease`.
