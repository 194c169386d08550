# A joined node refused exports for 10 s

**Found by** an independent model tester of the storage fixes.

**Symptom.** A node that was ready and had its whole history answered "cannot read this part of the ledger" for 10 s after its join.

**Cause.** Before the joined part's first commit, the time indexer saw no gap, and slept for the whole interval between two saves.

**Fix.** While the current epoch has no commit, it looks for a gap every 0.5 s, which is also the cost.

**Test.** `the_times_of_the_history_are_indexed_before_the_next_save_of_the_time_index`, which sets that interval to a day. The tester's script was rerun too.
