# Ranges of clocks

## Problem

Appends must continue with any wrong clocks, and times must be right with at most `f`. The median gave both only if all nodes heard the same clocks, and
[a partial partition](bugs/bug-split-clock-median-stops-appends.md) ends that for as long as it lasts.

## Options

| Option | Outcome |
|---|---|
| Forward the clocks, so that all nodes hear the same | Not built. Forwarded clocks need signatures and a new protocol version |
| Take a second median, of the adopted times | Not built. The tie of three against three is stable |
| Adopt the time that `f + 1` nodes have reached | Not built. If only two nodes of the quorum have the later time, the others must not follow, because those two may be faulty |
| Widen the limits after failed views | Rejected [before](time.md): faulty nodes can make views fail |
| Voters accept their range, and the leader uses its median | Not enough. With the link between two sites cut, three of seven leaders fail. With many different clocks, no node's median need be in a quorum's ranges |
| **Nodes also announce their ranges, and select a time that a quorum accepts** | Chosen. It needs no leader change. Ranges derive only from clocks, so there is no feedback, and a false range moves a node only within its own |

The ends of the range travel as two echoes under the sender's own ID. That overloads a field, but release 0.8.0 reads only the echo under the recipient's ID, and refuses a longer message.

## Nodes that announce a range and cannot vote

We first assumed that any quorum of ranges would do. [It does not](bugs/bug-ranges-of-nonvoting-nodes-stop-appends.md): the proof showed that a common time exists, and not that a leader selects it.

| Option | Outcome |
|---|---|
| Select the time that the most ranges accept | Not built. Two narrow ranges of nodes that cannot vote outnumber one that the quorum needs. With three wrong clocks, one cut link would also misdate entries that a quorum dates correctly |
| A node that cannot sign announces an empty range | Not built. It needs a rule for every cause, such as a hung enclave, a slow disk or a lag |
| Cycle through all clocks in the own range | Not built. With over `f` wrong clocks, failed views would misdate entries without any partition |
| **After a failed view, cycle through the times that further voters accept** | Chosen. It needs neither a cause nor a new message, and nothing changes until a view has failed. Faulty nodes can make views fail, but every time of the cycle is in the own range. All 12 simulated cases stop for 20 s without it, and none with it |

A node of release 0.8.0 announces no range and counts as accepting any time, so the cycle does not help a quorum that needs one.

## The other uses of the clocks

| Rule | Under a partial partition |
|---|---|
| T1: a voter signs a close once its time and a majority's clocks have reached it | The nodes need not agree, because `f + 1` signatures suffice. The majority bounds a close whatever the node's time is |
| B2, B3: a header over 10 s ahead binds nothing | A voter uses the low end of its range for the lower limit, and the high end for the upper one. So it accepts what a leader with any time in that range selects |
| `clock_wrong` and `block_time_ahead` | They still compare with the node's own median, and decide nothing |
