# One inverted bit in `statements.redb` aborted every start

**Found by** an independent model tester, who compared the code with the documentation of its libraries.

**Symptom.** Each start ended with `SIGABRT`, "panic in a destructor during cleanup", and did not name the file.

**Cause.** redb may panic on a damaged page, and the store relied on `catch_unwind`. When a commit unwinds, a destructor
can panic again on a poisoned lock, which no caller can catch. The existing test of damaged pages ran with redb's debug
assertions, under which the new test did not abort either.

**Options.** redb's integrity check avoids the panic, but reads up to 16 GiB, and would have to precede each start and each merge.
A marker file that requests the check after an abort still costs one abort.

**Fix.** Opening, merging and closing run on a thread of their own. If it panics, the node's panic hook reports the damage and blocks
that thread, so nothing unwinds. The store sets the file aside as before. Tests build redb without its assertions.

**Failed attempt.** The store first installed the hook by itself. A blocked thread holds the hook's lock, so the test harness, which
replaces the hook at its end, never exited. The node now installs it, and the test uses a child process.

**Cost.** Each such panic leaks one thread, one descriptor and that database's memory until the node's next start.

**Test.** `no_inverted_bit_in_a_page_header_aborts_a_start_or_a_merge`. Besides, 2,036 random single-bit changes, each followed by a
start and a merge, gave no abort and no failed transaction.

**See also:** [A cyclic page of the statement store overflowed the stack](bug-cyclic-statement-page-overflowed-the-stack.md).
