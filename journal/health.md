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

Votes outside certificates are not verified for this. A faulty node that sends invalid ones looks available, as does one that
stops voting only when it is needed.

## What blocked the monitor

`/metrics` called `statvfs`, and it, `/status` and `/readyz` took the evidence store's lock, which the consensus thread holds during a write.
A hung disk would thus have silenced the endpoints that report it. The probe's thread now measures the disk, and readers get a
copy of the evidence.

## Measurements

Test build on a shared machine, one run each, with 1,000 appends a second for 14 s and then 7 s without load:

| Nodes | CPU time of the `monitor` thread | Of both probes | Nodes that became unready |
|---|---|---|---|
| 7 | 2.8 ms/s | 0.4 ms/s | 0 |
| 31 | 3.6 ms/s | 0.4 ms/s | 0 |

Four nodes with 480,420 entries and a snapshot of version 0.1.0 were ready 1.1 s after their first start with this version.

The first summary named "Site lost" whenever no failure was left, which with four nodes is after one. It now takes two.
