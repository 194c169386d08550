# A cyclic page of the statement store overflowed the stack

**Found by:** an independent model tester of [the handling of a damaged store](bug-damaged-statement-file-aborts.md).

**How it showed:** Changed bits made a branch page its own child, and the process aborted.

**Cause:** redb's insertion recursed until the stack overflowed, which is no panic.

**Fix:** The writable database has no cache, so each level of that recursion reads a page from the backend. The backend fails the read once the
write's thread has used half of its stack, and the file is set aside as damaged.

**Failed attempts:** The first fix looked up each key before it wrote it, because lookups limit their depth. That left redb's own trees: a commit inserts into
the tree of freed pages before it reads it. A check of the whole file before each merge was not built, since it reads up to 16 GiB.

**Cost:** Each lookup in the active file reads its pages from the kernel's cache. That was not measured.

**Test:** `a_page_that_is_its_own_child_counts_as_damage` and `a_cycle_at_any_page_aborts_no_merge`.
