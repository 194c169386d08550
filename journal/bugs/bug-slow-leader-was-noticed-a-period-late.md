# A slow leader was noticed a period late

**Found by:** `slow_machines_hand_the_view_over_until_a_fast_one_leads`, when an unrelated change gave it another schedule.

**How it showed:** Simulated with 31 nodes, the first slow leader handed over 1.06 s after its fault, and the third after 4.1 s. The test allows 4 s.

**Cause:** A period counted as slow only if the leader's average exceeded the limit too. The average takes a period to follow a fault, so the three periods began late.

**Fix:** The average decides only the third period. A handover still needs three slow periods in a row and a slow average.

**Tests:** That one, unchanged, and `a_leader_is_slow_after_three_periods_even_if_its_average_follows_later`.
