# Seeded faults on real processes

**Problem.** Many bugs of 0.8.0 needed what no test had: a second process of a member, a follower, a client with an outdated epoch, or a ledger whose keys expire.
The fault runs of the [independent check](independent-check.md) were scripts outside CI.

**Decision.** `conformance/tests/test_faults.py` drives the existing workers and checker, and adds racing writers, followers and idle clients. It needs no root, so it has no partitions.

## Aging a ledger

Keys expire by [running time](key-expiry.md), so the ledger needs 1,340 intervals of under 10 minutes for its 9 days. A library shifts the nodes' wall clocks, and a client appends after each step.
The figures are from a machine with a load average of 130.

| Option | Result |
|---|---|
| All clocks step after each receipt | 60 view changes in 800 steps |
| Only a quorum runs, so that every node has voted before a step | 19 in 110 |
| A pause before each step | 15 in 63 |
| Three clocks stay behind, so that every range has all earlier times | No view change, but 17 steps in 900 appends |
| The same, and every clock is corrected by 1 s at each append, with steps of 290 s | A quarter of the time fell into intervals of over 10 minutes |
| **The same with a correction every millisecond, and each step starts from the last receipt's time** | 1.6 to 2 appends per step, about 60 s in all |

I first blamed blocks that were in flight during a step. But a node notices a correction only in its next turn, and announces its range only then or every second (B1). So the leader proposed with the old time.
My second wrong guess was that 8 days suffice. A running node keeps one sample per day, and forgets the first keys after 9.

The block times of the aging are not checked, because three clocks are wrong. The run found no bug in the product.
