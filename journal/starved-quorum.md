# A starved node that the quorum needs

**No regression was found, and nothing was changed.** With a starved survivor, both builds commit what that machine can process, and fail the rest. Four runs of 100 nodes are too few to rank them.

## Questions for separate machines

With `f` nodes down at the peak and one survivor starved on purpose, does acb320ab (*new*) fail more appends than bf10fef6 (*earlier*)? [Two series](returning-nodes.md#the-final-series) suggested so, but the hosts chose who was starved.
The timed simulation of seven nodes showed no consistent difference. It lacks the real threads and sockets, and one machine cannot run the peak with one starved node and whole cores for the others.

The caps on the leader's pacing and on the batch interval send a starved machine more packets, and do so most with 100 nodes, which the simulation is too slow for.
So a second question followed: with 33 of 100 nodes down, which build commits more on the same machines?

## Simulated

The peak on 400 connections, with 8 cores. Node 4's CPU work is multiplied by a factor from second 1 on. `f` others are down for 10 s from second 4, or with 31 nodes for 8 s from second 3. One run per cell.

| Nodes, profile | Factor, seeds | Failed appends: earlier | New | MB/s while they are down: earlier; new |
|---|---|---|---|---|
| 7, `measured` | 1.5, seeds 2 to 4 | 0, 0, 0 | 0, 0, 0 | 78 to 79; the same |
| | 2, which just carries the load | 0, 68,650, 0 | 0, 0, 0 | 78, 67, 79; 79, 79, 76 |
| | 3, seed 2 | 137,943 | 238,168 | 50; 52 |
| | 5 | 373,340 | 507,124 | 31; 24 |
| | 7 | 582,200 | 423,179 | 23; 21 |
| 7, `lan` | 6, 9 and 12, seed 1 | 0, 0, 15,665 | 0, 0, 0 | 80, 84, 68; 80, 86, 72 |
| 31, `measured` | 1, seed 2 | 64,936 | 0 | 72; 78 |
| | 2 | 164,977 | 230,387 | 52; 60 |
| | 3 | 361,006 | 379,344 | 30; 39 |

The new build fails none in the three cases near the limit in which the earlier one fails some. Far past the limit it fails more in four of five, by 5% to 73%.
Those are small differences of large counts: over the whole run it acknowledges 1% to 7% fewer appends in those four, and 9% more in the fifth.

## Separate machines

Release builds alternated on the same machines of 8 cores. Node 4 was stopped by signals for a share of every 20 ms, from second 4 on. `f` others were down from second 8 to 23.
Seven nodes had 4,000 connections, and the others 400. `nuvale check` was not run. *Withheld* is by the host, while nodes were down.

| Nodes, share stopped | Build, in the order of the runs | Failed appends | Commits per second while down, in 1,000 | Withheld from node 4; from the worst node | Views entered |
|---|---|---|---|---|---|
| 7, 50% | Earlier, new, new, earlier, earlier, new | 0 in all | 150 | 3% to 28%; 4% to 28% | 1 in each |
| 7, 70% | New | 581,805 | 74 | **37%**; 37% | 4 |
| | Earlier | 352,074 | 98 | **30%**; 37% | 3 |
| | Earlier | 614,188 | 85 | **34%**; 34% | 5 |
| | New | 0 | 150 | 0%; 50% | 2 |
| | New | 0 | 149 | 0%; 52% | 2 |
| | Earlier | 0 | 150 | 3%; 40% | 3 |
| 7, 85% | Earlier | 9,107 | 148 | 3%; 19% | 2 |
| | New | 0 | 149 | 1%; 43% | 9 |
| | New | 0 | 144 | 1%; 21% | 4 |
| | Earlier | 0 | 149 | 1%; 25% | 2 |
| | Earlier | 0 | 149 | 4%; 35% | 3 |
| | New | 66,508 | 125 | **10%**; 24% | 2 |
| 31, 60% | Earlier | 578,618 | 86 | 0%; **55%** | 7 |
| | New | 589,783 | 84 | 2%; **57%** | 4 |
| | New | 696,246 | 62 | 0%; **52%** | 2 |
| | Earlier | 0 | 149 | 0%; 21% | 5 |
| | Earlier | 0 | 149 | 1%; 37% | 5 |
| 100, 60% | New | 729 | 149 | 23%; 53% | 2 |
| | Earlier | 1,475 | 144 | 9%; 57% | 1 |
| | Earlier | 95,131 | 137 | 14%; 52% | 3 |
| | New | 238,806 | 105 | 0%; 49% | 12 |

The runs of 100 nodes ended 10 s after the return. Their failures are those up to the end of the load, and so are lower bounds.

- **The host predicts the failures, and the build does not.** Of seven nodes, each build failed appends in two or three of nine runs. The four large failures are the runs in which the host also withheld 10% or more from a node that was stopped for 70% or more.
- With 31 nodes the count alone, two of two against one of three, would again suggest a regression. But one machine was starved in the first three runs and not in the last two.
  In the third run it was 398,000 entries behind at the kill, and nothing committed for 3 s. Afterward the rate was that of the first two.
- The best and the worst run of 100 nodes are the new build's. In the worst, a machine that was not among the most starved in the others was 147,000 entries behind at the kill, and kept falling behind.
- Stopping the process is milder than a host that withholds the cores, which also delays the packets. A node that ran for 15% of the time still carried the peak.

## Wrong guesses

The four suspects were the writers' window of 8 MiB, the credit after an outage, the probes, and the backlog's limit of 24 MiB. With no difference between the builds to attribute, I did not run them apart.

## Open

- The limit itself: `known_issue_a_starved_node_fails_no_append_while_two_others_are_down`. Every block of a commit must be durable on a quorum, which then includes that node.
- In the worst run of 100 nodes, five views ended for the lack of a first commit within 250 to 500 ms, while the quorum responded to probes within about 30 ms. A probe passes the batches that a starved voter has yet to verify,
  which may explain it. The earlier build has lost [as many views](returning-nodes.md#what-the-first-run-showed).
- A starved machine caught up at 100,000 to 170,000 entries a second by transfer, and then carried only 85,000 live. The live path's packets and votes are the likely difference.
