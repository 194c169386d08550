# The rules for other clients blocked a member after its key was replaced

**Found by:** an independent model tester of the clients.

**How it showed:** A client that followed them resent a submission with the old signature until the member's allowance was spent
on every node.

**Cause:** No rule covered an epoch that invalidates a submission.

**Fix:** A fifth rule does.

**Cost:** None.

**Tests:** `test_a_submission_that_is_signed_again_with_a_new_key_commits_once` and `test_the_stream_decides_the_outcome_of_a_submission_above_a_lowered_limit`
follow the rule on real nodes. Only the manual changed, so neither fails without the fix.
