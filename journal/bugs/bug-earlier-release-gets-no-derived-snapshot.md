# A node of 0.6.0 copies nothing after a loss from survivors of 0.7.0

**Found by:** an independent model tester of [the fix that caused it](bug-blocks-next-to-a-loss-were-not-copied.md).

**How it showed:** After a recovery that accepted damaged blocks, a new node with 0.6.0 got none of the later history. From survivors with 0.6.0 it does.

**Cause:** The survivors now derive another kind of snapshot, which 0.6.0 does not use.

**Open.** No fix was attempted. The upgrade steps tell operators to give new nodes 0.7.0.

**Test:** None.
