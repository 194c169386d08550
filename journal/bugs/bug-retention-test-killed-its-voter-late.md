# A test of retention failed when it killed its voter late

**Found by** the developers, in one run of `a_voter_that_the_quorum_needs_catches_up_without_an_archive` on an overloaded machine.

**Symptom.** The first segment had been evicted, although the test expects it to be retained for the killed voter.

**Cause.** The test killed the voter after the load had begun. A voter that already has the first 100 kB does not need that segment. This is inferred: 18 repeats passed,
and a delay of 1 s before the kill failed the same assertion in 6 of 6 runs.

**Fix.** The test kills the voter before the load, and keeps its assertions. With that delay, it passed 6 of 6 runs. The product is unchanged.

**Cost.** None.
