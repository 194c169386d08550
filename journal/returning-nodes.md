# A third of the nodes fail at the peak, and return

## Questions for separate machines

One machine cannot run 31 or 100 nodes at the peak, and the timed simulation at a tenth of the peak failed no append.

1. With 33 of 100 nodes down, what limits the busiest member: its window, its node's credit, a relay, or the slowest machine?
2. When they return, which nodes serve them, what limits each returning node, and what delays the commits?
3. After the changes: does any append fail, is each node current within its absence, and how far does p99 rise, with 7, 31 and 100 nodes?
4. Do an outage and an overload recover in time?
