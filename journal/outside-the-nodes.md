# The wait outside the nodes

## Questions for separate machines

On 4,000 connections at 150,000/s, about 15 of the median's 34 ms pass outside the nodes, where the two hops need 3. One machine cannot say which of them can go, because
seven nodes and the generator saturate it. So, on seven nodes and six generators:

1. How do the 15 ms divide into the group, the SDK's turns, the hops, the intake and the replies?
2. Which group interval gives the lowest latency on a LAN, across sites, and on nodes with half of the cores?
3. Which of a node's measurements tells those cases apart?
4. Does the gain of a shorter interval hold in whole runs, on 400 connections, and through an overload and an outage?
