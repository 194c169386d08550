# A removal counted a copy that had failed after its pass

**Found by:** an independent model tester of [the challenge for slow archives](bug-removal-refused-with-slow-archive.md), which caused it.

**How it showed:** 45 segments of a node were zeroed while the others still read their archives. `configuration submit` counted that node and exited 0, in 2 of 2 runs.

**Cause:** The repeated challenge returned the saved answer, and read no sample.

**Fix:** The node keeps the samples' positions too, and reads them again.

**Failed attempts:** None recorded.

**Cost:** A repeated challenge reads all local samples, and archived ones for only 1 s.

**Test:** `a_repeated_challenge_finds_damage_that_followed_its_pass`.
