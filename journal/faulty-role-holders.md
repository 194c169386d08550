# Faulty nodes with roles

## Problem

The leader of a large cluster assigns [roles](large-cluster-roles.md) by the latency that each node reports. With 31 nodes there are seven roles and ten faulty nodes.
Can those take all roles, and what can they do with them? And can a leader censor a member through the [rule](large-cluster-tails.md#what-the-traces-showed) that limits offers?

## They can take all roles

A node keeps its role until it fails, so a false report wins nothing at once. But separate machines replaced a holder every 3 to 6 s, and each vacancy goes to the lowest score.
In a simulation of 16 nodes, five that reported zero held all four roles after two pauses of honest nodes.

No rule prevents that: faulty nodes can have the fastest machines, or skip their writes. Drawing the holders at random from the fastest `2 f + 1` would still give them
half of the roles, and give the others to average machines. So a holder must lose its role when it does harm. A collector does, by the overdue locks. An ingress node does once writers leave it.

## Writers stayed on ingress nodes that were all slow

A process's [latency limit](hedging.md#one-latency-limit) follows the nodes that it uses, and after 30 s those are only the ingress nodes. If all of them delay their batches, and raise the delay slowly, the limit rises with it.
The leader cannot see that delay, because a submission carries no time.

| Option | Result |
|---|---|
| The limit follows the slowest node after `max_faulty` others, as in a small cluster | Not built. Whenever a cluster took over 25 ms, every writer would hedge and move until 11 or 34 nodes had answered, every 30 s |
| The same, only above 100 ms | Not built. All writers of a process would move at once, just when `f` nodes are down |
| **Above 100 ms, one writer of the process moves per 100 ms, until more than `max_faulty` nodes confirm the latency** | Receipts from honest nodes lower the limit, the other writers follow, and the leader replaces the ingress nodes |

Simulated: 16 nodes at 500/s, of which the collector and the three ingress nodes run `delay-own-batches`, which adds 20 ms per second. The cells are the p99 in ms.

| Second of the fault | 2 | 4 | 6 | 8 | 18 |
|---|---|---|---|---|---|
| One process with 40 writers, before | 45 | 86 | 130 | 174 | 373, and rising |
| After | 45 | 86 | 110 | 8 | 8 |
| A process per writer, before and after | 35 | 8 | 8 | 8 | 9 |

**Cost.** Faulty ingress nodes can still hold their writers at just under 100 ms. An append that moves from one of them to another waits twice, and took 225 ms. In a cluster that is slower than that, a process moves a writer about `f` times per 30 s, if it has little in flight.

My first three scenarios showed nothing, because the process still had a receipt from some honest node. One such node among four is enough to keep the limit low.

## The offer rule

A node offers a batch that a block already names only while it has no other offer. A leader that keeps other offers open could so hide a batch, by naming it in a block that it never completes.
Only a block of the certified view counts, at most 64 above the certificate. When the chain reaches that height, the leader commits the block, stalls all members, or signs a second block, which is evidence that ends its views.
So a leader delays one member by at most 64 blocks, once. This is an argument and a unit test of both bounds. No simulated leader does it.

## Real processes

31 nodes on one busy machine at 3,000/s, one run each, with a p99 of 39 to 45 ms in the second before the fault. No append failed, and `nuvale check` passed.

| Fault | Longest time without a receipt | p99 in that second | Response |
|---|---|---|---|
| The collector is killed | 44 ms | 45 ms | A new one with the next proposal |
| An ingress node is killed | 24 ms | 46 ms | Likewise. Its writers go through a random node |
| The leader equivocates | 273 ms | 305 ms | One leader change, for an omitted batch. Evidence names only the leader |

Writers that try another ingress node first were therefore not built: the detour does not show, and a response would have to list the ingress nodes.

## Open

A new ingress node gets only the writers of its predecessor, and below 2 MB/s no node sheds any. If the predecessor had none, the leader takes the new node for avoided, and replaces it every 750 ms.
That moves no writer, but ranks each such node last for 30 s. It happened in a simulation after nodes had paused, and is [fixed](bugs/bug-ingress-roles-rotated-under-skewed-load.md).
