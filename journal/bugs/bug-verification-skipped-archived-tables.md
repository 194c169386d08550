# A verification passed a copy whose archived blocks table was denied

**Found by** an independent model tester of the newest fixes.

**Symptom.** The evicted `blocks.table` gave HTTP 403 on three of four nodes, and `status --verify` passed. After the permitted wipe of the fourth, `receipt` of an old entry and `audit` exited 3.

**Cause.** A pass skipped the index, because segments determine it. But an object that is [denied or hangs](bug-verification-passed-unreadable-object.md) is never rebuilt.

**Fix.** A pass also reads the archived table files.

**Cost.** It reads their bytes too.

**Test.** `a_verification_finds_an_unreadable_table_file`, with a simulated store.
