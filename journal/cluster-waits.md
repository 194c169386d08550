# The waits between a batch and its commit

## Questions for separate machines

One machine has no hops and no slow connection. On seven machines at 150,000/s and 4,000 connections: what do shorter intervals, an earlier echo, fewer pure ACKs and larger
socket buffers gain, each alone? Is a late batch held by its socket's window, or by the path? Which of the gains hold across three sites, and with 31 nodes?
