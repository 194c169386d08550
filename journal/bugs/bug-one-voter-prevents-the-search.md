# One voter prevented the search for the history after lost blocks

**Found by** a developer for a voter that lies, and by a model reviewer for one that is down. An independent model tester showed the latter on seven processes.

**Symptom.** Where no plan lists the missing blocks, a node never fetched the history after them. That included blocks before a signed loss whose only holder was down.

**Cause.** The search of J6 needed the refusal of every voter. A voter that is down or silent gives none.

**Fix.** It needs the refusals of a quorum and of every connected peer. After 5 minutes without a commit, the quorum suffices. The verification of the snapshot is unchanged, and the
transfer of the gap continues.

**Cost.** A node can add a part and restart needlessly while the only source of a block is down, or needs over 5 minutes for one commit.

**Test.** The unit test `a_voter_that_is_down_or_never_refuses_does_not_prevent_the_search`. The tester's case with a voter that is down was repeated on the fix. No process was made to lie.
