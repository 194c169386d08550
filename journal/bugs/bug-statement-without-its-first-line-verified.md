# A statement without its first line verified

**Found by:** an independent model test of the manual.

**How it showed:** `verify` exited 0 for the remaining lines, however many of them were missing too. The gateway's and Python's verdicts did not differ from those of a complete statement.

**Cause:** Nothing in a receipt showed that it was part of a statement.

**Fix:** The command and the gateway mark each such line with white space, and a marked line without a statement is an error. A field would have made the lines invalid for earlier verifiers.
Whoever removes a line can remove the marks too, and each receipt is then valid alone. So the verdicts also count the statements: the command printed each already, and the others now have `statement_count`.

**Cost:** A single receipt of a statement must lose its white space before it is verified.

**Tests:** `test_the_statements_of_a_file_are_of_one_member_and_disjoint`, `test_lists_and_statements_verify_only_if_they_are_complete`.
