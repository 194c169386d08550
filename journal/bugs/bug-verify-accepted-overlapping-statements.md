# `verify` accepted overlapping statements

**Found by:** an independent model test of the clients.

**How it showed:** A file with two overlapping statements had one payment twice, and passed `verify --require-complete`, `/v1/verify` and `verify_lines`. So did another member's statement.

**Cause:** Each statement was checked alone. One test even required that a statement given twice is valid.

**Fix:** The statements of a file must be of one member, and disjoint in times and positions, in any order. Gaps between them are reported. The independent verifier in `conformance/` has the same rule.
The audit and the recovery still take any statements, because they only check each receipt.

**Cost:** Statements of several members need separate files.

**Tests:** `test_the_statements_of_a_file_are_of_one_member_and_disjoint`, `test_only_a_complete_statement_verifies`.
