# Health from recent progress

**Problem.** Readiness meant "connected, and has voted once since the start". A node with a hung disk or enclave stayed ready,
and so did all seven while nothing committed for a minute. A rolling restart that trusted this could take the fifth working
node down.

## What shows that a node works

| Option | Outcome |
|---|---|
| A recent commit or vote | An idle cluster has neither. Not built |
| Empty blocks on an idle cluster | It tests the whole path, and changes the protocol, grows an idle log forever and makes health depend on the leader. Not built |
| The age of unfinished work, with probes where there is none | Chosen. A request to the enclave and a sync of one byte find a hang before an append needs that node |
| A lag in entries | No threshold fits both 10 and 150,000 appends a second. Seconds do. Not built |

Progress is the ledger's growth, not a commit, because each failing leader commits an empty block. Demand is the age of the
oldest useful batch, not a nonempty pool, which one faulty node could keep filled on an idle cluster. The append rate is the median
of the nodes' own rates. A node's ledger size jumps after a pause, and so does the size that it knows of.

## Whose votes count

A node cannot see that its votes are lost, so its peers say so. The reports are frames of the transport, and consensus never sees
them. Two cases shaped the rule:

- A certificate has only the earliest votes. Where votes go to the leader, followers never see those of a healthy distant
  node. One of the `max_faulty + 1` reporters must therefore receive all votes.
- A node that catches up after the load has ended may never vote for the last block. Comparing heights would leave it unready
  until the next append. Only commits during which it claimed to be available count against it.

A vote outside a certificate [counts only if it is valid](bugs/bug-health-counts-invalid-votes.md). A faulty node that stops voting only
when it is needed looks available.

## What blocked the monitor

`/metrics` called `statvfs`, and it, `/status` and `/readyz` took the evidence store's lock, which the consensus thread holds during a write.
A hung disk would thus have silenced the endpoints that report it. The probe's thread now measures the disk, and readers get a
copy of the evidence.

## Complete copies

Readiness ignored history. Wiping seven nodes in turn, each once all were ready, left 285,647 of 300,000 acknowledged entries on no
node, under the summary "No action is needed".

| Option | Outcome |
|---|---|
| A stricter sentence in the runbook | The page on joining already had one. Automation waits for `/readyz`, and reads no manual |
| A node without history is unavailable | It votes, so three such nodes would be reported as stopped appends. Not built |
| It is available, and never ready | The simplest rule. A history of 50 TB takes 6 days, in which no rolling restart could pass its check, and `/readyz` is documented to succeed within a minute of a wipe. Not built |
| It is ready while more than `max_faulty + 1` copies are complete | Chosen. The next wipe then leaves as many as J5 demands of a removal. The summary names the node from the first wipe on, and the runbook's check waits for all copies |

A report used to carry only the first cause. It now carries all, because a node that is rejoining can also lack history, and one without
its enclave is still a copy. Nodes that are merely down raise no alarm about history: their disks are probably intact, and the quorum's
alerts fire first.

The rules moved to a crate without I/O so that the simulator runs them. Its operator wipes on readiness while history is withheld, and is
stopped after 4 of 7 nodes. With readiness that ignores history, the same run loses position 0.

A deleted segment counted as present until the scrubber reached it, which takes up to 7 days. A pass now starts with the missing files. Other
damage is still known only once it is read, and a restart forgets it until then.

## Claims from missing information

| False claim | Cause | Rule |
|---|---|---|
| "Appends have stopped", "Site lost" for a second after a restart | No report counted as a failure | For 5 s after a start or a pause, the node says that it is connecting. Delaying readiness by those 5 s was the alternative, and would slow every restart beside a node that is down |
| "Appends are committing" on an idle ledger | The known size jumped with the first report | Growth is the median of the voters' own rates |
| A stall or a wait on a node that is behind | It held batches that had committed | Only a current node measures a wait |
| A commit latency of 273 s | Catch-up brought the node's own batches of an earlier run. A wiped node recorded all 100 of a test | A stage that is older than the process is ignored |

## Measurements

Test build on a shared machine, one run each, with 1,000 appends a second for 14 s and then 7 s without load:

| Nodes | CPU time of the `monitor` thread | Of both probes | Nodes that became unready |
|---|---|---|---|
| 7 | 2.8 ms/s | 0.4 ms/s | 0 |
| 31 | 3.6 ms/s | 0.4 ms/s | 0 |

Four nodes with 480,420 entries and a snapshot of version 0.1.0 were ready 1.1 s after their first start with this version.

The first summary named "Site lost" whenever no failure was left, which with four nodes is after one. It now takes two.
