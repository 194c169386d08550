# `submit` failed after a change that removed its pinned node

**Found by:** an independent model tester of the operators' tools.

**How it showed:** `submit --node N` exited 2 after a change that removes N, in 8 of 8 repeats from a machine with earlier epochs.

**Cause:** The request for the epochs learned of the removal, and failed as unknown node.

**Fix:** Any failure but a fork counts as a success if the known epochs have the change. A failed check fetches the epochs first.

**Failed attempts:** None recorded.

**Cost:** Not measured.

**Test:** `a_repeated_submission_succeeds_although_the_change_removed_its_pinned_node`.
