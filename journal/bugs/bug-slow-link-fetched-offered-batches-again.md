# A needed node on a slow link fetched batches again, or waited 4 s for their offers

**Found by:** two simulated tests of silent leaders, when format version 3 changed their schedules.

**How it showed:** A link of 1 MB/s carried 24 MB for a burst of 10 MB. In other runs it was idle for 4 s while its node led.

**Cause:** A batch counted as needed only if a block named it or peers had offered it before it arrived, so an honest sender passed for a flooding one. And offers to a new leader waited for the backoff of the failed views.

**Fix:** A node's own offer marks a batch as needed, and it offers its older batches at a view's first commit. A silent leader also gets less time. [The measurements](../catch-up.md#three-causes-that-other-schedules-showed) have each change's gain.

**Cost:** A faulty peer can saturate a link with one more useful batch per commit, and a leader change costs each node with waiting batches one more message.

**Tests:** `a_batch_that_this_node_offers_does_not_count_as_a_flood_of_its_sender`, `own_batches_of_an_earlier_view_are_offered_to_the_leader_after_its_first_commit`,
`silent_leaders_do_not_get_the_backoff_of_a_burst` and `silent_leaders_meet_the_target_if_every_round_trip_is_60_ms`.
