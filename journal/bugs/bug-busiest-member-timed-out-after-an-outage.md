# The busiest member's appends timed out after an outage of 5 s

**Found by:** a series on separate machines, and then the timed simulation with Zipf rates.

**How it showed:** Three of seven nodes were down for 5 s at the peak. Up to 136,000 appends timed out in simulations, over 80% of them the busiest member's.

**Cause:** Equal shares, the member's budget and the writer's window each let all other members drain their backlogs first.

**Fix:** After an outage a node admits in the order of arrival, doubles a member's budget, and ignores the commit rate. The window equals a node's highest credit. [The options and costs](../overload-recovery.md).

**Not fixed:** Machines that commit no more than is offered still fail appends.

**Tests:** `the_backlog_of_an_outage_is_admitted_in_the_order_of_arrival`, and `no_append_waits_long_after_three_nodes_are_down_for_five_seconds` in the timed simulation.
