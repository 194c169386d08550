# On slow links, two faulty origins deposed an honest leader

**Found by:** the developers. `origins_that_select_their_recipients_depose_no_honest_leader` failed after an unrelated change, and had passed only with its seed.

**How it showed:** With simulated links of 30 ms, two faulty nodes timed out and sent their batches to three followers. One of those followers timed out too, which ends the view, in 9 of 24 seeds.

**Cause:** An offered batch had three round trips and a view timeout to *commit*. The three are those of a sample, which ends at the *proposal*. The echoes and votes take a fourth, which left 40 ms of the view timeout.

**Fix:** An offer counts that round trip. None of the 24 seeds then changed the view.

**What failed or was rejected:** The first guess was that [the paused timers of a lagging node](bug-empty-blocks-keep-a-censoring-leader.md) had caused it. With them, 11 of 24 seeds failed, and the node that timed out had not lagged.

**Cost:** A leader that omits a batch is replaced one round trip later, which is at most 100 ms.

**Test:** `an_offer_allows_for_the_round_trip_of_the_votes_on_slow_links`.
