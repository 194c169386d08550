# The main job at full size, and its slow seconds

## Questions for separate machines

[The earlier tables](time-breakdown.md) come from runs of 10 s on 400 connections. One machine cannot run the peak for longer, because seven nodes share its disk. So, on 4,000 connections for minutes, on a LAN and in three sites:

1. Where does the time outside the nodes go?
2. What delays the slowest 1%, and what happens in the seconds whose p99 is twice the usual one: the ledger's periodic work, TCP, or a machine's pause?
3. What does each change to those causes gain alone, and does it hold in an overload and an outage?
4. What is the p99 of a healthy minute with 31 and with 100 nodes?
