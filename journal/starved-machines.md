# Starved machines and the slowest appends

## Problem

[The breakdown](time-breakdown.md) blames late batches, and the writers that stay on starved nodes. One machine has neither a round trip nor a slower node, so the questions for separate machines were:
does congestion control delay the batches? Do ingress nodes shorten the tail of seven nodes? Does a node that sheds all of its writers? Does a voter's fetch bypass one slow connection?

Two clusters of seven nodes and six generators ran alternating, traced runs of 7 s at 150,000/s, without link-time optimization. Cells are the median p50 / p99 in ms, with the worst p99 in parentheses. No append failed.

## Options that needed no code

The first cluster's hosts were quiet, and withheld 1% to 24% of a node's time. Four runs each:

| Option | LAN | Sites | Result |
|---|---|---|---|
| The machines' default congestion control, BBR | 21.6 / 46 (54) | 31.0 / 70 (79) | |
| CUBIC on the ledger's sockets | 20.5 / 48 (60) | 33.7 / 74 (80) | **A wrong guess.** No gain, although loaded hosts were not tried |
| Also 4 ingress nodes | 22.0 / 54 (72) | 28.6 / 48 (118) | Gains where it leaves out a starved node, and loses where there is none |
| Also 3 ingress nodes | 25.5 / 69 (71) | | Worse: an origin sends each batch six times |

With CUBIC, those machines carried 300,000/s at 25 / 66, and 400,000/s at 34 / 222, for 4 s each. At the peak on their LAN, two starved *generators* made most of the slowest 1%, which no change to the nodes can help.

So the nodes to leave out should be the starved ones, however many there are.

## Finding a starved node

| Signal | What the traces showed |
|---|---|
| A node's votes in its own certificates, which already set its share | Its own vote takes no hop. Nodes that the others counted in 12% to 35% of their certificates counted themselves in 38% to 66%, and across sites in up to 94% |
| The leader's scores, as in large clusters | They work, but give a fixed number of nodes the role |
| **The vote latency that every acknowledgement already carries** | Starved nodes took 2.4 to 9 times the median. Each node can compare, without a message or the leader |

I chose the threshold on the earlier traces, by leaving out the entries whose origin had exceeded it 500 ms before. On the loaded LAN, 1.5 times the median left out 12% to 21% of the entries, and the p99 of the rest
was 64, 96 and 107 ms, against 93, 166 and 136. Twice the median gave 70, 126 and 119.

Such a node now suggests others to all of its writers, and gets none from them. The old rule for shedding kept up to 2% of the peak, and every writer that was larger than half of the excess. Both are more than 1%.
The first version averaged the reports, so one pause of 3 s kept nodes slow for seconds, and their writers exceeded the connection limit of a simulated outage. A latency is now the median of five periods. The results below are of the average.
Faulty nodes can report any latency. The reference has the rank of a majority, so they can turn at most three of seven nodes' writers away, and a writer still leaves a node that serves it badly.

## One slow connection

Some batches were 60 to 250 ms late on the connection between two healthy machines, for about 300 ms, while that node got all others in time. The tunnel's own TCP connections use BBR, whose probe of the round trip
lasts that long, but I did not confirm that cause. The voter did not fetch those batches, and I found two rules that can prevent it. A trickle counts as a saturated link until probes have measured more,
and a certified block is not fetched while earlier ones complete. The commit "Fetch the batches of one slow connection" lifted both for this case.

## Result

The second cluster's hosts withheld up to half of the time of one or two nodes in most runs. Four runs each on the LAN, and three across sites:

| Change | LAN | Each run's p99 | Sites | Each run's p99 |
|---|---|---|---|---|
| None | 49.6 / 146 | 193, 94, 192, 99 | 47.7 / 148 | 107, 149, 216 |
| **Shedding alone** | **33.7 / 64** | 59, 57, 71, 73 | **41.4 / 73** | 72, 73, 95 |
| The fetch alone | 36.8 / 167 | 167, 78, 247, 171 | 37.5 / 73 | 70, 60, 94 |
| Both | 36.0 / 74 | 69, 79, 106, 64 | 46.4 / 152 | 170, 89, 148 |

The single runs' figures are those of the traced samples.

- **Shedding halves the p99 on a LAN with a starved node.** Its median was 70 ms in the eight runs with shedding, and 169 in the eight without. The starved nodes had 0% to 1% of the entries in most of them.
  Across sites the medians were 92 and 100, which is no measured gain. The p50 differs by less than the hosts' drift.
- **The fetch was removed.** With it, shedding was worse in six of seven rounds. A fetch waits two round delays, so a voter still lagged by 45 ms, and by 140 at 300,000/s, where two runs each had a p99 of 146 and 261 ms against 88 and 538.

## Not built

- **Earlier hedges.** A hedge first needs a handshake, so it cannot answer within 50 ms unless every writer keeps a second connection open. It would not help a starved generator either.
- **A handover by a starved leader.** The next node in turn is as likely to be starved, and a handover delays every append.
- **Fewer hops.** Writers that all use the leader save one of six, but it would have to send 450 MB/s.
