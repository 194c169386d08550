# Returning nodes had roles, led views and ended views

**Found by:** [the same run of 100 nodes](../returning-nodes.md), and by reading.

**How it showed:** The return of 33 nodes took the cluster through 21 views, several of which timed out under a leader that was behind.

**Cause:** A connected node counted as usable. It kept its score from before its absence, and counted in the medians that choose the relays. Its turn as leader cost a timeout.
A node that had not voted soon after its rejoin record ended the next view too, although it was only behind.

**Fix:** A peer that has paused its live traffic counts as disconnected for roles and for the leadership, and loses its score. A false claim forfeits only the claimant's own role and turn. A node that lags sends no further rejoin record.

**Cost:** None measured.

**Tests:** `a_node_that_returns_has_no_role_until_it_has_caught_up_and_voted`, `leaders_that_catch_up_are_skipped_unless_the_quorum_needs_them` and `a_node_that_lags_ends_no_further_view`.
