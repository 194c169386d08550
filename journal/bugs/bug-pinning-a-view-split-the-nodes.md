# Pinning a view during a leader change left no view with a quorum

**Found by:** one of 336 runs of the fault tests, at a load average of 370.

**How it showed:** The first append of `hybrid_clients_see_the_same_entries` timed out before any fault. Three nodes were in view 3, and four in view 2.

**Cause:** The tests' `PinnedView`, and not the protocol. It sets `withhold-timeouts` on all nodes, and a node counts its own timeout although it withholds it. If a quorum lacks one timeout at that moment,
only the nodes that time out later leave the view. The others would catch up by repeating their timeouts, which they withhold too.

**Fix:** While it waits for its entry, `PinnedView` lets a leader change complete if the nodes' views differ, and then withholds the timeouts again.

**Rejected:** A fault that sends its withheld timeouts once it leaves the view. That would also change the simulations that use it.

**Test:** `a_view_is_pinned_during_a_leader_change` forces the split. It passed 60 of 60 runs. Without the fix, the append timed out in 4 of 4.
