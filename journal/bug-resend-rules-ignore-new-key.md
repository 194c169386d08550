# The rules for other clients blocked a member after its key was replaced

**Found by:** an independent model tester of the clients.

**How it showed:** A client that followed them resent a submission with the old signature until the member's allowance was spent
on every node.

**Cause:** No rule covered an epoch that invalidates a submission.

**Fix:** A fifth rule does.

**Cost:** None.

**Test:** None, because only the manual changed.
