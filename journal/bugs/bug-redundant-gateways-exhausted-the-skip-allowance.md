# Redundant gateways exhausted their member's skip allowance

**Found by:** an independent test of keyed appends, before format version 3 was released.

**How it showed:** Four gateways of one member sent the same 100 records of 2 kB through one node. After about 35 rounds that node refused the member, and its appends timed out, those with unique keys too.

**Cause:** The origin charged each submission that lost a key conflict, and only the winner's bytes repaid the balance. With `w` writers it so grew by `w - 2` copies per round, and fell by 4 kB a second.

**Fix:** A valid keyed submission is never charged. That also removes the record of successors that were exempt.

A repayment of several times the appended bytes was rejected on paper: a winner with one short entry can skip any number of long submissions. So was a check against the window before batching, because simultaneous copies
at different origins all pass it. An origin cannot tell such writers from a member that stages conflicts, so any allowance refuses some honest use.

**Cost:** A member can have keyed submissions skipped at the rate of its credit without appending, where it was refused after 8 MiB. They make no other member's batch useless ([I6](../../docs/internals/protocol.md#idempotency-keys)),
and enter the log only up to three times the bytes that their batch appends.

**Test:** `a_member_is_never_refused_for_the_conflicts_of_its_redundant_writers`.
