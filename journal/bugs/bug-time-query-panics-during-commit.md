# A search by time panicked while a block committed

**Found by** an independent model tester of the core.

**How it showed.** A read thread panicked on an empty range of rows, and the call failed with `INTERNAL`. The node kept running.

**Cause.** A commit adds its headers to the time index before it adds their rows. A search in between read a block that had none.

**Fix.** A search ends its copy of the runs at the committed heights, as a start does.

**Cost.** None.

**Test.** `a_search_ignores_a_block_whose_commit_is_in_progress` in `crates/storage/src/ledger/time_index.rs`.
