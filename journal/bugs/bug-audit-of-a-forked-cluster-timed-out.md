# The audit of a forked cluster reported no fork

**Found by:** an independent model tester of the operator's tools.

**How it showed:** The sides of an `enclave-only` ledger stopped at 1,066 and 1,065 entries. `audit --key` exited 3 in 18 of 18 runs.

**Cause:** It needs a quorum that has the highest checkpoint, which neither side is.

**Fix:** After half its timeout, or once the quorum read shows a fork, the audit fetches each voter's checkpoint. If a proof shows that two conflict, it compares those nodes.
A node cannot forge that proof, so it cannot make the audit settle for less than a quorum.

**Cost:** One more request per voter when no quorum answers in time.

**Test:** The last step of `the_audit_finds_the_fork_of_an_enclave_only_ledger`, whose sides have equal sizes. Unequal sizes were checked with the tester's script.
