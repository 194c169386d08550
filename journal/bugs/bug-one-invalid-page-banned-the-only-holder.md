# One invalid page banned the only holder until a restart

**Found by:** [a review](../not-reproduced-consensus.md), by reading.

**How it showed:** In a unit test. If the peer was repaired and had the only copy, the history stayed incomplete.

**Cause:** A transfer never asked a banned peer again.

**Fix:** After 10 s, the ban ends if no other peer serves. A faulty peer so disturbs no transfer that makes progress.

The review's other lead, that nodes give up a holder of lost blocks after 5 s of refusals, no longer applies, from reading: operators sign a loss's boundaries, and the transfer continues within it (J7).

**Cost:** While no peer has an item, a faulty one can send it invalid once in 10 s.

**Test:** `a_banned_peer_is_asked_again_only_if_no_other_peer_serves`.
