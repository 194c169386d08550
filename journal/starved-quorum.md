# A starved node that the quorum needs

## Question for separate machines

With `f` nodes down at the peak and one survivor starved on purpose, does acb320ab fail more appends than bf10fef6? [Earlier series](returning-nodes.md#the-final-series) suggested so, but the hosts chose who was starved.
The timed simulation of seven nodes shows no consistent difference. It lacks the real threads and sockets, and one machine cannot run the peak with one starved node and whole cores for the others.

Both builds alternate on the same machines: three groups of seven nodes, whose node 4 is stopped for 50%, 70% and 85% of every 20 ms, and one group of 31 with 60%.

Those groups showed no difference either. The caps on the leader's pacing and on the batch interval send a starved machine more packets, and do so most with 100 nodes, which the simulation cannot run at the peak.
So a second question: with 33 of 100 nodes down, which build commits more on the same machines? Four runs alternate.
