# A backup with one damaged block made all nodes unready repeatedly

**Found by:** an independent model tester of [the health during a verification](bug-copies-counted-as-complete-during-verification.md), which caused it.

**How it showed:** All four nodes failed `/readyz` together for 10, 15, 25 and 45 s, and were ready in between. Appends still committed.

**Cause:** Each search verified the same snapshot. Its first commit marked the gap as served, and its failure marked it as refused again.

**Fix:** Only a commit beyond those of earlier attempts counts.

**Failed attempts:** None recorded.

**Cost:** After a holder's crash during a verification, the copies count as complete until a repeat passes that point.

**Test:** The setup of `the_holder_of_later_lost_blocks_is_neither_wiped_nor_removed` checks it.
