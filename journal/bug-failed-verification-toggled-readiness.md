# A backup with one damaged block made all nodes unready repeatedly

**Found by:** an independent model tester of [the health during a verification](bug-copies-counted-as-complete-during-verification.md), which caused it.

**How it showed:** All four nodes failed `/readyz` together for 10, 15, 25 and 45 s, and were ready in between. Appends still committed.

**Cause:** Each search verified the same snapshot. Its first commit marked the gap as served, and its failure marked it as refused again.

**Fix:** Only a commit beyond those of earlier attempts counts.

**Failed attempts:** None recorded.

**Cost:** After a holder's crash during a verification, the copies count as complete until a repeat passes that point.

**Test:** `a_copy_stays_complete_while_it_repeats_a_failed_verification`.
