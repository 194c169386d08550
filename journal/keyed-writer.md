# The keyed writer

This is the client's side of [conflicts by key](conflicts-by-key.md): rules I1 and I5.

## The question for separate machines

Do keyed appends of 1, 2 and 10 writers per member, at 3,000 and 150,000 a second, fail no append and keep their p99 within 1.5 times that of entries without keys? One machine cannot tell: the nodes and the
generators of that load saturate it, and it has no round trips, of which a lookup adds one. The runs take 7 nodes and 6 generators, on a LAN and across three sites.
