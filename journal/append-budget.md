# The processor time of an append

## On separate machines

Question: is the p99 of 4,000 connections above 50 ms only because the clients share the nodes' processors? Seven nodes and four generators, each on its own machine, answer it.
