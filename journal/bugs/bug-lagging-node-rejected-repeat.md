# A lagging node caused the rejection of a repeat

**Found by:** an independent test of the clients.

**How it showed:** After a lowered limit, with one node cut off, the repeat of a committed keyed payment got exit code 1 or 413. So did a numbered one, if its client was pinned or no quorum answered in 1 s.

**Cause:** The absence of the key or the number came from the shortest answer, or from one node.

**Fix:** A quorum confirms the absence, and otherwise the outcome is unknown. See [the decision](../append-verdicts.md).

**Cost:** A rejection takes two quorum reads. Opening a stream no longer takes one after a lowered limit.

**Test:** `a_lagging_node_does_not_cause_the_rejection_of_a_keyed_repeat`, its numbered counterpart, and `a_repeat_on_a_lagging_pinned_node_has_an_unknown_outcome_without_a_quorum`.
