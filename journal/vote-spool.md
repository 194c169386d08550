# A spool for received votes

## Problem

P5 keeps any two conflicting votes. A vote waited up to 1.5 s for the statement store: first for its block's commit, which decides whether it is kept forever, and then for others to share its write.
If its only recipient crashed meanwhile, no evidence formed. A review found that the threat model's argument, that some time passes before any write, covers an instant and not 1.5 s.

## Options

Only the last was built, and none was timed.

| Option | Outcome |
|---|---|
| Call the store at once | It cannot classify a vote before the commit, so it would keep and share every vote forever. It also verifies one signature per signer and call |
| Add the votes to the log's next write | Segments are archived forever, and two of their formats are frozen. An idle node has no next write |
| Add them to the counter's witness | Each vote waits for that write, and one round of 100 nodes fills its slot |
| Forward each vote to another node | Doubles the votes on the network, and a power loss of the whole cluster still loses them |
| A mapped file | No delay for a killed process. But a page fault on a hung disk blocks the consensus thread, and a power loss defeats it |
| Keep only each signer's highest vote | It is unverified, so an invalid one would displace a valid one |
| **Write the votes as they arrive, unverified, to two files that are overwritten in turn** | Chosen |

The spool needs no acknowledgement from the store. After 2.5 s a vote is stored or relayed, so a retention of 3 s replaces all bookkeeping. A ring of fixed size was rejected: on a quiet ledger it
would replay votes of months ago, whose headers may be in an unreachable archive, and the store keeps forever what it cannot classify. For the same reason, votes far above the log are not spooled.

A start spools the replayed votes again, into the older file, so a second crash loses none.

## What remains

A vote is lost if its only recipient crashes before the write ends. No design avoids that: the write takes time, and in that time the run equals one in which the network dropped the vote.

The pause of 20 ms between writes is a choice, and that argument does not cover it. Without it, the spool would flush about as often as the counter, on the disk that each vote waits for.

A node that is far behind spools no vote, which that argument does not cover either.

Proposals, echoes, reports and view starts are not spooled, because P5 concerns votes. A flood of over 8 MiB of votes in 3 s shortens the retention.

## Cost

By calculation, at most 50 writes and flushes per second, and about 130 bytes per received vote: 1 MB/s with 7 nodes and 500 blocks per second. The consensus thread copies each vote once more.
In one run of a debug build with 7 nodes at 3,000 appends/s, on an overloaded machine, the thread of each of three nodes made 42 writes and 110 to 120 KB per second, with 9 ms of CPU time.
The counter's witness made about 115 writes per second there. An idle node made none in 5 s. The effect on latency was not measured.
A start reads up to 16 MiB, and the statement thread then reads one header per spooled height. Timed simulations omit the spool.
