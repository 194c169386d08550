# A cyclic page of the statement store overflowed the stack

**Found by:** an independent model tester of [the handling of a damaged store](bug-damaged-statement-file-aborts.md).

**How it showed:** Changed bits made a branch page its own child, and the process aborted.

**Cause:** redb's insertion recursed until the stack overflowed, which is no panic.

**Fix:** Its lookups limit their depth, so a merge looks up each key before it writes it. Such a cycle in one of redb's own trees is not covered, and was not reproduced.

**Failed attempts:** None recorded.

**Cost:** Not measured.

**Test:** `a_page_that_is_its_own_child_counts_as_damage`.
