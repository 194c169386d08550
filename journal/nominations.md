# Nominations, and why they were removed

## Problem

A leader [nominates](large-cluster-tails.md#trusting-a-nodes-own-report) a node by a timeout for the view before that node's. Each follower accepted nominations at intervals that doubled
from 1 s, which was meant to keep faulty leaders from passing the view among themselves. It did not, for three reasons:

- A timeout counts for every lower view, and nodes join `f + 1` timeouts. Two honest followers and `f - 1` faulty nodes can therefore end *any* view up to the nominated one, one after another.
- Only the nodes that received the nomination counted it. A faulty leader sends it to two nodes, and the next one to two others.
- The other nodes count those views as failed. Their timeouts grow, so each faulty leader may be silent for longer, while the intervals pass.

In a simulation of 16 nodes, five that sent only timeouts stopped all commits for the whole run of 120 s, with views of up to 28 s. No safety rule was affected.

## Options

| Option | Result |
|---|---|
| Count a nomination also when joining timeouts for a later view | Not built. Faulty nodes can end one view at a time, and a run of silent leaders can outlast any interval |
| A round in which a quorum confirms the nomination | Not built. Faulty nodes can complete that quorum at only two honest nodes |
| **A nomination needs a view that has committed for a required time, which doubles with every view that lasts half of it** | The same simulation commits after 2.2 s |

Time now counts only under a leader that V1 has not replaced, and all nodes count the same views, whichever messages they got. An honest leader needs three periods, or 750 ms, to find itself slow, so its first handover is no later.
A leader could also nominate itself, by a timeout for `n - 1` later views. That is refused.

My first tests passed without the change. A node with the distant timeout became the leader, and all nodes followed that timeout as its nomination of an honest node.

## What remained

One accepted nomination still lets the faulty nodes end each honest leader's view for one rotation, as if they were adjacent in the order of the leaders. The backoff grows meanwhile,
so 31 simulated nodes commit nothing for 102 s. 100 were not measured. Removing it needs a timeout that counts for no lower view.
A node offers a proposed batch only while it has no other offer. A leader that names a batch in a distant block, and keeps other offers open, might so delay it for up to the pipeline's window. That was not tried.
A restart or a new epoch resets a node's required time.

## Removal

Nominations had gained fewer handovers and [no latency](large-cluster-tails.md#result), so they are deleted. A follower again repeats its leader's timeout only for the current view, and nothing that a leader sends chooses its successor.

| Option | Longest run of faulty leaders | Cost |
|---|---|---|
| Keep them | `n - 2` views: 102 s with 31 simulated nodes | |
| Nominate at most `k` views ahead | With `f` faulty nodes spaced `k` apart, still `k` times `f` views. Not built | The best of only `k` nodes |
| **Hand over to the next node in turn** | `f` views. The same simulation commits within 1 s with 16 and with 31 nodes | Three slow machines in a row take three handovers, not one |

The comparison of a new leader with the fastest third went too, because two of three successors would fail it. One limit remains, of 1.5 times the median, which most successors meet.
Leading can itself slow a node, so a slow leader keeps its view for a time that doubles with each recent view. Only the leader reads that time.
