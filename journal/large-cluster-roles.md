# Roles in large clusters

## Problem

On separate 8-core machines, 31 nodes took 57 / 102 ms (p50 / p99) at the peak and 44 / 69 ms at 3,000/s.

## Questions for separate machines

One machine has one disk and no network, and the simulation was calibrated on 4-core machines. What do ingress nodes, a collector and
constant intervals gain at 31 and 100 nodes, each alone? How many ingress nodes carry the peak? Do bytes limit 100 nodes?
